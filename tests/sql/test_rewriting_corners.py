"""Rare forms that were misread as they were parsed or rewritten. Each has PostgreSQL's rows, or is refused by name."""

import pytest

from support.differential.compare import AGREES, Failure, judge, run, run_when_live
from support.harness import patiently
from support.postgres import Postgres

TABLES = [
    "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)",
    "CREATE TABLE u (id INT PRIMARY KEY, a INT)",
    "CREATE TABLE w (id INT PRIMARY KEY, day DATE, big BIGINT, d NUMERIC(10, 2), label TEXT, f FLOAT8, b BOOL)",
    "INSERT INTO t VALUES (1, 1, 10), (2, 2, 20), (3, 9, 30), (4, NULL, 40)",
    "INSERT INTO u VALUES (1, 1), (2, 1), (3, 2)",
]
RANKED = "SELECT id FROM (SELECT id, row_number() OVER (ORDER BY id) AS r FROM t) x"

ANSWERED = [
    "SELECT a, +a AS same, count(*) FROM t GROUP BY ROLLUP (a, +a)",
    "SELECT a, (SELECT count(*) FROM u WHERE a = 1) AS n FROM t GROUP BY ROLLUP (a)",
    "SELECT a, count(*) FROM t FULL JOIN u USING (a) GROUP BY ROLLUP (a)",
    f"{RANKED} WHERE r < 2.00000000000000000001",
    f"{RANKED} WHERE r < 2",
    "SELECT id FROM t WHERE a IN ((SELECT max(a) FROM u), 1)",
    "SELECT id FROM t WHERE a NOT IN ((SELECT max(a) FROM u) + 7, 1)",
    "SELECT id, (b::text LIKE '1%' ESCAPE '!')::text AS found FROM t",
]
REFUSED = [
    "SELECT a, coalesce(t.a, u.a) AS c FROM t FULL JOIN u USING (a) GROUP BY t.a, u.a, ROLLUP (a)",
    "SELECT a FROM t FULL JOIN u USING (a) GROUP BY ROLLUP (coalesce(t.a, u.a))",
    "SELECT b, (SELECT count(*) FROM u WHERE a * 10 = b) FROM t GROUP BY ROLLUP (b)",
    "SELECT id, (SELECT max(n) FROM (SELECT (SELECT t.a) AS n FROM u t GROUP BY ROLLUP (t.a)) x) FROM t",
    "SELECT id, b::text LIKE '1%' ESCAPE '!'::text AS found FROM t",
    "SELECT id, b::text LIKE '1%' ESCAPE '!' || '' AS found FROM t",
]


@pytest.fixture(scope="module")
def both(cluster):
    with Postgres() as server, server.connect() as theirs, cluster.connect() as ours:
        for statement in TABLES:
            patiently(lambda: cluster.sql(statement))
            theirs.execute(statement)
        yield ours, theirs


@pytest.mark.parametrize("query", ANSWERED)
def test_a_view_and_a_read_have_postgresqls_rows(both, query):
    ours, theirs = both
    ours.execute("DROP MATERIALIZED VIEW IF EXISTS tried")
    ours.execute(f"CREATE MATERIALIZED VIEW tried AS {query}")
    for read in ("SELECT * FROM tried", query):
        assert judge(run_when_live(ours, read), run(theirs, query)) == AGREES


@pytest.mark.parametrize("query", REFUSED)
def test_what_would_be_misread_is_refused(both, query):
    for statement in (query, f"CREATE MATERIALIZED VIEW refused AS {query}"):
        found = run_when_live(both[0], statement)
        assert isinstance(found, Failure) and found.code == "0A000", found


def test_a_long_insert_may_call_now(both):
    rows = (f"({i}, now()::date, {i * 7}, {i}.25, 'x{i}', {i}.5, {i % 2 == 0})" for i in range(10_000))
    statement = f"INSERT INTO w VALUES {', '.join(rows)}"
    for connection in both:
        patiently(lambda: connection.execute(statement))
    sums = "SELECT count(day), sum(big) AS big, sum(d) AS d, max(label), sum(f) AS f, bool_or(b) FROM w"
    assert judge(*(run_when_live(connection, sums) for connection in both)) == AGREES
