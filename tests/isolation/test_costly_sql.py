"""No short statement makes a node take unbounded memory or time. Each of these once ended or hung one."""

import select

import psycopg
import pytest
from psycopg import errors

from support.costly_sql import listed
from support.harness import PATIENCE, is_running

# The column `a` is 16 MB long.
LONG = "(SELECT repeat(s, 16000000) AS a FROM one) long"


def nested(form, depth, innermost):
    for _ in range(depth):
        innermost = form.replace("@", innermost)
    return innermost


SLOW_LIKE = "repeat(@, 4000000) LIKE '%' || repeat(@, 2000000) || 'b'"
TOO_COMPLEX = {
    "doubling on a gateway": f"SELECT length({nested('(@ || @)', 9, 'a')}) FROM {LONG}",
    "doubling on a worker": f"SELECT i FROM one WHERE {nested('(@ || @)', 9, 'repeat(s, 16000000)')} > ''",
    "many arguments": f"SELECT concat_ws(',', {listed('upper(a)', 400)}) FROM {LONG}",
    "many items": f"SELECT cardinality(ARRAY[{listed('upper(a)', 400)}]) FROM {LONG}",
    "many sort keys": f"SELECT i FROM one ORDER BY {listed('repeat(s, 15000000 + #)', 400)} LIMIT 1",
    "a long sort key for each row": "SELECT i FROM one ORDER BY repeat(s, 16000000)",
    "an array as text": f"SELECT array_agg(a)::text FROM {LONG}, generate_series(1, 60)",
    "an array of decimals": "SELECT ('{' || repeat('1e1999,', i * 2000000) || '1}')::numeric[] FROM one",
    "LIKE in a constant": "SELECT " + SLOW_LIKE.replace("@", "'a'"),
    "LIKE in an INSERT": "INSERT INTO source (s) VALUES (" + SLOW_LIKE.replace("@", "'a'") + ")",
    "LIKE on a worker": "SELECT i FROM one WHERE " + SLOW_LIKE.replace("@", "s"),
    "many constants": "SELECT " + listed("repeat('a', 20000) LIKE '%' || repeat('a', 10000) || '#'", 1000),
    "trimming": f"SELECT ltrim(a, repeat('b', 8000000) || 'a') FROM {LONG}",
    "counted repeats": f"SELECT a ~ '(a{{1,200}}){{1,20}}b' FROM {LONG}",
    "a long replacement": f"SELECT regexp_replace(a, 'a?', repeat('\\1', 4000000), 'g') FROM {LONG}",
    "a text in WITH": f"WITH w AS (SELECT '{'x' * 15_000_000}') SELECT 1 FROM {listed('w w#', 140)}",
    "WITH in WITH": nested("WITH w AS (@) SELECT 1", 25, f"SELECT 1 IN ({'1,' * 300_000}1)"),
    "many tokens": f"SELECT 1 IN ({'1,' * 8_000_000}1)",
    "many statements": "SELECT 1;" * 400_000,
}


@pytest.fixture(scope="module")
def tables(cluster):
    cluster.sql("CREATE STREAM source (i INT, s TEXT); CREATE MATERIALIZED VIEW one AS SELECT * FROM source")
    cluster.sql("INSERT INTO source VALUES (1, 'a')")


@pytest.fixture
def db(cluster, tables):
    with cluster.connect() as connection:
        connection.execute(f"SET statement_timeout = '{PATIENCE}s'")
        yield connection
        assert connection.execute("SELECT i FROM one").fetchall() == [(1,)]
    assert [node["id"] for node in cluster.nodes() if not is_running(node["pid"])] == []


@pytest.mark.parametrize("name", TOO_COMPLEX)
def test_a_costly_statement_is_refused(db, name):
    with pytest.raises(errors.StatementTooComplex):
        db.execute(TOO_COMPLEX[name].encode())


def test_long_texts_and_patterns_still_work(db):
    sql = f"SELECT length(a || a), a LIKE '%b%', a ~ '\\d{{1,3}}\\.', length(btrim(a)) FROM {LONG}"
    assert db.execute(sql).fetchall() == [(32_000_000, False, False, 16_000_000)]
    twelve_groups = "SELECT regexp_replace('abcdefghijkl', repeat('(.)', 12), '\\9\\1')"
    assert db.execute(twelve_groups).fetchall() == [("ia",)]


def test_a_subscription_has_the_same_limit(db):
    query = "SELECT repeat(s, 16000000) FROM one"
    with pytest.raises(errors.StatementTooComplex), db.cursor().copy(f"COPY (SUBSCRIBE ({query})) TO STDOUT") as copy:
        next(iter(copy))


def test_a_long_pattern_or_name_is_refused_before_it_is_copied(db):
    with pytest.raises(errors.FeatureNotSupported, match="regular expression"):
        db.execute("SELECT s ~ repeat('\\w', 4000000) FROM one")
    with pytest.raises(errors.NameTooLong):
        db.execute(f"SELECT {listed('*', 1000)} FROM (SELECT 1 AS {'x' * 8_000_000}) long")


def test_each_use_of_a_parameter_counts(db):
    with pytest.raises(errors.ProgramLimitExceeded, match="parameters"):
        psycopg.RawCursor(db).execute(f"SELECT 'a' IN ({listed('$1', 1000)})", ["x" * 8_000_000])


def test_a_result_counts_until_its_client_takes_it(cluster, db):
    large = f"SELECT a FROM {LONG}, generate_series(1, 40)"
    with cluster.connect() as slow:
        slow.pgconn.send_query(large.encode())
        assert select.select([slow.fileno()], [], [], PATIENCE)[0], "the first rows have come"
        with pytest.raises(errors.OutOfMemory):
            db.execute(large)
        slow.close()
