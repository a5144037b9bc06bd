"""Real ADBC, connectorx, Sequelize, Django and asyncpg get from the cluster what they get from PostgreSQL."""

import asyncio
import io
import json
import shutil
import subprocess
from datetime import UTC, datetime
from pathlib import Path

import adbc_driver_postgresql.dbapi as adbc
import asyncpg
import connectorx
import django
import psycopg
import pyarrow as pa
import pytest
from django.conf import settings
from django.core.management import call_command
from django.db import connections, models, transaction
from django.db.models.functions import TruncDay
from psycopg.conninfo import conninfo_to_dict

from support.harness import PATIENCE, reserve_port
from support.postgres import Postgres

VALUES = """
CREATE TABLE every_type (
    k INT PRIMARY KEY, small SMALLINT, big BIGINT, single REAL, wide DOUBLE PRECISION, exact NUMERIC(12, 3),
    word TEXT, yes BOOLEAN, day DATE, at TIMESTAMP, zoned TIMESTAMPTZ, id UUID, doc JSONB
);
INSERT INTO every_type SELECT n, -n, n * 9007199254740, n / 4.0, n / 8.0, n / 8.0, 'é' || n, n % 2 = 0, DATE '1999-12-30' + n,
    '2027-01-02 03:04:05.678901', '2027-01-02 03:04:05+02', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"a": [1]}'
FROM generate_series(1, 1000) n;
INSERT INTO every_type (k) VALUES (0)
"""
QUERIES = [
    "SELECT * FROM every_type ORDER BY k",
    "SELECT * FROM every_type WHERE k < 0",
    "SELECT k, ARRAY[big, k] AS numbers, ARRAY[word] AS words FROM every_type WHERE k > 990 ORDER BY k",
]


@pytest.fixture(scope="module")
def urls(cluster):
    """The cluster's, and that of a PostgreSQL with the same rows."""
    with Postgres(port=reserve_port()) as server, server.connect() as theirs:
        theirs.execute(VALUES)
        cluster.sql(VALUES)
        at = theirs.info
        yield cluster.sql_urls[0], f"postgresql://{at.user}@127.0.0.1:{at.port}/{at.dbname}"


def alike(urls, use):
    ours, theirs = map(use, urls)
    assert ours == theirs, f"{ours}\n{theirs}"
    return ours


@pytest.mark.parametrize("query", [*QUERIES, "SELECT INTERVAL '1 month 2 days 3 s' AS span"])
def test_adbc_reads_typed_columns(urls, query):
    def read(url):
        with adbc.connect(url) as connection, connection.cursor() as cursor:
            cursor.execute(query)
            return cursor.fetch_arrow_table()

    assert pa.binary() not in alike(urls, read).schema.types


def test_adbc_binds_ingests_and_describes(urls):
    rows = pa.table({"n": range(5000), "word": ["a", None] * 2500, "at": [datetime(2027, 1, 2, tzinfo=UTC)] * 5000})

    def use(url):
        with adbc.connect(url) as connection, connection.cursor() as cursor:
            assert cursor.adbc_ingest("ingested", rows) == 5000
            connection.commit()
            cursor.execute("SELECT * FROM ingested WHERE n >= $1 ORDER BY n", (10,))
            return cursor.fetch_arrow_table(), connection.adbc_get_table_schema("ingested")

    assert alike(urls, use)[0] == rows[10:]


@pytest.mark.parametrize("query", QUERIES)
def test_connectorx_reads(urls, query):
    assert "k" in alike(urls, lambda url: connectorx.read_sql(url, query, return_type="arrow")).column_names


def test_connectorx_reads_in_partitions(urls):
    def read(url):
        frame = connectorx.read_sql(url, "SELECT k, wide, word FROM every_type", partition_on="k", partition_num=3)
        return frame.sort_values("k").to_csv(index=False)

    assert len(alike(urls, read).splitlines()) == 1002


def test_sequelize_defines_writes_and_reads(urls, tmp_path):
    shutil.copytree(Path(__file__).parent / "sequelize", tmp_path, dirs_exist_ok=True)
    subprocess.run(["npm", "install", "--silent", "--no-audit", "--ignore-scripts"], cwd=tmp_path, check=True)

    def use(url):
        return json.loads(subprocess.check_output(["node", "session.js", url], cwd=tmp_path, timeout=PATIENCE))

    assert alike(urls, use)["loads"] == [{"owner": "mail", "load": 5}, {"owner": "o'neil", "load": 1.5}]


def test_django_inspects_writes_and_iterates(urls):
    def database(url):
        given = conninfo_to_dict(url)
        place = {name.upper(): given[name] for name in ("user", "host", "port")}
        return {"ENGINE": "django.db.backends.postgresql", "NAME": given["dbname"], **place}

    settings.configure(DATABASES={"default": {}, **{url: database(url) for url in urls}}, TIME_ZONE="Europe/Berlin")
    django.setup()

    class Page(models.Model):
        id = models.IntegerField(primary_key=True)
        team = models.CharField(max_length=20, db_index=True)
        at = models.DateTimeField()

        class Meta:
            app_label = "oncall"

    def use(url):
        with connections[url].schema_editor() as editor:
            editor.create_model(Page)
        pages, at = Page.objects.using(url), datetime(2027, 1, 1, 23, 30, tzinfo=UTC)
        pages.bulk_create(Page(id=n, team=f"team {n % 3}", at=at) for n in range(250))
        pages.get_or_create(id=250, defaults={"team": "new", "at": at})
        with pytest.raises(KeyboardInterrupt), transaction.atomic(using=url):
            pages.all().delete()
            raise KeyboardInterrupt
        moved = pages.filter(team__iendswith="M 2").update(team="moved")
        inspected = io.StringIO()
        call_command("inspectdb", "every_type", database=url, stdout=inspected)
        by_day = pages.values("team", day=TruncDay("at")).annotate(pages=models.Count("id")).order_by("team")
        ids = [page.id for page in pages.order_by("id").iterator(chunk_size=100)]
        # Our texts name their collation, so that postgres_fdw does not take it for its own default.
        return ids, moved, list(by_day), inspected.getvalue().replace("db_collation='C', ", "")

    try:
        assert alike(urls, use)[0] == list(range(251))
    finally:
        connections.close_all()


def test_asyncpg_moves_a_cursor_forward(urls):
    async def use(url):
        connection = await asyncpg.connect(url)
        async with connection.transaction():
            cursor = await connection.cursor("SELECT k FROM every_type ORDER BY k")
            got = [await cursor.forward(10), (await cursor.fetchrow())["k"], await cursor.forward(5000)]
        await connection.close()
        return got

    assert alike(urls, lambda url: asyncio.run(use(url))) == [10, 10, 990]


def test_a_large_portal_can_be_moved_and_fetched_from(cluster):
    cluster.sql("CREATE TABLE many (k INT PRIMARY KEY); INSERT INTO many SELECT generate_series(1, 300000)")

    async def use():
        connection = await asyncpg.connect(cluster.sql_urls[0])
        async with connection.transaction():
            cursor = await connection.cursor("SELECT k FROM many")
            assert await cursor.forward(1000) == 1000
            fetched = await connection.fetch(f"FETCH 500 FROM {cursor._portal_name}")
            assert len(fetched) == 500
            assert len({row["k"] for row in [*fetched, *await cursor.fetch(10**6)]}) == 299_000
        await connection.close()

    asyncio.run(use())


SPANS = "unnest(ARRAY['0', '1 year 2 mons -3 days 04:05:06.7', '-0.000001 s', '-14 mons', '100 hours', 'P1DT2M']::interval[])"
SCRIPTS = {
    "held cursors": """
        DECLARE alone CURSOR WITH HOLD FOR SELECT k FROM every_type ORDER BY k
        BEGIN; DECLARE kept CURSOR WITH HOLD FOR SELECT 1; DECLARE plain CURSOR FOR SELECT 2
        SELECT name, is_holdable FROM pg_cursors ORDER BY 1
        COMMIT
        BEGIN; DECLARE undone CURSOR WITH HOLD FOR SELECT 3; MOVE 2 IN alone; ROLLBACK
        DECLARE failed CURSOR WITH HOLD FOR SELECT 4; SELECT 1 / 0
        BEGIN; DECLARE aborted CURSOR WITH HOLD FOR SELECT 5; SELECT 1 / 0
        COMMIT
        SELECT name FROM pg_cursors ORDER BY 1
        FETCH alone
        FETCH FORWARD 2 FROM alone
        MOVE FORWARD ALL alone
        FETCH undone
        CLOSE ALL
        FETCH kept""",
    "cursors and savepoints": """
        DECLARE held CURSOR WITH HOLD FOR SELECT 1
        BEGIN; DECLARE early CURSOR FOR SELECT 2; SAVEPOINT a
        DECLARE late CURSOR WITH HOLD FOR SELECT 3; DECLARE plain CURSOR FOR SELECT 4
        ROLLBACK TO a
        SELECT name FROM pg_cursors ORDER BY 1
        DECLARE late CURSOR FOR SELECT 5; SELECT 1 / 0
        ROLLBACK TO a
        SELECT name FROM pg_cursors ORDER BY 1
        FETCH early
        COMMIT
        FETCH late
        FETCH held
        CLOSE ALL""",
    "returning": """
        CREATE TABLE returned (k INT PRIMARY KEY, v NUMERIC(5, 1), c CHAR(3), r REAL, at TIMESTAMPTZ)
        INSERT INTO returned VALUES (1, 1.25, 'a', 0.1, '2027-01-01 00:00+01'), (2, NULL, NULL, NULL, NULL) RETURNING *
        INSERT INTO returned (k) SELECT 3 RETURNING returned.k AS key, v
        UPDATE returned r SET k = 4, v = v * 2 WHERE k = 1 RETURNING r.k, v
        UPDATE returned SET v = 0 WHERE k = 99 RETURNING k
        DELETE FROM returned WHERE k = 4 RETURNING *
        DELETE FROM returned RETURNING missing
        SELECT k FROM returned ORDER BY k""",
    "intervals": f"""
        SET intervalstyle = iso_8601
        SELECT s, s::text, 'in ' || s, ARRAY[s], ARRAY[s]::text, concat(s, 1) FROM {SPANS} s
        SHOW intervalstyle
        SET intervalstyle = DEFAULT
        SELECT s, s::text, 'in ' || s, ARRAY[s], ARRAY[s]::text, concat(s, 1) FROM {SPANS} s""",
    "indexes": """
        CREATE INDEX by_word ON every_type (word DESC, (k + 1)) WHERE yes
        CREATE INDEX ON every_type (missing)
        CREATE INDEX ON missing (k)""",
    "types": """
        SELECT oid, typinput, typoutput::oid, typreceive::text, typsend FROM pg_type WHERE oid IN (16, 23, 1007, 1043, 3802) ORDER BY 1
        SELECT typinput = 'array_in'::regproc FROM pg_type WHERE typreceive != 0 AND oid IN (25, 1009) ORDER BY oid""",
}


@pytest.mark.parametrize("script", SCRIPTS)
def test_what_drivers_send_unasked_acts_as_in_postgresql(urls, script):
    def answers(url):
        with psycopg.connect(url, options="-c TimeZone=UTC") as connection:
            for line in SCRIPTS[script].strip().splitlines():
                got = connection.pgconn.exec_(line.encode())
                rows = [[got.get_value(row, at) for at in range(got.nfields)] for row in range(got.ntuples)]
                yield line, got.error_field(ord("C")), got.command_status, rows

    assert not all(code for _, code, _, _ in alike(urls, lambda url: list(answers(url))))
