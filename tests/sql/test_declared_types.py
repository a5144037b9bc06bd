"""A VARCHAR, and a precision that was written, mean what they do in PostgreSQL. See journal/bug-small-differences.md."""

import pytest

from support.differential.compare import AGREES, REFUSED, Failure, judge, run
from support.postgres import Postgres

SETUP = [
    "CREATE TABLE s (k INT, v VARCHAR(4), w VARCHAR, x TEXT, c CHAR(3))",
    "INSERT INTO s VALUES (1, 'a ', 'a  ', 'a ', 'a'), (2, 'b', 'a ', 'b', 'b'), (3, NULL, 'c ', NULL, 'c')",
    "CREATE MATERIALIZED VIEW m AS SELECT k, w, x::varchar AS made, v::text AS unmade, c FROM s",
    "CREATE VIEW p AS SELECT * FROM m",
    "CREATE TABLE t (k INT)",
    "INSERT INTO t VALUES (0)",
    "CREATE TABLE d (k DECIMAL(5, 2))",
    "INSERT INTO d VALUES (0)",
]
TESTS = """
    v = c; c < w; x = c; v = x; v = w; v::text = c; x::varchar = c; 'a '::varchar = c; 'a '::varchar(2) = 'a'::char(3); v = 'a'; v || '' = c
    v IS DISTINCT FROM c; c BETWEEN v AND w; v IN (c); v IN (c, x); c IN (v, w); v IN ('a'::char(2), 'b'::char(2)); (k, v) = (k, c)
    CASE v WHEN c THEN 1 END; coalesce(v, x) = c; coalesce(x, v) = c; greatest(v, w) = c; nullif(v, 'z') = c; nullif(c, v)
    CASE WHEN k = 1 THEN x ELSE v END = c; CASE WHEN k = 1 THEN v ELSE x END = c; (ARRAY[v])[1] = c; c = ANY ('{"a "}'::varchar[])
    c IN (SELECT w FROM s); v IN (SELECT c FROM s); c = (SELECT w FROM s WHERE k = 1); c = (SELECT min(w) FROM s)
    c = ANY (ARRAY[v]); c <> ALL (ARRAY[v, w])
"""
RIGHT_SIDES = [
    "SELECT 0::decimal(5, 2) AS k FROM d",
    "SELECT k FROM d UNION SELECT k FROM d",
    "SELECT k FROM d UNION ALL SELECT k::decimal(6, 2) FROM d",
    "SELECT k::numeric FROM d",
    "SELECT coalesce(k, k) AS k FROM d",
    "SELECT coalesce(k, NULL) AS k FROM d",
    "SELECT nullif(k, 1) AS k FROM d",
    "SELECT max(k) AS k FROM d",
    "SELECT k FROM d GROUP BY k",
]
QUERIES = [
    *(
        f"SELECT k, {', '.join(f'{test} AS c{at}' for at, test in enumerate(line.split(';')))} FROM s"
        for line in TESTS.strip().splitlines()
    ),
    "SELECT k, w = c AS a, made = c AS b, unmade = c AS c FROM p",
    "SELECT a.k, b.k AS other FROM s a LEFT JOIN s b ON a.c = b.w",
    "SELECT a.k, (SELECT count(*) FROM s b WHERE b.w = a.c) FROM s a",
    "SELECT w::text FROM s JOIN (SELECT c AS w FROM s) e USING (w)",
    "SELECT u = c FROM (SELECT v, c FROM s UNION ALL SELECT x, c FROM s) e (u, c)",
    *(f"SELECT k::text FROM t JOIN ({right}) e USING (k)" for right in RIGHT_SIDES),
    "SELECT k::text FROM t JOIN (SELECT k + 0 AS k FROM d) e USING (k) WHERE EXISTS (SELECT FROM s)",
]
READS = [
    "SELECT k::text FROM t JOIN (SELECT 0::decimal(5, 2) AS k) e USING (k)",
    "SELECT k, first_value(w) OVER (ORDER BY k) = c FROM s",
    "SELECT k, u = c FROM s, unnest(ARRAY[v, w]) u",
]


@pytest.fixture(scope="module")
def both(cluster):
    with Postgres() as postgres, cluster.connect() as ours, postgres.connect() as theirs:
        for statement in SETUP:
            ours.execute(statement)
            theirs.execute(statement)
        yield ours, theirs


@pytest.mark.parametrize("query", QUERIES + READS)
def test_a_read_and_a_view_agree_with_postgresql(both, query):
    ours, theirs = both
    expected = run(theirs, query)
    assert judge(outcome := run(ours, query), expected) == AGREES, (outcome, expected)
    if query in QUERIES:
        assert not isinstance(created := run(ours, f"CREATE MATERIALIZED VIEW tried AS {query}"), Failure), created
        outcome = run(ours, "SELECT * FROM tried")
        ours.execute("DROP MATERIALIZED VIEW tried")
        assert judge(outcome, expected) == AGREES, (outcome, expected)


@pytest.mark.parametrize("test", ["nullif(v, c)", "c = ANY (string_to_array(v, ',')::varchar[])"])
def test_what_would_be_a_char_without_a_length_is_refused(both, test):
    assert judge(run(both[0], f"SELECT {test} FROM s"), None) == REFUSED
