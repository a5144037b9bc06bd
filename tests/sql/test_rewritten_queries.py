"""Views and writes are rewritten before they run. These are the forms whose meaning that once changed."""

import contextlib

import psycopg
import pytest

from support.differential.compare import AGREES, BOTH_FAIL, REFUSED, Failure, judge, run, run_when_live
from support.postgres import Postgres

TABLES = """
CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 1, 10), (2, 2, 20), (3, 9, 30), (4, NULL, 40);
CREATE TABLE u (id INT PRIMARY KEY, a INT, c INT); INSERT INTO u VALUES (1, 1, 5), (2, 1, 5), (3, 1, 7), (4, 2, 0), (5, 1, 5);
CREATE TABLE nothing (id INT PRIMARY KEY);
CREATE TABLE spans (id INT PRIMARY KEY, days INT, months INT, places TEXT);
INSERT INTO spans VALUES (1, 30, 0, '1.0'), (2, 0, 1, '1.00')
"""
SPANS = "(SELECT id, days * INTERVAL '1 day' + months * INTERVAL '1 month' AS span, places::numeric AS n FROM spans) s"

ANSWERED = [
    "SELECT id, (SELECT count(*) FROM u WHERE u.a = t.a GROUP BY ()) FROM t",
    "SELECT id, (SELECT count(*) FROM nothing GROUP BY (), ()) FROM t",
    "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.a = t.a GROUP BY ())",
    "SELECT t.id, n FROM t, LATERAL (SELECT count(*) AS n FROM u WHERE u.a = t.a GROUP BY ()) x",
    "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.a = t.a ORDER BY count(*))",
    "SELECT id FROM t WHERE a IN ((SELECT a FROM u ORDER BY a DESC) LIMIT 1)",
    "SELECT id, (WITH w AS (SELECT c FROM u WHERE u.a = t.a) SELECT count(*) FROM w) FROM t",
    "WITH w AS (SELECT a FROM u) SELECT id, (SELECT count(*) FROM w WHERE w.a = t.a) FROM t",
    "SELECT k, a, count(*) FROM (SELECT a AS k, a FROM t) x GROUP BY ROLLUP (k, x.a)",
    "SELECT x.k AS one, y.k AS other, count(*) FROM (SELECT 5 AS k FROM t) x, (SELECT 5 AS k FROM u) y GROUP BY ROLLUP (x.k, y.k)",
    "SELECT CAST(a AS bigint) AS a FROM t GROUP BY t.a, ROLLUP (t.a::int8)",
    "SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.a = t.a) IS NULL",
    "SELECT t.a, count(*) FROM t JOIN u USING (a) GROUP BY ROLLUP (a)",
    f"SELECT id, (SELECT count(*) FROM u WHERE DATE '2027-01-01' + s.span > DATE '2027-01-30' + u.a) FROM {SPANS}",
    f"SELECT s.id, u.id AS other FROM {SPANS} LEFT JOIN u ON u.id > scale(s.n) + 3",
    "SELECT id FROM (SELECT id, ARRAY[places::numeric] AS ns FROM spans) s WHERE EXISTS (SELECT 1 FROM u WHERE u.id < scale(ns[1]))",
]
ANSWERED_OR_REFUSED = [
    "SELECT count(*) OVER () FROM t ORDER BY max(a)",
    "SELECT id, (WITH w AS (SELECT c FROM u WHERE u.a = t.a) SELECT (SELECT count(*) FROM w) FROM u t WHERE t.id = 1) FROM t",
    "SELECT id, (WITH w AS (SELECT c FROM u WHERE u.a * 10 = b) SELECT max(n) FROM t i, LATERAL (SELECT count(*) AS n FROM w) x) FROM t",
    "WITH w AS (SELECT c FROM u WHERE c = b) SELECT id, (SELECT count(*) FROM w) FROM t",
    "SELECT t.id, c FROM t, LATERAL (SELECT c FROM u WHERE u.a = t.a ORDER BY c OFFSET 1 FETCH FIRST 1 ROW WITH TIES) x",
    "SELECT id FROM t WHERE EXISTS (SELECT generate_series(1, c) FROM u WHERE u.a = t.a)",
    "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u LEFT JOIN u w ON w.a = t.a WHERE w.id IS NULL)",
    "SELECT 5 AS k, count(*) FROM t GROUP BY ROLLUP (1)",
]


@pytest.fixture(scope="module")
def both(cluster):
    cluster.sql(TABLES)
    with Postgres() as server, server.connect() as theirs, cluster.connect() as ours:
        theirs.execute(TABLES)
        yield ours, theirs


@pytest.mark.parametrize("query", ANSWERED + ANSWERED_OR_REFUSED)
def test_a_view_and_a_read_have_postgresqls_rows(both, query):
    ours, theirs = both
    allowed = (AGREES,) if query in ANSWERED else (AGREES, REFUSED, BOTH_FAIL)
    expected = run(theirs, query)
    ours.execute("DROP MATERIALIZED VIEW IF EXISTS tried")
    created = run(ours, f"CREATE MATERIALIZED VIEW tried AS {query}")
    viewed = created if isinstance(created, Failure) else run_when_live(ours, "SELECT * FROM tried")
    for found in (viewed, run_when_live(ours, query)):
        assert judge(found, expected) in allowed, (found, expected)


WRITES = [
    "INSERT INTO w SELECT s.*, '007' FROM (SELECT id + 10 FROM t) s",
    "INSERT INTO w SELECT s.*, 'x', '2020-01-01 12:34' FROM (SELECT id + 10 FROM t) s",
    "INSERT INTO w SELECT s.*, '007', r.*, '2020-01-02' FROM (SELECT id + 10 FROM t) s, (SELECT TIMESTAMP '2020-01-01') r",
    "INSERT INTO w (big, id) VALUES (9007199254740993, (SELECT 7)), (2.5::float8, 8), (2.5, 9)",
    "INSERT INTO w (label, id) VALUES (1.50, (SELECT 7)), (2.5::float8, 8), (true, 9), (DATE '2020-01-01', 10)",
    "INSERT INTO w (big, id) VALUES ('1'::text, (SELECT 7)), (2, 8)",
    "TRUNCATE w PARTITION (id = 2)",
    "TRUNCATE w ON CLUSTER other",
    "UPDATE w SET big = row_number() OVER ()",
    "UPDATE w SET big = generate_series(1, 0)",
    "UPDATE w AS x (big, id) SET label = 'x'",
    "UPDATE w SET big = (SELECT max(n) FROM (SELECT row_number() OVER () AS n FROM generate_series(1, 3)) numbered)",
]


@pytest.mark.parametrize("statement", WRITES)
def test_a_write_stores_what_postgresql_does(both, statement):
    for connection in both:
        connection.execute("DROP TABLE IF EXISTS w")
        connection.execute("CREATE TABLE w (id INT PRIMARY KEY, label TEXT, at TIMESTAMP, day DATE, big BIGINT)")
        connection.execute("INSERT INTO w (id) VALUES (1), (2)")
    ours, theirs = (run_when_live(connection, statement) for connection in both)
    assert isinstance(ours, Failure) == isinstance(theirs, Failure), (ours, theirs)
    ours, theirs = (run_when_live(connection, "SELECT * FROM w") for connection in both)
    assert judge(ours, theirs) == AGREES, (ours, theirs)


def test_a_subscription_to_a_plain_view_ends_when_that_is_replaced(both, cluster):
    cluster.sql("CREATE VIEW chosen AS SELECT id FROM t WHERE a = 1; CREATE VIEW outermost AS SELECT id FROM chosen")
    with contextlib.closing(cluster.connect()) as connection, pytest.raises(psycopg.errors.UndefinedTable):
        with connection.cursor().copy("COPY (SUBSCRIBE (SELECT id FROM outermost)) TO STDOUT") as copy:
            assert copy.read_row()[1:] == ("1", "1")
            cluster.sql("CREATE OR REPLACE VIEW chosen AS SELECT id FROM t WHERE a = 2")
            [(replaced,)] = cluster.sql("SELECT current_version()")
            for version, _, _ in copy.rows():
                if int(version) > replaced:
                    connection.close()
                    pytest.fail("it went on with the old definition")


def test_a_key_that_fails_on_two_tables_values_is_not_left_out(both, cluster):
    query = "SELECT 12 / (t.b - 2 * u.c) AS q, count(*) FROM t JOIN u USING (a) GROUP BY 1"
    cluster.sql(f"CREATE MATERIALIZED VIEW quotients AS {query}")
    cluster.sql(f"CREATE MATERIALIZED VIEW positive AS {query} HAVING 12 / (t.b - 2 * u.c) > 0")
    for read in ("quotients WHERE q > 0", "quotients WHERE q = 0", "quotients WHERE q IN (0, 1)", "positive"):
        assert run_when_live(both[0], f"SELECT * FROM {read}")[0] == "22012", read


@pytest.mark.parametrize("options", ["", "CSV", "CSV NULL '1'"])
def test_copy_writes_arrays_as_postgresql_does(both, options):
    statement = f"COPY (SELECT 1, ARRAY[1, 2], ARRAY['a\tb', '\\', '\n']) TO STDOUT {options}"
    written = []
    for connection in both:
        with connection.cursor().copy(statement) as copy:
            written.append(b"".join(copy))
    assert written[0] == written[1]


def test_copy_does_not_take_lines_that_end_in_a_carriage_return_for_one(both):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        with both[0].cursor().copy("COPY nothing FROM STDIN CSV HEADER") as copy:
            copy.write(b"id\r1\r2\r")
