"""Outer joins and subqueries in views: the cases that random queries do not reach."""

import psycopg
import pytest

from support.differential.compare import Answer, Failure, run, run_when_live
from support.postgres import Postgres

TABLES = [
    "CREATE TABLE l (k INT, n INT, f DOUBLE PRECISION)",
    "CREATE TABLE r (k INT, n INT, big BIGINT)",
    "CREATE TABLE empty (k INT)",
    # The key 2 has a zero on the left. The keys 3 and 9 have two rows on the right, and 9 has a zero.
    "INSERT INTO l VALUES (1, 5, 9007199254740992), (2, 0, 1), (3, 7, NULL), (4, 1, 2), (NULL, 2, 2)",
    "INSERT INTO r VALUES (1, 10, 9007199254740992), (2, 20, 9007199254740993), (3, 30, 1), (3, 31, 1), (9, 0, 5), (9, 1, NULL)",
]

ANSWERED = [
    # No row asks for the value that would fail.
    "SELECT k, (SELECT n FROM r WHERE r.k = l.k) FROM l WHERE k <> 3",
    "SELECT k FROM l WHERE k <> 3 AND (SELECT n FROM r WHERE r.k = l.k) > 10",
    "SELECT k, CASE WHEN k <> 3 THEN (SELECT n FROM r WHERE r.k = l.k) END FROM l",
    "SELECT k FROM empty WHERE k = (SELECT n FROM r)",
    "SELECT k, (SELECT sum(100 / r.n) FROM r WHERE r.k = l.k) FROM l",
    "SELECT k FROM l WHERE (SELECT 100 / min(r.n) FROM r WHERE r.k = l.k) > 4",
    "SELECT k, (SELECT max(r.n / l.n) FROM r WHERE r.k = l.k) FROM l WHERE n <> 0",
    "SELECT k, CASE WHEN n = 0 THEN -1 ELSE (SELECT max(r.n / l.n) FROM r) END FROM l",
    "SELECT k, coalesce(nullif(n = 0, false), EXISTS (SELECT FROM r WHERE r.n / l.n = 2)) FROM l",
    "SELECT k, CASE WHEN n <> 0 THEN 50 / n IN (SELECT n FROM r) END FROM l",
    "SELECT sum((SELECT max(r.n / l.n) FROM r)) FILTER (WHERE n <> 0) FROM l",
    "SELECT k FROM l WHERE EXISTS (SELECT 1 / n FROM r WHERE r.k = l.k + 8)",
    "SELECT k, 1 / min(n) FROM l GROUP BY k HAVING min(n) IN (SELECT n FROM r WHERE n > 0)",
    # An aggregate of no rows is still a row.
    "SELECT k FROM l WHERE (SELECT count(*) FROM r WHERE r.k = l.k) = 0",
    "SELECT k, s.* FROM l, LATERAL (SELECT count(*) + l.n, max(n), 1 AS one FROM r WHERE r.k = l.k HAVING count(*) < 2) s",
    # Any operator can read the outer row.
    "SELECT k, (SELECT sum(a.n + b.k) FROM r a FULL JOIN (SELECT * FROM r WHERE k < l.k) b USING (big)) FROM l",
    "SELECT k, (SELECT count(b.k) FROM r a LEFT JOIN r b ON b.k = a.k + l.k) FROM l",
    "SELECT k, s.* FROM l, LATERAL (SELECT big, count(*) FROM r WHERE r.k >= l.k GROUP BY ROLLUP (big)) s",
    "SELECT k, s.* FROM l, LATERAL (SELECT DISTINCT big FROM r WHERE r.k > l.k UNION VALUES (l.n), (4) ORDER BY 1 OFFSET 1) s",
    # Arrays.
    "SELECT ARRAY(SELECT n FROM r WHERE r.k = l.k ORDER BY n) FROM l",
    "SELECT (SELECT ARRAY[n] FROM r WHERE r.k = l.k) FROM l WHERE k <> 3",
    # Two integers equal one double.
    "SELECT k, (SELECT count(*) FROM r WHERE r.big = l.f) FROM l",
    "SELECT l.k, r.k AS other FROM l LEFT JOIN r ON (r.k + 16777215)::real = l.k + 16777215",
    # Names.
    "SELECT * FROM l FULL JOIN r USING (k, n)",
    "SELECT big, count(*) FROM (SELECT k AS big FROM l) l LEFT JOIN r USING (big) GROUP BY 1",
    "SELECT n, (SELECT count(*) FROM r AS l WHERE k = f) FROM l",
    "WITH big AS (SELECT k, max(n) AS n FROM r GROUP BY k) SELECT k FROM big WHERE n > (SELECT avg(n) FROM big)",
    "SELECT (SELECT max(n) FROM r WHERE r.k = l.k) AS most, count(*) FROM l GROUP BY most",
    "SELECT (SELECT count(*) FROM l) AS l, (SELECT count(*) FROM r) AS r",
    "SELECT k, (SELECT l.n + 1), k::text ~ ANY (SELECT '^' || n FROM r) AS alike FROM l",
]

# With PostgreSQL's SQLSTATE.
INVALID = [
    "SELECT (SELECT k, n FROM r) FROM l",
    "SELECT k FROM l WHERE k IN (SELECT k, n FROM r)",
    "SELECT k FROM l LEFT JOIN r ON l.k = r.k",
    "SELECT l.k FROM l LEFT JOIN r ON l.k = r.missing",
    "SELECT l.k FROM l LEFT JOIN r ON l.k",
    "SELECT k, (SELECT max(r.n) + l.n FROM r) FROM l GROUP BY k",
    "SELECT (SELECT max(n) + k FROM r) FROM l",
    "SELECT k FROM l WHERE k::text IN (SELECT k FROM r)",
    "SELECT * FROM l, (SELECT 1 FROM r WHERE r.k = l.k) s LEFT JOIN empty ON true",
]

REFUSED = {
    "SELECT (SELECT sum(l.n) FROM r LIMIT 1) FROM l": "only an enclosing query's columns",
}


@pytest.fixture(scope="module")
def systems(cluster):
    with cluster.connect() as ours, Postgres() as postgres, postgres.connect() as theirs:
        for statement in TABLES:
            ours.execute(statement)
            theirs.execute(statement)
        yield ours, theirs


def as_view(ours, query):
    created = run(ours, f"CREATE MATERIALIZED VIEW v AS {query}")
    if isinstance(created, Failure):
        return created
    answer = run_when_live(ours, "SELECT * FROM v")
    ours.execute("DROP MATERIALIZED VIEW v")
    return answer


@pytest.mark.parametrize("query", ANSWERED)
def test_a_view_gives_the_answer_of_postgresql(systems, query):
    ours, theirs = systems
    expected = run(theirs, query)
    assert isinstance(expected, Answer)
    assert as_view(ours, query) == expected


@pytest.mark.parametrize("query", INVALID)
def test_a_mistake_is_reported_as_postgresql_does(systems, query):
    ours, theirs = systems
    failure = as_view(ours, query)
    assert failure.code == run(theirs, query).code, failure
    assert "#" not in failure.message


@pytest.mark.parametrize("query", REFUSED)
def test_what_a_view_cannot_have_is_refused_by_name(systems, query):
    failure = as_view(systems[0], query)
    assert failure.code == "0A000" and REFUSED[query] in failure.message


def test_a_second_row_fails_a_scalar_subquery_for_as_long_as_it_is_there(cluster):
    cluster.sql("CREATE TABLE names (id INT PRIMARY KEY, job INT, name TEXT)")
    cluster.sql("CREATE STREAM runs (job INT)")
    cluster.sql("CREATE MATERIALIZED VIEW named AS SELECT job, (SELECT name FROM names WHERE job = runs.job) FROM runs")
    cluster.sql("INSERT INTO names VALUES (1, 1, 'index'), (2, 2, 'crawl'), (3, 2, 'crawl')")
    cluster.sql("INSERT INTO runs VALUES (1)")
    assert cluster.sql("SELECT * FROM named") == [(1, "index")]
    cluster.sql("INSERT INTO runs VALUES (2)")
    with pytest.raises(psycopg.errors.CardinalityViolation, match="more than one row"):
        cluster.sql("SELECT * FROM named")
    cluster.sql("DELETE FROM names WHERE id = 3")
    assert cluster.sql("SELECT * FROM named ORDER BY job") == [(1, "index"), (2, "crawl")]


def test_a_machine_goes_quiet_when_its_last_reading_leaves_the_range(cluster):
    cluster.sql("CREATE TABLE machines (machine INT PRIMARY KEY)")
    cluster.sql("CREATE STREAM beats (machine INT, at TIMESTAMPTZ)")
    recent = "SELECT FROM beats b WHERE b.machine = m.machine AND at > now() - INTERVAL '2 seconds'"
    cluster.sql(f"CREATE MATERIALIZED VIEW quiet AS SELECT machine FROM machines m WHERE NOT EXISTS ({recent})")
    cluster.sql("INSERT INTO machines VALUES (1), (2), (3)")
    cluster.sql("INSERT INTO beats SELECT 1, now() + INTERVAL '1 day' UNION ALL SELECT 2, now()")
    cluster.await_rows("SELECT machine FROM quiet ORDER BY 1", [(2,), (3,)])
