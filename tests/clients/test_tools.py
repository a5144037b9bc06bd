"""Grafana's statements, postgres_fdw and PgBouncer, set up as docs/using/tools.md says."""

import datetime
import json
import os
import random
import re
import socket
import subprocess
from urllib.parse import urlsplit

import psycopg
import pytest
from psycopg import errors

from support.harness import PATIENCE, ROOT, eventually, patiently
from support.postgres import Postgres

JOB_MINUTES, FOREIGN_SERVER = re.findall(r"```sql\n(.*?)```", (ROOT / "docs/using/tools.md").read_text(), re.S)[:2]
CORVANE = (ROOT / "crates/testing/feed/sql/corvane.sql").read_text()
DASHBOARD = json.loads((ROOT / "deploy/grafana/on-call.json").read_text())
NOW = datetime.datetime.now(datetime.UTC)
JOBS, MACHINES = range(2**62, 2**62 + 6), range(1, 60)


def corvane_records():
    """A reading's values are multiples of 1/64, so that PostgreSQL's sums are exact too."""
    draw, now = random.Random(1), int(NOW.timestamp() * 1e6)
    tasks = [(job, task, draw.choice(MACHINES)) for job in JOBS for task in range(50)]
    readings = [(now - draw.randrange(1_200_000_000), *draw.choice(tasks), draw.randrange(999) / 64, draw.randrange(999) / 64) for _ in range(2000)]
    return {
        "machine_events (ts, machine_id, event_type)": [(now, machine, 0) for machine in MACHINES],
        "job_events (ts, job_id, event_type)": [(now, job, 0) for job in JOBS],
        "task_events (ts, job_id, task_index, machine_id, event_type)": [(now, *task, 0) for task in tasks],
        "task_usage (ts, job_id, task_index, machine_id, cpu, memory)": readings,
    }


@pytest.fixture(scope="module")
def postgres(cluster):
    """A PostgreSQL with the same records and views as the cluster."""
    schema = CORVANE + JOB_MINUTES
    with Postgres() as server, server.connect() as theirs, cluster.connect() as ours:
        ours.execute(schema)
        theirs.execute(schema.replace("CREATE STREAM", "CREATE TABLE").replace("MATERIALIZED ", ""))
        for connection in ours, theirs:
            for target, records in corvane_records().items():
                connection.execute(f"INSERT INTO {target} VALUES {', '.join(map(str, records))}")
        yield server


def as_grafana_sends(statement):
    """Fills in the variables and the macros."""
    start, end = (f"'{time:%Y-%m-%dT%H:%M:%S}.123Z'" for time in [NOW - datetime.timedelta(minutes=10), NOW])
    for pattern, expansion in {
        r"\$jobs": ",".join(f"'{job}'" for job in JOBS[:3]),
        r"\$machine": "7",
        r"\$__timeFilter\((\w+)\)": rf"\1 BETWEEN {start} AND {end}",
        r"\$__timeFrom\(\)": start,
        r"\$__timeTo\(\)": end,
        r"\$__timeEpoch\((\w+)\)": r'extract(epoch from \1) as "time"',
        r"\$__timeGroupAlias\((\w+)\)": r'floor(extract(epoch from \1)/300)*300 AS "time"',
    }.items():
        statement = re.sub(pattern, expansion, statement)
    return statement


@pytest.fixture(scope="module")
def pgx(tmp_path_factory):
    program = tmp_path_factory.mktemp("pgx") / "query"
    subprocess.run(["go", "build", "-buildvcs=false", "-o", program], cwd=ROOT / "tests/clients/grafana", check=True)

    def run(address, statements):
        sent = json.dumps([as_grafana_sends(statement) for statement in statements])
        return json.loads(subprocess.run([program, address], input=sent, stdout=subprocess.PIPE, text=True, check=True).stdout)

    return run


BUILDER_AGGREGATES = ["AVG", "COUNT", "MAX", "MIN", "SUM", "STDDEV", "VARIANCE"]
WRITTEN_IN_GRAFANA = [
    *(
        f"SELECT $__timeGroupAlias(minute), round({name}(max_cpu)::numeric, 6) FROM job_minutes WHERE $__timeFilter(minute) GROUP BY 1 ORDER BY 1 LIMIT 50"
        for name in BUILDER_AGGREGATES
    ),
    "SELECT $__timeEpoch(minute), max_cpu FROM job_minutes WHERE minute >= $__timeFrom() AND minute < $__timeTo() ORDER BY 1, 2",
    "SELECT DISTINCT job_id AS __value, 'job ' || job_id AS __text FROM peaks ORDER BY 1",
    "SELECT width_bucket(max_cpu, 0, 16, 8) AS bucket, count(*) FROM peaks GROUP BY 1 ORDER BY 1",
    "SELECT percentile_disc(0.99) WITHIN GROUP (ORDER BY max_cpu) FROM peaks WHERE job_id IN ($jobs)",
    """SELECT g AS "time", count(minute) FROM generate_series(date_trunc('minute', $__timeFrom()::timestamptz), $__timeTo(), '1 minute') g
       LEFT JOIN job_minutes ON minute = g GROUP BY 1 ORDER BY 1""",
    "SELECT max_cpu - lag(max_cpu) OVER (PARTITION BY job_id ORDER BY minute) FROM job_minutes ORDER BY job_id, minute",
    "SELECT schema_name FROM information_schema.schemata WHERE schema_name = 'public'",
]


def test_grafanas_statements_get_postgresqls_answers(cluster, postgres, pgx):
    variables = [variable["query"] for variable in DASHBOARD["templating"]["list"] if variable["type"] == "query"]
    panels = [panel["targets"][0]["rawSql"] for panel in DASHBOARD["panels"]]
    (health,) = [statement for statement in panels if "skewproof." in statement]
    statements = [statement for statement in variables + panels + WRITTEN_IN_GRAFANA if statement != health]
    *ours, lag = pgx(cluster.sql_urls[0], [*statements, health])
    theirs = pgx(f"host={postgres.directory} user=postgres dbname=compared", statements)
    for statement, found, expected in zip(statements, ours, theirs, strict=True):
        assert expected and found == expected, statement
    assert len(lag) == 1


@pytest.mark.parametrize("binary", [False, True])
def test_a_cursor_gives_one_version_in_pieces(cluster, binary):
    cluster.sql("DROP TABLE IF EXISTS counted; CREATE TABLE counted (n INT PRIMARY KEY); INSERT INTO counted SELECT generate_series(1, 250)")
    with cluster.connect() as db, db.transaction(), db.cursor("pieces", binary=binary) as cursor:
        cursor.execute("SELECT n FROM counted WHERE n > %s ORDER BY n", [5])
        assert cursor.fetchmany(2) == [(6,), (7,)]
        cluster.sql("DELETE FROM counted")
        assert list(cursor) == [(n,) for n in range(8, 251)]


@pytest.mark.parametrize(
    "statements, error",
    [
        ("DECLARE c CURSOR FOR SELECT 1", errors.NoActiveSqlTransaction),
        ("BEGIN; DECLARE c CURSOR FOR SELECT 1; DECLARE c CURSOR FOR SELECT 2", errors.DuplicateCursor),
        ("BEGIN; DECLARE c CURSOR FOR SELECT 1; CLOSE c; FETCH 1 FROM c", errors.InvalidCursorName),
        ("BEGIN; DECLARE c CURSOR FOR SELECT 1; ABORT; BEGIN; FETCH 1 FROM c", errors.InvalidCursorName),
        ("BEGIN; DECLARE c CURSOR FOR SELECT 1; FETCH BACKWARD 1 FROM c", errors.FeatureNotSupported),
        ("BEGIN; DECLARE c SCROLL CURSOR FOR SELECT 1", errors.FeatureNotSupported),
    ],
)
def test_a_misused_cursor_gets_its_error(cluster, statements, error):
    with pytest.raises(error):
        cluster.sql(statements)


def test_postgres_fdw_imports_and_reads_views(cluster, postgres):
    gateway = urlsplit(cluster.sql_urls[0])
    with postgres.connect() as db:
        db.execute(FOREIGN_SERVER.replace("gateway.example.com", gateway.hostname).replace("6875", str(gateway.port)))
        for query in [
            "SELECT * FROM {}.peaks ORDER BY machine_id, job_id",
            "SELECT job_id, max(max_cpu), count(*) FROM {}.peaks WHERE machine_id < 30 GROUP BY 1 ORDER BY 1",
            "SELECT * FROM {0}.peaks JOIN {0}.job_minutes USING (job_id, max_cpu) ORDER BY 1, 2, 3, minute",
            "SELECT machine_id, (SELECT count(*) FROM {}.peaks p WHERE p.machine_id = m.machine_id) FROM machine_events m ORDER BY 1",
        ]:
            expected = db.execute(query.format("public")).fetchall()
            assert expected and db.execute(query.format("live")).fetchall() == expected, query
        with db.transaction(force_rollback=True):
            db.execute("SELECT count(*) FROM live.peaks")
        assert db.execute("SELECT count(*) > 100 FROM live.peaks").fetchall() == [(True,)]


def test_postgres_fdw_knows_that_texts_are_compared_by_their_bytes(cluster, postgres):
    """See journal/bug-foreign-collation.md."""
    gateway = urlsplit(cluster.sql_urls[0])
    names = "SELECT name, name::char(12) FROM (SELECT (ARRAY['alice', 'Bob'])[1 + n % 2] || n AS name FROM generate_series(1, 2000) n) AS names"
    cluster.sql("CREATE TABLE owners (name TEXT PRIMARY KEY, padded CHAR(12))")
    patiently(lambda: cluster.sql(f"INSERT INTO owners {names}"))
    with postgres.connect() as db:
        db.execute("CREATE DATABASE english TEMPLATE template0 ENCODING 'UTF8' LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")
    with postgres.connect("english") as db:
        db.execute(FOREIGN_SERVER.replace("gateway.example.com", gateway.hostname).replace("6875", str(gateway.port)))
        db.execute(f"CREATE TABLE mine (name, padded) AS {names}; CREATE TABLE copied AS SELECT * FROM live.owners")
        db.execute("SET enable_hashjoin = off; SET enable_nestloop = off")
        for query in [
            "SELECT count(*) FROM {} WHERE name < 'b'",
            "SELECT min(name), min(padded) FROM {}",
            "SELECT name FROM {} ORDER BY padded LIMIT 3",
            "SELECT count(*) FROM (SELECT name FROM {} JOIN mine USING (name) ORDER BY name LIMIT 1500) AS first WHERE name LIKE 'a%'",
            "SELECT count(*) FROM {} WHERE name COLLATE \"default\" < 'b'",
        ]:
            assert db.execute(query.format("live.owners")).fetchall() == db.execute(query.format("copied")).fetchall(), query


@pytest.fixture(params=["session", "transaction"])
def pooled(request, cluster, postgres):
    """A function that connects through a PgBouncer with one connection to the gateway."""
    gateway, folder = urlsplit(cluster.sql_urls[0]), postgres.directory
    (folder / "pgbouncer.ini").write_text(f"""[databases]
skewproof = host={gateway.hostname} port={gateway.port} user=skewproof
[pgbouncer]
unix_socket_dir = {folder}
listen_port = 6432
auth_type = any
default_pool_size = 1
pool_mode = {request.param}
""")
    environment = {"PATH": os.environ["PATH"] + ":/usr/sbin"}
    process = subprocess.Popen(["pgbouncer", folder / "pgbouncer.ini"], env=environment, **postgres.as_owner)

    def is_listening():
        assert process.poll() is None
        with socket.socket(socket.AF_UNIX) as probe:
            return probe.connect_ex(str(folder / ".s.PGSQL.6432")) == 0

    try:
        eventually(is_listening)
        yield lambda name: psycopg.connect(host=str(folder), port=6432, dbname="skewproof", application_name=name, autocommit=True)
    finally:
        process.terminate()
        process.wait(PATIENCE)


def test_pgbouncer_lends_one_session_to_clients_in_turn(pooled):
    sessions = set()
    for name in ["first", "second"]:
        with pooled(name) as db, db.transaction():
            assert db.execute("SELECT count(DISTINCT job_id) FROM peaks WHERE max_cpu > %s", [0]).fetchall() == [(len(JOBS),)]
            [(session, listed)] = db.execute("SELECT pid, application_name FROM pg_stat_activity WHERE pid = pg_backend_pid()")
            assert listed == name
            sessions.add(session)
    assert len(sessions) == 1
