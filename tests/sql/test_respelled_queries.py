"""Queries that the front end respells or rewrites give PostgreSQL's rows, as views whose rows change."""

from collections.abc import Iterator

import psycopg
import pytest

from support.changing_views import Pair
from support.harness import Cluster
from support.postgres import Postgres

INEQUALITIES = [
    "SELECT id FROM t WHERE EXISTS (SELECT FROM e WHERE e.k = t.k AND e.n <> t.n)",
    "SELECT id FROM e WHERE NOT EXISTS (SELECT FROM t WHERE e.k = t.k AND t.at > e.at AND t.n > 0)",
    "SELECT id, EXISTS (SELECT FROM t b WHERE a.s >= b.s) AS has, NOT EXISTS (SELECT FROM e WHERE e.d < a.n) AS lacks FROM t a",
    "SELECT id FROM t a WHERE k = 2 OR EXISTS (SELECT FROM t b JOIN e USING (id) WHERE b.k = a.k AND b.n = a.n AND e.f <= a.f)",
    "SELECT id FROM t WHERE EXISTS (SELECT FROM e WHERE e.n < t.n AND e.f > t.f)",
    "SELECT k FROM t GROUP BY k HAVING NOT EXISTS (SELECT FROM e WHERE e.k > t.k)",
    "SELECT id FROM t WHERE EXISTS (SELECT FROM e GROUP BY k HAVING max(e.n) < t.n)",
    "SELECT id FROM t WHERE EXISTS (SELECT FROM e WHERE e.k = 9 HAVING count(*) < t.n)",
    "SELECT id FROM t WHERE EXISTS (SELECT FROM e WHERE e.k = t.k AND NOT EXISTS (SELECT FROM t b WHERE b.n = e.n AND b.f > t.f))",
]
SPELLINGS = [
    "SELECT count(*) FROM (SELECT k AS a, n AS b FROM t) global JOIN e ON a = k AND b >= n",
    "SELECT count(*) FROM (SELECT id, k AS asof FROM t) z JOIN e ON e.k = z.asof JOIN t ON t.id = z.id",
    "SELECT asof.id FROM t AS asof JOIN e ON e.k = asof.k AND e.n <= asof.n",
    "SELECT (n + 1) / 3 AS third, k, count(*) FROM t GROUP BY ROLLUP((n + 1) / 3, (k, s))",
    "SELECT count(*) FROM e GROUP BY CUBE(k, (n + 1) * (k + 1))",
    "SELECT id FROM t ORDER BY id FETCH FIRST (2) ROWS ONLY",
    "SELECT id FROM t ORDER BY id DESC OFFSET 1 ROW FETCH NEXT (1 + 2) ROWS ONLY",
    "SELECT k FROM t ORDER BY k FETCH FIRST (2) ROWS WITH TIES",
    "SELECT t.*, count(e.id) FROM t LEFT JOIN e USING (k) GROUP BY t.id HAVING t.n > 0",
    "SELECT t.id, t.s, (SELECT count(*) FROM e WHERE e.n = t.n), sum(e.d) FROM e LEFT JOIN t USING (n) GROUP BY t.id",
]
FIRST_ROWS = [
    "SELECT DISTINCT ON (a.k) a.k, a.id, b.id AS other, b.s FROM e a JOIN e b USING (k) ORDER BY a.k, b.n DESC, a.id, b.id",
    "SELECT DISTINCT ON (a.n) a.n, a.id, b.id AS other FROM e a JOIN e b USING (k) ORDER BY a.n, b.s, b.id DESC, a.id",
]


@pytest.fixture(scope="module")
def pair(cluster: Cluster) -> Iterator[Pair]:
    with Postgres() as postgres, cluster.connect() as ours, postgres.connect() as theirs:
        yield Pair(ours, theirs)


@pytest.mark.parametrize("queries", [INEQUALITIES, SPELLINGS, FIRST_ROWS], ids=["inequalities", "spellings", "first_rows"])
def test_views_follow_changes(pair: Pair, queries: list[str]) -> None:
    pair.follow(queries, [3, 9, 1, 1, 20, 2])


@pytest.mark.parametrize(
    "query, code",
    [
        ("SELECT id FROM ONLY t", "0A000"),
        ("SELECT id FROM t ORDER BY k FETCH FIRST (1 + 1) ROWS WITH TIES", "0A000"),
        ("SELECT n FROM t GROUP BY k", "42803"),
        ("SELECT b.n FROM t a, t b GROUP BY a.id", "42803"),
    ],
)
def test_the_rest_is_refused_for_its_true_reason(pair: Pair, query: str, code: str) -> None:
    with pytest.raises(psycopg.Error) as refusal:
        pair.ours.execute(query.encode())
    assert refusal.value.sqlstate == code


def test_an_asof_join_is_still_one_after_a_rename(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE marks (n INT); INSERT INTO marks VALUES (1), (2), (3)")
    joins = "marks ASOF JOIN marks b ON marks.n >= b.n ASOF LEFT JOIN marks c ON marks.n > c.n"
    cluster.sql(f"CREATE VIEW nearest AS SELECT count(*) FROM {joins}")
    cluster.sql("ALTER TABLE marks RENAME TO notches")
    assert cluster.sql("SELECT * FROM nearest") == [(3,)]
