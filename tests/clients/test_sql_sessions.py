"""What a PostgreSQL driver can rely on: parameters, transactions, cancellation and limits."""

import asyncio
import contextlib
import datetime
import random
import socket
import struct
import subprocess
import threading
import time
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit

import asyncpg
import psycopg
import pytest
from psycopg import errors
from psycopg.pq import TransactionStatus

from support.drawn.subscriber import Subscriber
from support.harness import ROOT, eventually

DAY, INSTANT = datetime.date(1999, 12, 31), datetime.datetime(2031, 2, 3, 4, 5, 6, 789)
ROWS = [
    (1, 2**63 - 1, -0.1, Decimal("-12345.678"), "it's\té\\", True, DAY, INSTANT),
    (2, 2**63 - 1, 1e300, Decimal("0.001"), "", False, DAY, INSTANT),
    (3, None, None, None, None, None, None, None),
]
ENDLESS = "SELECT count(DISTINCT value % 7) FROM generate_series(1, 1000000000000) AS value"


@pytest.fixture(scope="module", autouse=True)
def schema(cluster):
    cluster.sql("""
        CREATE STREAM raw (k INT NOT NULL, big BIGINT, f DOUBLE PRECISION, d DECIMAL(12,3), t TEXT,
            b BOOLEAN, day DATE, at TIMESTAMP);
        CREATE MATERIALIZED VIEW typed AS SELECT * FROM raw;
        CREATE STREAM ticks (n INT);
        CREATE MATERIALIZED VIEW tally AS SELECT count(*) AS n FROM ticks""")
    with cluster.connect() as connection:
        for row, style in zip(ROWS, ["%t", "%b", "%s"]):
            connection.execute(f"INSERT INTO raw VALUES ({', '.join([style] * len(row))})", row)


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def one(connection, sql, parameters=None):
    [(value,)] = connection.execute(sql, parameters)
    return value


@pytest.mark.parametrize("binary", [False, True])
@pytest.mark.parametrize("source", ["typed", "(SELECT DISTINCT * FROM typed) AS ad_hoc"])
def test_every_type_is_a_parameter_and_a_result(db, source, binary):
    assert db.execute(f"SELECT * FROM {source} ORDER BY k", binary=binary).fetchall() == ROWS
    equal = " AND ".join(f"{c} = %{'tb'[binary]}" for c in "k big f d t b day at".split())
    assert db.execute(f"SELECT k FROM {source} WHERE {equal}", ROWS[0]).fetchall() == [(1,)]


def test_a_driver_that_asks_for_types_gets_them(cluster):
    async def run():
        db = await asyncpg.connect(cluster.sql_urls[0])
        await db.execute("CREATE STREAM asked (k BIGINT, d DECIMAL(5,2), t TEXT)")
        await db.execute("CREATE MATERIALIZED VIEW answers AS SELECT * FROM asked")
        rows = [(k, Decimal("1.50"), "x") for k in range(5)]
        await db.executemany("INSERT INTO asked VALUES ($1, $2, $3)", rows)
        found = await db.fetch("SELECT * FROM answers WHERE k >= $1 ORDER BY k LIMIT $2", 1, 2)
        assert list(map(tuple, found)) == rows[1:3]
        nested = """SELECT k + $1, lower($2) FROM answers a JOIN (SELECT $3::date AS day) b ON day > $4
            WHERE k IN (SELECT k FROM answers WHERE d BETWEEN $5 AND 2) AND $6 OFFSET $7"""
        inferred = [each.name for each in (await db.prepare(nested)).get_parameters()]
        assert inferred == ["int8", "text", "date", "date", "numeric", "bool", "int8"]
        assert await db.fetchval("SELECT sum(d) + $1::int FROM answers WHERE t = $2", 1, "x") == 8.5
        async with db.transaction(readonly=True):
            cursor = db.cursor("SELECT * FROM answers ORDER BY k", prefetch=2)
            assert [tuple(row) async for row in cursor] == rows
        await db.close()

    asyncio.run(run())


def test_asyncpg_reads_and_sends_arrays_of_every_type(cluster):
    samples = {
        "bool": True, "int2": 1, "int4": 2, "int8": 2**40, "float8": 0.5, "numeric": Decimal("1.50"), "text": "a,b",
        "date": DAY, "timestamp": INSTANT, "timestamptz": INSTANT.replace(tzinfo=datetime.timezone.utc),
        "interval": datetime.timedelta(days=1, seconds=2),
    }

    async def run():
        db = await asyncpg.connect(cluster.sql_urls[0])
        # The first lookup of a type happens inside a transaction, which it must not spoil.
        async with db.transaction(readonly=True):
            assert await db.fetchval("SELECT array_agg(k ORDER BY k) FROM typed WHERE k = ANY($1)", [1, 3]) == [1, 3]
        for name, value in samples.items():
            assert await db.fetchval(f"SELECT $1::{name}[]", [value, None]) == [value, None]
        with pytest.raises(asyncpg.FeatureNotSupportedError, match="RECURSIVE"):
            await db.fetch(asyncpg.introspection.INTRO_LOOKUP_TYPES + " LIMIT 1", [1007])
        await db.close()

    asyncio.run(run())


def test_an_asyncpg_pool_resets_a_session_and_uses_it_again(cluster):
    async def run():
        async with asyncpg.create_pool(cluster.sql_urls[0], min_size=1, max_size=1) as pool:
            async with pool.acquire() as db:
                process_id = db.get_server_pid()
                await db.execute("SET statement_timeout = '5s'")
                with pytest.raises(asyncpg.FeatureNotSupportedError, match="set_config"):
                    await db.execute("SELECT set_config('statement_timeout', '6s', false)")
            found = await pool.fetchrow("SELECT pg_backend_pid(), current_setting('statement_timeout')")
            assert tuple(found) == (process_id, "0")

    asyncio.run(run())


@pytest.mark.parametrize("zone", ["Asia/Tokyo", "Etc/UTC", "GMT-02:00"])
def test_a_zone_in_the_greeting_is_the_sessions(cluster, monkeypatch, zone):
    monkeypatch.setenv("PGTZ", zone)
    done = subprocess.run(["psql", cluster.sql_urls[0], "-XAtc", "SHOW TimeZone"], capture_output=True, text=True)
    assert (done.stdout, done.stderr) == (f"{zone}\n", ""), done


def test_ad_hoc_results_have_postgresql_names_and_types(db):
    cursor = db.execute("SELECT count(*), sum(k), sum(big), avg(k), max(t), 1, 7 / 2 FROM typed")
    assert cursor.fetchall() == [(3, 6, 2**64 - 2, 2, ROWS[0][4], 1, 3)]
    assert [c.name for c in cursor.description] == "count sum sum avg max ?column? ?column?".split()
    assert [c.type_code for c in cursor.description] == [20, 20, 1700, 1700, 25, 23, 23]
    assert one(db, "SELECT (SELECT max(k) FROM typed) FROM tally") == 3


@pytest.mark.parametrize(
    "sql, expected",
    [
        ("SELECT min(d::int), max(round(k / 2.0::float8)) FROM typed", [(-12346, 2)]),
        ("SELECT max(day + INTERVAL '1 hour') FROM typed", [(datetime.datetime(1999, 12, 31, 1),)]),
        ("SELECT max(extract(second FROM at)), max(upper(t)) FROM typed", [(Decimal("6.000789"), "IT'S\té\\")]),
        ("SELECT count(*), sum(k) FROM typed WHERE d = '0.0011'", [(0, None)]),
        ("SELECT k FROM typed WHERE abs(k - 3) > 0 AND 2 / (k - 3) < -1 GROUP BY k", [(2,)]),
        ("SELECT day, count(DISTINCT big), count(b) FROM typed GROUP BY 1 ORDER BY 1 DESC", [(None, 0, 0), (DAY, 1, 2)]),
        ("SELECT DISTINCT b FROM typed ORDER BY b NULLS FIRST OFFSET 1 FETCH FIRST ROW ONLY", [(False,)]),
        ("SELECT k % 2 FROM typed GROUP BY 1 HAVING max(k) > 1 ORDER BY -count(*)", [(1,), (0,)]),
        ("SELECT k FROM typed GROUP BY k HAVING every(b)", [(1,)]),
        ("SELECT count(*) FROM skewproof.public.typed", [(3,)]),
        ("SELECT d::int, (f * 15)::int, at::text FROM typed, tally WHERE k = 1", [(-12346, -2, "2031-02-03 04:05:06.000789")]),
    ],
)
def test_an_ad_hoc_query_gives_what_postgresql_does(db, sql, expected):
    assert db.execute(sql).fetchall() == expected


@pytest.mark.parametrize(
    "sql, error",
    [
        ("SELECT max(big) + 1 FROM typed", errors.NumericValueOutOfRange),
        ("SELECT max(f) / 0 FROM typed", errors.DivisionByZero),
        ("SELECT k, count(*) FROM typed", errors.GroupingError),
        ("SELECT * FROM typed GROUP BY CUBE (k)", errors.FeatureNotSupported),
        ("SELECT * FROM nothing", errors.UndefinedTable),
        ("SELECT nothing FROM typed", errors.UndefinedColumn),
        ("SUBSCRIBE (SELECT * FROM raw)", errors.WrongObjectType),
        ("SELEC 1", errors.SyntaxError),
        ("UPDATE raw SET k = 1", errors.FeatureNotSupported),
        ("COPY typed TO '/tmp/stolen'", errors.FeatureNotSupported),
        ("SELECT * FROM '/etc/passwd'", errors.UndefinedTable),
        ("CREATE EXTERNAL TABLE x (a TEXT) STORED AS TEXTFILE LOCATION '/etc/passwd'", psycopg.Error),
        ("SELECT 1 INTO x", psycopg.Error),
        ("SELECT * FROM generate_series(1, 1000000000000)", errors.OutOfMemory),
        ("SELECT repeat('x', 2000000000)", errors.ProgramLimitExceeded),
    ],
)
def test_a_bad_statement_gets_its_error_and_the_session_goes_on(db, sql, error):
    with pytest.raises(error):
        db.execute(sql)
    assert one(db, "SELECT 1") == 1


@pytest.mark.parametrize("source", ["typed", "skewproof.nodes", "pg_catalog.pg_class"])
@pytest.mark.parametrize("length", [20, 45, 140, 290, 590, 100_000])
def test_no_depth_of_query_stops_the_gateway(db, source, length):
    for sql in [
        f"SELECT 1{' + 1' * length} FROM {source} LIMIT %s",
        f"SELECT {'(' * length}1{')' * length} FROM {source} LIMIT %s",
        f"SELECT 1{'::int' * length} FROM {source} LIMIT %s",
        f"SELECT 1 FROM {source}{' UNION ALL SELECT 1' * length} LIMIT %s",
    ]:
        try:
            db.execute(sql, [1])
        except (errors.StatementTooComplex, errors.SyntaxError):
            pass
    assert one(db, "SELECT 1") == 1


def test_no_message_stops_the_gateway(cluster, db):
    rng, address = random.Random(0), urlsplit(cluster.sql_urls[0])
    for _ in range(200):
        with socket.create_connection((address.hostname, address.port)) as raw:
            sent = struct.pack("!ii", 9, 3 << 16) + b"\0"
            for tag in rng.choices(b"PBDESCQ", k=30):
                body = bytes(rng.choices(b"\0\0\0\0\1SP\xff", k=rng.randrange(16)))
                sent += struct.pack("!Bi", tag, len(body) + 4) + body
            raw.sendall(sent + b"X\0\0\0\4")
            while raw.recv(65536):
                pass
    assert one(db, "SELECT 1") == 1


def test_a_read_only_transaction_holds_one_version(cluster, db):
    state = "SELECT current_version(), current_version_time(), n FROM tally"
    db.execute("BEGIN READ ONLY")
    before = db.execute(state).fetchone()
    producers = db.execute("SELECT * FROM skewproof.producers").fetchall()
    cluster.sql("INSERT INTO ticks VALUES (1)", gateway=1)
    assert db.execute(state).fetchone() == before
    assert one(db, "SELECT max(n) FROM tally") == before[2]
    assert db.execute("SELECT * FROM skewproof.producers").fetchall() == producers
    with pytest.raises(errors.ReadOnlySqlTransaction):
        db.execute("INSERT INTO ticks VALUES (1)")
    assert db.info.transaction_status == TransactionStatus.INERROR
    with pytest.raises(errors.InFailedSqlTransaction):
        db.execute("SELECT 1")
    assert db.execute("COMMIT").statusmessage == "ROLLBACK"
    after = db.execute(state).fetchone()
    assert after[0] > before[0] and after[1] >= before[1] and after[2] == before[2] + 1


def test_an_implicit_transaction_creates_writes_and_reads(cluster):
    with psycopg.connect(cluster.sql_urls[0]) as db:
        db.execute("CREATE STREAM notes (n INT)")
        db.execute("CREATE MATERIALIZED VIEW noted AS SELECT sum(n) FROM notes")
        assert db.info.transaction_status == TransactionStatus.INTRANS
        for n in range(1, 9):
            db.execute("INSERT INTO notes VALUES (%s)", [1])
            db.commit()
            assert one(db, "SELECT * FROM noted") == n
        db.execute("INSERT INTO notes VALUES (1000)")
        cluster.sql("INSERT INTO notes VALUES (100)", gateway=1)
        db.rollback()
        assert one(db, "SELECT * FROM noted") == 108


def test_a_statement_can_be_cancelled_or_timed_out(db):
    threading.Timer(1, db.cancel_safe).start()
    with pytest.raises(errors.QueryCanceled, match="user request"):
        db.execute(ENDLESS)
    db.execute("SET statement_timeout = '200ms'")
    assert one(db, "SHOW statement_timeout") == "200ms"
    with pytest.raises(errors.QueryCanceled, match="timeout"):
        db.execute(ENDLESS)


def test_a_cancel_key_cannot_be_worked_out_from_other_sessions(cluster):
    url = urlsplit(cluster.sql_urls[0])

    def key():
        with socket.create_connection((url.hostname, url.port)) as session, session.makefile("rb") as replies:
            greeting = struct.pack("!i", 3 << 16) + b"user\0skewproof\0\0"
            session.sendall(struct.pack("!i", len(greeting) + 4) + greeting)
            while True:
                tag, length = struct.unpack("!ci", replies.read(5))
                body = replies.read(length - 4)
                if tag == b"K":
                    return int.from_bytes(body)

    # A counter, a clock or a constant would keep some bit the same in all of them.
    keys = [key() for _ in range(64)]
    assert all({key >> bit & 1 for key in keys} == {0, 1} for bit in range(63))


def test_a_query_ends_with_its_connection_and_delays_no_other(cluster, db):
    def ticks():
        """The CPU time of each of the gateway's threads for ad hoc queries."""
        used = {}
        for task in Path(f"/proc/{cluster.node('gateway-0')['pid']}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                thread, name, *fields = (task / "stat").read_text().split()
                if name == "(ad-hoc-query)":
                    used[thread] = fields[11:13]
        return used

    def busy_threads():
        before = ticks()
        time.sleep(1)
        return sum(before.get(thread) != used for thread, used in ticks().items())

    endless = [cluster.connect() for _ in range(4)]
    for connection in endless:
        connection.pgconn.send_query(ENDLESS.encode())
    eventually(lambda: busy_threads() >= len(endless))
    assert one(db, "SELECT count(*) FROM typed a JOIN typed b USING (k)") == 3
    for connection in endless:
        connection.close()
    eventually(lambda: busy_threads() == 0)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM (SELECT * FROM {0} ORDER BY s OFFSET 1) x",
        "SELECT count(DISTINCT s) FROM {0}",
        "SELECT count(*) FROM {0} GROUP BY s",
        "SELECT length(string_agg(s, '')) FROM {0}",
        "SELECT count(*) FROM typed, {0} WHERE s = t",
        "SELECT 'x' IN (SELECT s FROM {0})",
        "SELECT ARRAY(SELECT s FROM {0}) IS NULL",
        "SELECT 'x' EXCEPT SELECT s FROM {0}",
        "SELECT s FROM {0}",
        "SELECT max(lag) FROM (SELECT lag(s) OVER () FROM {0}) x",
    ],
)
def test_whatever_holds_rows_stops_at_the_memory_limit(db, sql):
    with pytest.raises(errors.OutOfMemory):
        db.execute(sql.format(f"(SELECT g || '{'x' * 100_000}' AS s FROM generate_series(1, 1000000000000) g) wide"))
    assert one(db, "SELECT count(DISTINCT g) FROM generate_series(1, 100000) g") == 100_000


def test_long_values_count_in_a_plain_read_and_in_constants(db):
    with pytest.raises(errors.OutOfMemory):
        db.execute("SELECT " + ", ".join(["repeat('x', 16000000 + k)"] * 100) + " FROM typed")
    with pytest.raises(errors.StatementTooComplex):
        db.execute("SELECT " + ", ".join(["repeat('x', 16000000)"] * 100))


def test_copy_writes_text_and_csv(db):
    def copied(options):
        sql = f"COPY (SELECT k, t FROM typed ORDER BY k) TO STDOUT {options}"
        with db.cursor().copy(sql) as copy:
            return b"".join(copy).decode()

    assert copied("") == "1\tit's\\té\\\\\n2\t\n3\t\\N\n"
    assert copied("(FORMAT csv, HEADER)") == copied("CSV HEADER") == 'k,t\n1,it\'s\té\\\n2,""\n3,\n'


def test_a_client_that_never_reads_delays_nobody(cluster, db):
    db.execute("CREATE STREAM wide (n INT, t TEXT)")
    db.execute("CREATE MATERIALIZED VIEW pairs AS SELECT a.t FROM wide a JOIN wide b USING (n)")
    db.execute("CREATE MATERIALIZED VIEW widths AS SELECT count(*) FROM wide")
    stalled = cluster.connect()
    stalled.pgconn.send_query(b"COPY (SUBSCRIBE (SELECT * FROM pairs)) TO STDOUT")
    reader = Subscriber(cluster.connect(), "SELECT * FROM widths")
    for batch in range(1, 6):
        # Each batch makes 10 MB of changes, which is more than the sockets hold.
        db.execute("INSERT INTO wide VALUES " + ",".join([f"({batch}, '{'x' * 1000}')"] * 100))
        assert reader.rows_from(one(db, "SELECT current_version()")) == [(batch * 100,)]
    reader.close()
    stalled.close()


def test_explain_describes_a_view_and_a_query(db):
    for subject in ["tally", "SELECT count(*) FROM raw a JOIN ticks b ON a.k = b.n"]:
        plan = "\n".join(line for (line,) in db.execute(f"EXPLAIN {subject}"))
        assert all(word in plan for word in ["variables", "shares", "expected copies"]), plan


@pytest.mark.parametrize(
    "command, expected",
    [
        (r"\d", "typed"),
        (r"\dt", "raw"),
        (r"\dv", "tally"),
        (r"\dn", "skewproof"),
        (r"\d raw", "double precision"),
        (r"\d typed", "timestamp"),
        (r"\d skewproof.workers", "state_bytes"),
        (r"\d+", "tally"),
        (r"\d+ raw", "numeric(12,3)"),
        (r"\d+ tally", "FROM ticks"),
        (r"\dn+", "public"),
        (r"\l", "skewproof"),
        (r"\du", "skewproof"),
        (r"\df", "0 rows"),
        (r"\dx", "0 rows"),
        (r"\des", "0 rows"),
        (r"\dew", "0 rows"),
        (r"\dRs+", "0 rows"),
    ],
)
def test_psql_describes_the_catalog(cluster, command, expected):
    done = subprocess.run(["psql", cluster.sql_urls[0], "-Xc", command], capture_output=True, text=True)
    assert expected in done.stdout and not done.stderr, done


def test_jdbc_describes_the_catalog(cluster, tmp_path):
    copy = ["dependency:copy-dependencies", f"-DoutputDirectory={tmp_path}"]
    subprocess.run(["mvn", "-q", "-B", "-f", ROOT / "tests/clients/jdbc/pom.xml", *copy], check=True)
    url = "jdbc:" + cluster.sql_urls[0].replace("skewproof@", "")
    command = ["java", "-Duser.timezone=Asia/Tokyo", "-cp", f"{tmp_path}/*", ROOT / "tests/clients/jdbc/Metadata.java", url, "raw"]
    lines = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
    assert {"skewproof", "public", "raw TABLE", "tally VIEW", "d numeric 12", "k int4 10", "float8"} <= set(lines)
    assert "ilike" in lines[-1].split(",")


def test_sqlalchemy_reflects_streams_and_views(cluster):
    sqlalchemy = pytest.importorskip("sqlalchemy")
    engine = sqlalchemy.create_engine(cluster.sql_urls[0].replace("postgresql:", "postgresql+psycopg:"))
    inspector = sqlalchemy.inspect(engine)
    assert "raw" in inspector.get_table_names() and "typed" in inspector.get_view_names()
    typed = sqlalchemy.Table("typed", sqlalchemy.MetaData(), autoload_with=engine)
    assert str(typed.c.d.type) == "NUMERIC(12, 3)"
    with engine.connect() as connection:
        assert connection.execute(typed.select().order_by(typed.c.k)).all() == ROWS
    engine.dispose()


def test_grafana_finds_tables_and_columns(db):
    on_path = """quote_ident(table_schema) IN (
        SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
        FROM generate_series(
            array_lower(string_to_array(current_setting('search_path'),','),1),
            array_upper(string_to_array(current_setting('search_path'),','),1)) as i,
            string_to_array(current_setting('search_path'),',') s)"""
    assert one(db, "SELECT current_setting('server_version_num')::int/100 as version") == 1600
    assert not db.execute("SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'").fetchall()
    tables = db.execute(f"""
        SELECT CASE WHEN {on_path} THEN quote_ident(table_name)
            ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
        FROM information_schema.tables
        WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
        ORDER BY CASE WHEN {on_path} THEN 0 ELSE 1 END, 1""")
    assert {("typed",), ("skewproof.workers",)} <= set(tables)
    columns = db.execute(f"""
        SELECT quote_ident(column_name) AS "column", data_type AS "type"
        FROM information_schema.columns
        WHERE CASE WHEN array_length(parse_ident('tally'),1) = 2
            THEN quote_ident(table_schema) = (parse_ident('tally'))[1]
                AND quote_ident(table_name) = (parse_ident('tally'))[2]
            ELSE quote_ident(table_name) = 'tally' AND {on_path} END""")
    assert columns.fetchall() == [("n", "bigint")]
    assert one(db, "SELECT count(*) FROM typed WHERE at BETWEEN '2030-01-01T00:00:00Z' AND '2032-01-01T00:00:00.5Z'") == 2
