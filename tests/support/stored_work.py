"""A workload that stores some of everything, and DuckDB's answers for it.

The fixtures in tests/upgrades hold it as a release stored it. So the definitions and the records of a
round must stay as they are. To cover more, add them under new names, for the next release's fixtures.
"""

import random
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Any

import duckdb
import psycopg
import pyarrow as pa

from support.harness import Cluster, eventually, ndjson, patiently

Record = dict[str, Any]

STREAMS = [
    "CREATE STREAM readings (job INT, machine TEXT, load BIGINT, cpu DOUBLE PRECISION, cost DECIMAL(30, 2), taken TIMESTAMP)"
    " WITH (retention = '1 second')",
    "CREATE STREAM notes (job INT, note TEXT)",
    "CREATE STREAM pings (taken TIMESTAMP)",
    "CREATE TABLE jobs (job INT PRIMARY KEY, owner TEXT, revision BIGINT)"
    " WITH (version_column = 'revision', remember_deletions = '36500 days')",
    "CREATE TABLE racks (machine TEXT PRIMARY KEY, rack INT, watts DOUBLE PRECISION)",
]
CENTURY = "INTERVAL '36500 days'"
VIEWS = {
    "loads": "SELECT job, machine, max(load) AS most, sum(load) AS total, count(*) AS n FROM readings GROUP BY job, machine",
    "sums": "SELECT job, sum(cpu) AS cpu, avg(cpu) AS mean, sum(cost) AS cost, max(cost) AS dearest, count(cpu) AS known,"
    " min(machine) AS first_machine, max(taken) AS latest, count(*)::numeric AS n FROM readings GROUP BY job",
    "spread": "SELECT machine, var_pop(job) AS variance, count(*) FILTER (WHERE load > 0) AS up FROM readings GROUP BY machine",
    "total": "SELECT count(*) AS n, min(cpu) AS least FROM readings",
    "listed": "SELECT job, cpu, cost FROM readings WHERE job > 30",
    "owners": "SELECT owner, min(load) AS least, count(DISTINCT machine) AS machines"
    " FROM readings JOIN jobs USING (job) GROUP BY owner",
    "three_ways": "SELECT note, rack, count(*) AS n, max(cpu) AS peak, sum(load * rack) AS weighted"
    " FROM readings JOIN notes USING (job) JOIN racks USING (machine) GROUP BY note, rack",
    "unracked": "SELECT r.machine, k.rack, count(*) AS n FROM readings r LEFT JOIN racks k ON k.machine = r.machine GROUP BY 1, 2",
    "either": "SELECT j.job, n.note, count(*) AS n FROM jobs j FULL JOIN notes n ON n.job = j.job GROUP BY 1, 2",
    "orphans": "SELECT l.job, max(most) AS most FROM loads l LEFT JOIN jobs j ON j.job = l.job WHERE j.job IS NULL GROUP BY l.job",
    "unowned": "SELECT machine, count(*) AS n FROM readings r WHERE NOT EXISTS (SELECT 1 FROM jobs j WHERE j.job = r.job) GROUP BY 1",
    "peaks": "SELECT job, load FROM readings r WHERE load = (SELECT max(load) FROM readings o WHERE o.job = r.job)",
    "leaders": "SELECT job, machine, total FROM loads ORDER BY total DESC, job, machine LIMIT 5",
    "best_two": "SELECT machine, load FROM (SELECT machine, load, row_number() OVER (PARTITION BY machine ORDER BY load DESC)"
    " AS place FROM readings) ranked WHERE place <= 2",
    "lightest": "SELECT DISTINCT ON (machine) machine, load, cost, taken FROM readings ORDER BY machine, load",
    "mentions": "SELECT job, count(*) AS n FROM (SELECT job FROM readings UNION ALL SELECT job FROM notes) u GROUP BY job",
    "in_steps": "SELECT job, count(*) AS n, max(load) AS most FROM readings"
    f" WHERE taken >= date_trunc('day', now()) - {CENTURY} GROUP BY job",
    "in_range": f"SELECT machine, sum(load) AS total FROM readings WHERE taken > now() - {CENTURY} GROUP BY machine",
    **{f"noted_{n}": f"SELECT job, count(*) AS n FROM notes WHERE note = 'n{n}' GROUP BY job" for n in range(9)},
}
SUSPENDED = "SELECT note, sum(job) AS total FROM notes GROUP BY note"
# For each other view, its statements and its query for DuckDB.
SPECIAL = {
    "plain": (["CREATE VIEW plain AS SELECT job, n FROM loads WHERE n > 1"], "SELECT job, n FROM loads WHERE n > 1"),
    "skipping": (
        ["CREATE MATERIALIZED VIEW skipping WITH (on_error = 'skip') AS SELECT count(*) AS n FROM readings WHERE 99 / job > 0"],
        "SELECT count(*) FROM readings WHERE job <> 0",
    ),
    "replaced": (
        [
            "CREATE MATERIALIZED VIEW replaced AS SELECT count(*) AS n FROM readings",
            "CREATE OR REPLACE MATERIALIZED VIEW replaced WITH (priority = 'critical', replicas = 2)"
            " AS SELECT count(*) AS n FROM readings WHERE job = 0",
        ],
        "SELECT count(*) FROM readings WHERE job = 0",
    ),
}
PING_RANGE = timedelta(minutes=10)


def records(number: int) -> dict[str, list[Record]]:
    """One round's records. Revisions come in any order, so that late puts meet remembered deletions."""
    draw = random.Random(number)

    def reading() -> Record:
        return {
            "job": draw.choice([0, draw.randrange(40)]),
            "machine": f"m{draw.randrange(12)}",
            "load": draw.randrange(-(10**12), 10**12),
            "cpu": draw.choice([None, *range(-9, 9)]) and draw.randrange(-400, 400) / 4,
            "cost": f"{draw.choice([7, 10**25]) + draw.randrange(99)}.25",
            "taken": f"{draw.choice([1850, 2025])}-01-0{draw.randrange(1, 9)} 12:00:00",
        }

    def put(**fields: object) -> Record:
        return {**fields, "_deleted": draw.random() < 0.3}

    return {
        "readings": [reading() for _ in range(60)],
        "notes": [{"job": draw.randrange(50), "note": f"n{n % 9}"} for n in range(18)],
        "jobs": [put(job=draw.randrange(40), owner=f"o{draw.randrange(5)}", revision=draw.randrange(10**12)) for _ in range(30)],
        "racks": [put(machine=f"m{draw.randrange(12)}", rack=draw.randrange(4), watts=draw.random()) for _ in range(8)],
    }


def define(cluster: Cluster) -> None:
    statements = [
        *STREAMS,
        *(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in VIEWS.items()),
        *(statement for statements, _ in SPECIAL.values() for statement in statements),
        "CREATE MATERIALIZED VIEW dropped AS SELECT DISTINCT note FROM notes",
        "DROP MATERIALIZED VIEW dropped",
        f"CREATE MATERIALIZED VIEW suspended WITH (memory_limit = '1 GB') AS {SUSPENDED}",
        "CREATE MATERIALIZED VIEW median AS SELECT approx_percentile(job, 0.5) AS job FROM readings WHERE job > 0",
        f"CREATE MATERIALIZED VIEW fresh AS SELECT count(*) AS n FROM pings WHERE taken > now() - INTERVAL '{PING_RANGE}'",
    ]
    for statement in statements:
        cluster.sql(statement)


def send(cluster: Cluster, rounds: range) -> None:
    """Each round has its own numbers, so to send it again is to retry it."""
    for number in rounds:
        for stream, batch in records(number).items():
            cluster.produce(stream, "p", number * len(batch), ndjson(batch))


def ping(cluster: Cluster) -> list[str]:
    """Saves records that leave `fresh` one after another, over the next thirty years. Returns their times."""
    now = datetime.now(UTC).replace(tzinfo=None)
    times = [str(now - PING_RANGE + timedelta(seconds=2**n)) for n in range(31)]
    cluster.produce("pings", "p", 0, ndjson({"taken": time} for time in times))
    return times


def suspend(cluster: Cluster) -> None:
    cluster.sql("ALTER MATERIALIZED VIEW suspended SET (memory_limit = '1 B')")
    cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'suspended'", [("suspended",)])


def resume(cluster: Cluster) -> None:
    cluster.sql("ALTER MATERIALIZED VIEW suspended SET (memory_limit = 'none')")
    cluster.sql("ALTER MATERIALIZED VIEW suspended RESUME")


def is_trimmed(cluster: Cluster) -> bool:
    try:
        cluster.sql("CREATE MATERIALIZED VIEW probe AS SELECT sum(load % 7) FROM readings")
    except psycopg.errors.ObjectNotInPrerequisiteState:
        return True
    cluster.sql("DROP MATERIALIZED VIEW probe FORCE")
    return False


def version(cluster: Cluster) -> int:
    return cluster.sql("SELECT current_version()")[0][0]


def reference(rounds: int) -> duckdb.DuckDBPyConnection:
    database = duckdb.connect(config={"threads": 1})
    for stream in records(0):
        rows = [record for number in range(rounds) for record in records(number)[stream]]
        database.register(f"sent_{stream}", pa.Table.from_pylist([{**row, "place": n} for n, row in enumerate(rows)]))
    last = "QUALIFY row_number() OVER (PARTITION BY {} ORDER BY {} DESC) = 1 AND NOT _deleted"
    queries = {
        "readings": "SELECT job, machine, load, cpu, cost::DECIMAL(30, 2) AS cost, taken::TIMESTAMP AS taken FROM sent_readings",
        "notes": "SELECT job, note FROM sent_notes",
        "jobs": f"SELECT job, owner, revision FROM sent_jobs {last.format('job', 'revision')}",
        "racks": f"SELECT machine, rack, watts FROM sent_racks {last.format('machine', 'place')}",
        **{name: query.replace("now()", "TIMESTAMP '2026-01-01'") for name, query in VIEWS.items()},
        **{name: query for name, (_, query) in SPECIAL.items()},
        "suspended": SUSPENDED,
        "median": "SELECT quantile_disc(job, 0.5) FROM readings WHERE job > 0",
    }
    for name, query in queries.items():
        database.execute(f"CREATE VIEW {name} AS {query}")
    return database


def _comparable(name: str, rows: list[tuple[Any, ...]]) -> list[list[str]]:
    """Exact, except for the one view of which DuckDB's answer is not."""

    def text(value: object) -> str:
        if isinstance(value, int | float | Decimal):
            return f"{float(value):.9g}" if name == "spread" else str(Decimal(value).as_integer_ratio())
        return str(value)

    return sorted([text(value) for value in row] for row in rows)


def check(cluster: Cluster, rounds: int, more: dict[str, str] | None = None) -> None:
    """Waits until this many rounds are visible. Every view must then be exact, and so must those in `more`."""
    for stream, batch in records(0).items():
        progress = f"SELECT next_sequence FROM skewproof.producers WHERE stream = '{stream}' AND producer = 'p'"
        cluster.await_rows(progress, [(rounds * len(batch),)])
    truth = reference(rounds)
    queries = {name: f"SELECT * FROM {name}" for name in ["jobs", "racks", "median", *VIEWS, *SPECIAL]} | (more or {})
    for name, query in queries.items():
        expected = truth.execute(query).fetchall()
        found = patiently(lambda: cluster.sql(f"SELECT * FROM {name}"))
        assert expected and _comparable(name, found) == _comparable(name, expected), f"{name}: {found} is not {expected}"
    failed = truth.execute("SELECT count(*) FROM readings WHERE job = 0").fetchall()
    cluster.await_rows("SELECT count FROM skewproof.errors WHERE view = 'skipping'", failed)


def check_pings(cluster: Cluster, times: list[str]) -> None:
    [(count, now)] = patiently(lambda: cluster.sql("SELECT n, current_version_time()::timestamp FROM fresh"))
    assert count == sum(datetime.fromisoformat(time) > now - PING_RANGE for time in times)


def await_sharing(cluster: Cluster) -> None:
    cluster.await_rows("SELECT count(shared_view) FROM skewproof.views WHERE view LIKE 'noted%'", [(9,)])


def await_checkpoint(cluster: Cluster, after: int) -> None:
    """Waits until every view that is not suspended has been saved at a later version."""
    oldest = "SELECT min(coalesce(version, 0)) FROM skewproof.checkpoints WHERE view IS DISTINCT FROM 'suspended'"
    eventually(lambda: cluster.sql(oldest)[0][0] > after)
