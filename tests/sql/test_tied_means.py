"""See journal/bug-rounded-means.md."""

import time

import pytest

from support.harness import patiently


@pytest.mark.alone
def test_a_top_3_of_many_equal_means_is_quick(cluster):
    cluster.sql("CREATE STREAM b (k INT); CREATE STREAM t (k INT, g INT, x INT)")
    cluster.sql("CREATE MATERIALIZED VIEW ties AS SELECT g, avg(x) AS m FROM t JOIN b USING (k) GROUP BY g")
    patiently(lambda: cluster.sql("INSERT INTO b SELECT generate_series(1, 3000)"))
    for offset in range(4):
        patiently(lambda: cluster.sql(f"INSERT INTO t SELECT 1 + (g * 7 + {offset} * 911) % 3000, g, 5 FROM generate_series(1, 150000) g"))
    began = time.monotonic()
    assert cluster.sql("SELECT g FROM ties ORDER BY m DESC, g LIMIT 3") == [(1,), (2,), (3,)]
    assert time.monotonic() - began < 2
