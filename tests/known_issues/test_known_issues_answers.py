"""What the fixes of rare answers left. See journal/bug-mixed-types.md and journal/bug-rounded-means.md."""

import time

from support.harness import patiently
from support.stalls import known_issue


@known_issue("there is no CHAR without a length")
def test_a_case_that_an_earlier_build_let_a_plain_view_have_is_read(cluster):
    assert cluster.sql("SELECT CASE WHEN false THEN 'z'::text ELSE 'a b'::char(4) END") == [("a b ",)]


@known_issue("every part whose rounded mean ties with the threshold is fetched")
def test_a_top_3_of_many_equal_rounded_means_is_quick(cluster):
    cluster.sql("CREATE STREAM b (k INT, x INT); CREATE STREAM t (k INT, g INT)")
    cluster.sql("CREATE MATERIALIZED VIEW ties AS SELECT g, avg(x) AS m FROM t JOIN b USING (k) GROUP BY g")
    patiently(lambda: cluster.sql("INSERT INTO b SELECT k, 5 + j / 3 FROM generate_series(1, 3000) k, generate_series(1, 3) j"))
    for offset in range(4):
        patiently(lambda: cluster.sql(f"INSERT INTO t SELECT 1 + (g * 7 + {offset} * 911) % 3000, g FROM generate_series(1, 150000) g"))
    began = time.monotonic()
    assert cluster.sql("SELECT g FROM ties ORDER BY m DESC, g LIMIT 3") == [(1,), (2,), (3,)]
    assert time.monotonic() - began < 2
