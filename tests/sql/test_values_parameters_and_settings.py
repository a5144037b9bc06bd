"""Statements whose answers were once untrue. Where PostgreSQL has the statement, both must agree."""

import asyncio
import datetime
import json
import socket
import struct
import subprocess
import sys
import urllib.error
import urllib.request
from urllib.parse import quote, urlsplit

import asyncpg
import psycopg
import pytest
from psycopg import errors, pq

from support.drawn.subscriber import Subscriber
from support.harness import PATIENCE, ROOT, ndjson
from support.postgres import Postgres

COLUMNS = "k INT, a INT, b INT, id BIGINT, r DECIMAL(38,20), f DOUBLE PRECISION, s TEXT, day DATE, at TIMESTAMP"
RECORDS = """INSERT INTO t VALUES
    (1, 6, 3, 1, 1, 1e-20, 'a''''b', '2027-01-04', '2027-01-04 22:00'),
    (2, 6, 0, 9007199254740993, 2, 'NaN', 'c\\''d', '2027-01-05', '2027-01-05 00:00'),
    (3, 8, 2, 1700000000123456789, 7, 1, 'a2b', '2027-01-06', '2027-01-04 00:00')"""


@pytest.fixture(scope="module")
def postgres(cluster):
    cluster.sql(f"CREATE STREAM t ({COLUMNS}); CREATE MATERIALIZED VIEW v AS SELECT * FROM t; {RECORDS}")
    with Postgres() as server:
        with server.connect() as connection:
            connection.execute(f"CREATE TABLE t ({COLUMNS}); CREATE VIEW v AS SELECT * FROM t; {RECORDS}")
        yield server


@pytest.fixture
def both(cluster, postgres):
    with cluster.connect() as ours, postgres.connect() as theirs:
        yield ours, theirs


def rows(connection, sql):
    return sorted(connection.execute(sql).fetchall(), key=repr)


def define(cluster, name, query):
    cluster.sql(f"DROP MATERIALIZED VIEW IF EXISTS {name} CASCADE; CREATE MATERIALIZED VIEW {name} AS {query}")


VIEWS = {
    "days before a clock": "SELECT day + INTERVAL '7 00:00:00' AS x, day + INTERVAL '1 01:30' AS y FROM t",
    "a key too large for its partner": "SELECT x.k FROM t x JOIN t y ON x.id = y.r",
    "the same through a third key": "SELECT x.k FROM t x JOIN t y ON x.id = y.k JOIN t z ON y.k = z.r",
    "the same in the other order": "SELECT x.k FROM t z JOIN t y ON y.k = z.r JOIN t x ON x.id = y.k",
    "a pattern of digits": "SELECT substring(s FROM '2') FROM t",
    "a constant beside a column in a list": "SELECT k, day IN (at, '2027-01-04 12:00') AS x FROM t",
    "an integer beside a double in a list": "SELECT k, id NOT IN (f, 9007199254740992, 5) AS x FROM t",
    "two quotes in a rewritten query": "SELECT x.k, y.s FROM t x LEFT JOIN t y ON y.k = x.k AND y.s = 'a''''b'",
    "a quote after a backslash": "SELECT k FROM t WHERE k IN (SELECT k FROM t WHERE s = 'c\\''d')",
}


@pytest.mark.parametrize("case", VIEWS)
def test_a_view_agrees_with_postgresql(cluster, both, case):
    ours, theirs = both
    define(cluster, "compared", VIEWS[case])
    assert rows(ours, "SELECT * FROM compared") == rows(theirs, VIEWS[case])


def test_nan_hides_no_extreme(both):
    query = "SELECT x.a, max(x.f)::text, min(x.f)::text FROM v x JOIN v y USING (k) GROUP BY 1"
    assert rows(both[0], query) == rows(both[1], query)


@pytest.mark.parametrize("statement", ['SUBSCRIBE "a\\"" WHERE true --"', 'COPY v ("k\\"" --") TO STDOUT', 'SELECT 1 AS "a""""b"'])
def test_a_name_that_would_be_misprinted_is_refused(both, statement):
    with pytest.raises(errors.FeatureNotSupported, match="double quote"):
        both[0].execute(statement)


@pytest.mark.parametrize(
    "query, others",
    [
        ("SELECT k, a / b FROM t", [(1, 2), (3, 4)]),
        ("SELECT k, a / b, count(*) FROM t GROUP BY 1, 2", [(1, 2, 1), (3, 4, 1)]),
        ("SELECT k, count(DISTINCT a / b) FROM t GROUP BY 1", [(1, 1), (3, 1)]),
        ("SELECT k, a / b FROM t GROUP BY 1, 2 HAVING a / b > 2", [(3, 4)]),
        ("SELECT k, x.a / x.b FROM t x JOIN t y USING (k) GROUP BY 1, 2 HAVING x.a / x.b > 2", [(3, 4)]),
    ],
)
def test_a_value_that_fails_spoils_its_own_group_and_no_other(cluster, both, query, others):
    ours, _ = both
    define(cluster, "spoiled", query)
    assert rows(ours, "SELECT * FROM spoiled WHERE k <> 2") == others
    for read in ["* FROM spoiled", "* FROM spoiled WHERE k = 2", "count(*) FROM spoiled", "* FROM spoiled ORDER BY k LIMIT 2"]:
        with pytest.raises(errors.DivisionByZero):
            ours.execute(f"SELECT {read}")
    assert rows(ours, "SELECT count FROM skewproof.errors WHERE view = 'spoiled'") == [(1,)]
    ours.execute("ALTER MATERIALIZED VIEW spoiled SET (on_error = 'skip')")
    assert rows(ours, "SELECT * FROM spoiled") == others


@pytest.mark.parametrize(
    "condition, value, oid",
    [
        ("at >= $1", "2027-01-04 23:00:00+02:00", 1184),
        ("at >= $1 AND day >= $1::date", "2027-01-04 23:00:00", 0),
        ("at >= $1 AND day >= $1", "2027-01-04 21:00:00", 0),
        ("day + INTERVAL '5 hours' >= $1", "2027-01-04 06:00:00", 0),
    ],
)
def test_a_time_parameter_keeps_its_zone_and_has_one_type(both, condition, value, oid):
    def keys(connection):
        result = connection.pgconn.exec_params(f"SELECT k FROM v WHERE {condition} ORDER BY k".encode(), [value.encode()], [oid])
        assert result.status == pq.ExecStatus.TUPLES_OK, result.error_message
        return [result.get_value(row, 0) for row in range(result.ntuples)]

    assert keys(both[0]) == keys(both[1])


def test_one_parameter_cannot_fill_columns_of_two_types(both):
    for connection in both:
        with pytest.raises(errors.AmbiguousParameter):
            connection.execute("INSERT INTO t (at, day) VALUES (%(at)s, %(at)s)", {"at": "2027-01-04 12:00"})


def test_a_time_with_an_offset_is_saved_as_that_instant(cluster):
    zoned = "2027-01-04T23:00:00+02:00"
    cluster.sql("CREATE STREAM zoned (at TIMESTAMP, day DATE); CREATE MATERIALIZED VIEW instants AS SELECT at FROM zoned")
    cluster.sql("INSERT INTO zoned VALUES (%t)", [datetime.datetime.fromisoformat(zoned)])
    cluster.produce("zoned", "p", 0, ndjson([{"at": zoned}]))
    cluster.produce("zoned", "p", 1, f"at\n{zoned}\n", "text/csv")
    cluster.await_rows("SELECT * FROM instants", [(datetime.datetime(2027, 1, 4, 21),)] * 3)
    assert cluster.post("zoned", "p", 2, "day\n2027-01-04 23:59:59\n", "text/csv")[0] == 400


def test_a_prepared_statement_is_refused_once_its_columns_are_swapped(cluster, postgres):
    async def run():
        db = await asyncpg.connect(cluster.sql_urls[0])
        define(cluster, "swapped", "SELECT max(a) AS a, max(b) AS b FROM t")
        statement = await db.prepare("SELECT * FROM swapped")
        assert dict(await statement.fetchrow()) == dict(await db.fetchrow("SELECT * FROM swapped")) == {"a": 8, "b": 3}
        define(cluster, "swapped", "SELECT max(b) AS b, max(a) AS a FROM t")
        with pytest.raises(asyncpg.InvalidCachedStatementError):
            await statement.fetchrow()
        # This one is in the driver's own cache, so the driver prepares it again.
        assert dict(await db.fetchrow("SELECT * FROM swapped")) == {"a": 8, "b": 3}
        await db.close()

    asyncio.run(run())


def test_a_driver_that_describes_only_the_first_portal_is_refused_a_new_type(cluster, postgres):
    def exchange(*messages):
        """The tags of the answers."""
        wire.sendall(b"".join(tag + struct.pack("!I", len(body) + 4) + body for tag, body in messages))
        tags = b""
        while not tags.endswith(b"Z"):
            tag, length = struct.unpack("!cI", answers.read(5))
            answers.read(length - 4)
            tags += tag
        return tags

    address = urlsplit(cluster.sql_urls[0])
    bind, execute, sync = (b"B", b"\0s\0" + bytes(6)), (b"E", bytes(5)), (b"S", b"")
    with socket.create_connection((address.hostname, address.port), PATIENCE) as wire, wire.makefile("rb") as answers:
        exchange((b"", struct.pack("!I", 3 << 16) + b"user\0skewproof\0\0"))
        define(cluster, "retyped", "SELECT max(id) AS peak FROM t")
        assert exchange((b"P", b"s\0SELECT * FROM retyped\0\0\0"), bind, (b"D", b"P\0"), execute, sync) == b"12TDCZ"
        assert exchange(bind, execute, sync) == b"2DCZ"
        define(cluster, "retyped", "SELECT max(f) AS peak FROM t")
        assert exchange(bind, execute, sync) == b"2EZ"


def test_a_driver_that_describes_every_portal_follows_a_new_type(cluster, both):
    for ty, expected in [("int", 8), ("text", "8")]:
        define(cluster, "retyped", f"SELECT max(a)::{ty} FROM t")
        assert both[0].execute("SELECT * FROM retyped", prepare=True, binary=True).fetchall() == [(expected,)]


SET, LOCAL, FAILING = "SET statement_timeout = '70s'", "SET LOCAL statement_timeout = '80s'", "SELECT 1 / 0"


@pytest.mark.parametrize(
    "steps",
    [
        ["BEGIN", LOCAL, "COMMIT"],
        ["BEGIN", SET, "ROLLBACK"],
        ["BEGIN", SET, LOCAL, "COMMIT"],
        ["BEGIN", LOCAL, SET, "COMMIT"],
        ["BEGIN", SET, FAILING, "COMMIT"],
        [SET, "BEGIN", "RESET ALL", "ROLLBACK"],
        [SET, "BEGIN", "SET LOCAL statement_timeout TO DEFAULT", "COMMIT"],
        [LOCAL, f"{SET}; {FAILING}", SET, FAILING],
        ["BEGIN", "SET transaction_isolation = 'repeatable read'", "SET transaction_read_only = on", "COMMIT"],
        ["SET default_transaction_isolation = 'repeatable'"],
        ["SET transaction_isolation TO DEFAULT", "SET transaction_read_only TO DEFAULT"],
    ],
    ids=", ".join,
)
def test_a_setting_lasts_as_long_as_in_postgresql(both, steps):
    def outcome(connection, sql):
        try:
            cursor = connection.execute(sql)
            return cursor.description and cursor.fetchall()
        except psycopg.Error as error:
            return error.sqlstate

    shown = [f"SHOW {name}" for name in ["statement_timeout", "transaction_isolation", "transaction_read_only"]]
    for step in steps:
        for sql in [step, *shown]:
            assert outcome(both[0], sql) == outcome(both[1], sql), f"{sql} after {step}"


def test_an_error_in_a_pipeline_does_not_undo_discard_all(both):
    for connection in both:
        connection.execute(SET)
        with pytest.raises(errors.DivisionByZero), connection.pipeline():
            connection.execute("DISCARD ALL")
            connection.execute(FAILING)
        assert connection.execute("SHOW statement_timeout").fetchall() == [("0",)]


def test_startup_options_are_obeyed_or_refused(cluster):
    options = r"-c default_transaction_isolation=repeatable\ read  --statement-timeout=70s -capplication_name=a\\b"
    with psycopg.connect(cluster.sql_urls[0], options=options) as db:
        shown = [db.execute(f"SHOW {name}").fetchone()[0] for name in ["transaction_isolation", "statement_timeout", "application_name"]]
    assert shown == ["repeatable read", "70s", "a\\b"]
    with pytest.raises(psycopg.OperationalError, match="default_transaction_isolation"):
        psycopg.connect(cluster.sql_urls[0], options="-c default_transaction_isolation=repeatable")
    with pytest.raises(psycopg.OperationalError, match="startup option"):
        psycopg.connect(cluster.sql_urls[0], options="-e")


def test_events_never_repeat_a_key(cluster, postgres):
    url = cluster.http_urls[0].rstrip("/") + "/v1/subscribe?sql=" + quote("SELECT a + 1, b + 1 FROM v")
    with pytest.raises(urllib.error.HTTPError) as raised:
        urllib.request.urlopen(url, timeout=PATIENCE).close()
    assert (raised.value.code, json.load(raised.value)["column"]) == (400, "?column?")


def test_a_subscriber_sees_every_change_among_many_gaps(cluster):
    cluster.sql("CREATE STREAM gappy (n INT); CREATE MATERIALIZED VIEW filled AS SELECT count(*) FROM gappy")
    starts, record = range(10, 710, 10), ndjson([{"n": 1}])
    for start in starts:
        cluster.produce("gappy", "p", start, record)
    subscriber = Subscriber(cluster.connect(), "SELECT * FROM skewproof.producers")
    try:
        for count, start in enumerate(starts, len(starts) + 1):
            cluster.produce("gappy", "p", start + 1, record)
            cluster.await_rows("SELECT * FROM filled", [(count,)])
            [(version,)] = cluster.sql("SELECT current_version()")
            [beyond] = [row[3] for row in subscriber.rows_from(version) if row[0] == "gappy"]
            assert f"{start}-{start + 2}" in beyond.split(",")
    finally:
        subscriber.close()


def test_the_python_producer_keeps_nan_and_splits_a_batch_of_wide_records(cluster):
    unused = ", ".join(f"c{n} DECIMAL(38,0)" for n in range(250))
    cluster.sql(f"CREATE STREAM wide (f DOUBLE PRECISION, {unused})")
    cluster.sql("CREATE MATERIALIZED VIEW kinds AS SELECT f::text, count(*) FROM wide GROUP BY 1")
    program = """import sys, send_lines
producer = send_lines.Producer(sys.argv[1:], "wide")
for f in ["nan", "inf", "-inf", "1"] * 2048:
    producer.send({"f": float(f)})
producer.flush()"""
    assert cluster.post("wide", "whole", 0, ndjson([{"f": 1}] * 8192))[0] == 413
    subprocess.run([sys.executable, "-B", "-c", program, *cluster.http_urls], cwd=ROOT / "examples", check=True, timeout=PATIENCE)
    cluster.await_rows("SELECT * FROM kinds ORDER BY 1", [(f, 2048) for f in ["-Infinity", "1", "Infinity", "NaN"]])
