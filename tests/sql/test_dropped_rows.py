"""A read fails on a subquery's column only if it uses that row. See journal/bug-failing-rows-in-rewrites.md."""

import psycopg
import pytest

from support.harness import Cluster

NUMBERS = "(SELECT id, v::int AS n FROM t) x"
RATIOS = "(SELECT kind, sum(a) / sum(b) AS ratio, sum(b) AS total FROM t GROUP BY kind) x"
BOTH = "(SELECT kind, v::int AS n FROM t UNION ALL SELECT kind, a FROM t) x"


@pytest.fixture(scope="module", autouse=True)
def tables(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, kind TEXT, a INT, b INT, v TEXT); CREATE TABLE wanted (id INT PRIMARY KEY)")
    cluster.sql("INSERT INTO t VALUES (1, 'number', 10, 2, '5'), (2, 'number', 10, 3, '7'), (3, 'word', 1, 0, 'oops')")
    cluster.sql("INSERT INTO wanted VALUES (1), (2)")


@pytest.mark.parametrize(
    ("query", "rows"),
    [
        (f"SELECT ratio FROM {RATIOS} WHERE total > 0", [(4,)]),
        (f"SELECT sum(n) FROM {BOTH} WHERE kind = 'number'", [(32,)]),
        (f"SELECT n FROM wanted JOIN {NUMBERS} USING (id) ORDER BY id", [(5,), (7,)]),
        (f"SELECT n FROM wanted LEFT JOIN {NUMBERS} USING (id) ORDER BY id", [(5,), (7,)]),
    ],
)
def test_a_row_that_is_dropped_fails_nothing(cluster: Cluster, query: str, rows: list[tuple[int]]) -> None:
    assert cluster.sql(query) == rows


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT ratio FROM {RATIOS}",
        f"SELECT n FROM {BOTH}",
        f"SELECT count(n) FROM {BOTH}",
        f"SELECT n IS NULL FROM {BOTH} ORDER BY kind",
        f"SELECT count(*) FROM (SELECT DISTINCT n FROM {BOTH}) y",
        f"SELECT lag(n) OVER (ORDER BY kind DESC) FROM {BOTH}",
        f"SELECT n FROM wanted FULL JOIN {NUMBERS} USING (id)",
        f"SELECT id FROM wanted WHERE id IN (SELECT n FROM {BOTH})",
        f"SELECT (SELECT count(*) FROM wanted WHERE id < n) FROM {BOTH}",
    ],
)
def test_a_row_that_is_used_still_fails(cluster: Cluster, query: str) -> None:
    with pytest.raises((psycopg.errors.DivisionByZero, psycopg.errors.InvalidTextRepresentation)):
        cluster.sql(query)
