"""See journal/bug-rounded-means.md."""

import time

import pytest

from support.harness import patiently
from support.stalls import cpu_seconds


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


@pytest.mark.alone
def test_a_top_3_of_many_equal_rounded_means_is_quick(cluster):
    cluster.sql("CREATE STREAM c (k INT, x INT); CREATE STREAM u (k INT, g INT)")
    cluster.sql("CREATE MATERIALIZED VIEW thirds AS SELECT g, avg(x) AS m FROM u JOIN c USING (k) GROUP BY g")
    patiently(lambda: cluster.sql("INSERT INTO c SELECT k, 5 + j / 3 FROM generate_series(1, 3000) k, generate_series(1, 3) j"))
    for offset in range(4):
        patiently(lambda: cluster.sql(f"INSERT INTO u SELECT 1 + (g * 7 + {offset} * 911) % 3000, g FROM generate_series(1, 150000) g"))
    before = cpu_seconds(cluster)
    assert cluster.sql("SELECT g FROM thirds ORDER BY m DESC, g LIMIT 3") == [(1,), (2,), (3,)]
    # It takes one, and fetching every tied group would take fifteen.
    assert cpu_seconds(cluster) - before < 5
