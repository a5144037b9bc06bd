"""Views and tables that are changed after their input has been trimmed, and so must keep the rows that they have."""

import contextlib
import itertools
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from support.harness import Cluster, eventually, ndjson, patiently
from support.suspension import resume, suspend, trim_the_log

FLAGS = ["--checkpoint-interval-ms", 200, "--input-partitions", 2]
COLUMNS = "(k INT, j TEXT, x BIGINT, ts TIMESTAMPTZ)"
RECORDS = "SELECT nullif(n % 7, 0), 'j' || n % 3, nullif(n % 11, 0), now() FROM generate_series({}, {}) AS numbers (n)"
JOIN = "FROM {s} a JOIN {s} b ON a.k = b.k GROUP BY a.k, b.j"
SILENT = "SELECT * FROM (SELECT k, max(x) FROM {s} GROUP BY k) l WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.k = l.k AND t.k > %d)"
EDITS = [
    (f"SELECT a.k, b.j, count(*), max(a.x) {JOIN}", f"SELECT b.j, max(a.x), count(*)::numeric, a.k {JOIN}"),
    ("SELECT k, j, min(x), sum(x), max(x) FROM {s} GROUP BY k, j", "SELECT j, max(x), count(x), avg(x) FROM {s} GROUP BY j"),
    (
        "SELECT k, j, sum(x) FROM {s} GROUP BY k, j",
        "SELECT k, sum(x) FROM {s} WHERE j = 'j1' AND k > 2 GROUP BY k HAVING count(*) > 1",
    ),
    (
        "SELECT k, count(*) FROM {s} GROUP BY k",
        "SELECT a.k, count(*) FROM {s} a JOIN {s} b USING (k) JOIN t USING (k) GROUP BY a.k",
    ),
    ("SELECT k, sum(x) FROM {s} GROUP BY k", "SELECT k, sum(x) FROM {s} GROUP BY k ORDER BY 2 DESC, 1 LIMIT 3"),
    ("SELECT k, sum(x) FROM {s} GROUP BY k ORDER BY 2 DESC, 1 LIMIT 3", "SELECT sum(x) FROM {s}"),
    ("SELECT k, sum(x * 2), min(j) FROM {s} GROUP BY k", "SELECT k, avg(x * 2) FROM {s} GROUP BY k"),
    (
        "SELECT k, count(*) FROM {s} WHERE ts > now() - INTERVAL '2 hours' GROUP BY k",
        "SELECT count(*) FROM {s} WHERE ts > now() - INTERVAL '1 hour'",
    ),
    (SILENT % 1, SILENT % 2),
]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, *FLAGS, "--gateways", 2, workers=3) as running:
        yield running


def await_trimming(cluster: Cluster, stream: str = "s") -> None:
    def is_trimmed() -> bool:
        try:
            cluster.sql(f"CREATE MATERIALIZED VIEW probe AS SELECT count(*) FROM {stream}")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return True
        cluster.sql("DROP MATERIALIZED VIEW probe FORCE")
        return False

    eventually(is_trimmed)


def test_edited_views_equal_those_that_are_built_from_the_whole_input(cluster: Cluster) -> None:
    def insert(first: int, last: int) -> None:
        for stream in "s", "whole":
            patiently(lambda stream=stream: cluster.sql(f"INSERT INTO {stream} {RECORDS.format(first, last)}"))

    def check() -> None:
        for n in range(len(EDITS)):
            edited, fresh = (
                patiently(lambda name=f"{name}{n}": cluster.sql(f"SELECT * FROM {name}")) for name in ("edited", "fresh")
            )
            assert edited and sorted(map(repr, edited)) == sorted(map(repr, fresh)), EDITS[n]

    cluster.sql(f"CREATE STREAM s {COLUMNS}; CREATE STREAM whole {COLUMNS}")
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)")
    for n, (before, after) in enumerate(EDITS):
        cluster.sql(f"CREATE MATERIALIZED VIEW edited{n} AS {before.format(s='s')}")
        cluster.sql(f"CREATE MATERIALIZED VIEW fresh{n} AS {after.format(s='whole')}")
    insert(1, 500)
    cluster.sql("ALTER STREAM s SET (retention = '1 second')")
    await_trimming(cluster)
    for n, (_, after) in enumerate(EDITS):
        insert(600 + n, 600 + n)
        cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW edited{n} AS {after.format(s='s')}")
    for lacking in "SELECT j, min(k) FROM s GROUP BY j", "SELECT j, max(x) FROM s WHERE k = 1 GROUP BY j", "SELECT x FROM s":
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="history = 'retained'"):
            cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW edited1 AS {lacking}")
    check()
    cluster.crash()
    cluster.start()
    insert(700, 800)
    check()


def test_a_view_that_kept_only_its_first_rows_cannot_hand_on_others(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW v AS SELECT k FROM s ORDER BY k LIMIT 2")
    cluster.sql("INSERT INTO s SELECT generate_series(1, 50)")
    cluster.sql("ALTER STREAM s SET (retention = '1 second')")
    await_trimming(cluster)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k FROM s ORDER BY k LIMIT 20")
    cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k AS least FROM s ORDER BY k LIMIT 2")
    assert cluster.sql("SELECT * FROM v ORDER BY 1") == [(1,), (2,)]


def test_a_retention_that_is_set_later_knows_the_times_of_earlier_records(cluster: Cluster) -> None:
    recent = "AS SELECT count(*) FROM {} WHERE ts > now() - INTERVAL '1 second'"
    cluster.sql("CREATE STREAM s (spare INT, ts TIMESTAMPTZ); CREATE STREAM ahead (ts TIMESTAMPTZ)")
    cluster.sql("INSERT INTO s VALUES (1, now()); INSERT INTO ahead VALUES (now() + INTERVAL '1 year')")
    cluster.sql("ALTER STREAM s DROP spare")
    for stream in "s", "ahead":
        cluster.sql(f"ALTER STREAM {stream} SET (retention = '1 second'); INSERT INTO {stream} VALUES ('2020-01-01')")
        await_trimming(cluster, stream)
    cluster.sql(f"CREATE MATERIALIZED VIEW recent {recent.format('s')}")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="trimmed"):
        cluster.sql(f"CREATE MATERIALIZED VIEW lacking {recent.format('ahead')}")

    cluster.sql("ALTER STREAM s RESET (retention)")
    await_trimming(cluster)
    cluster.sql("CREATE MATERIALIZED VIEW late WITH (history = 'retained') AS SELECT count(*) FROM s")
    assert cluster.sql("SELECT history_from IS NOT NULL FROM skewproof.views WHERE view = 'late'") == [(True,)]


@pytest.mark.parametrize("action", ["SET (retention = '1 day')", "RESET (retention)"])
def test_a_view_that_is_replaced_under_a_longer_retention_outlasts_a_suspension(cluster: Cluster, action: str) -> None:
    view = "MATERIALIZED VIEW v AS SELECT k, count(*) FROM s WHERE ts > now() - INTERVAL '1 hour' GROUP BY k"
    for stream in "s", "chatter":
        cluster.sql(f"CREATE STREAM {stream} {COLUMNS} WITH (retention = '1 second')")
    cluster.sql(f"CREATE {view}")
    cluster.sql(f"INSERT INTO s {RECORDS.format(1, 100)}")
    await_trimming(cluster)
    cluster.sql(f"ALTER STREAM s {action}")
    cluster.sql(f"CREATE OR REPLACE {view} HAVING count(*) > 0")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="FORCE"):
        cluster.sql("DROP MATERIALIZED VIEW v")
    suspend(cluster, "v")
    trim_the_log(cluster)
    resume(cluster, "v")
    assert cluster.sql("SELECT sum(count) FROM v") == [(100,)]


def test_every_version_is_exact_while_relations_are_altered_and_nodes_are_killed(cluster: Cluster) -> None:
    """Record n has the key n, so the counts and sums of a version show whether it holds exactly a prefix."""
    is_over, size = threading.Event(), 20

    def produce() -> int:
        for batch in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            for name in "s", "t":
                cluster.produce(name, "p", batch * size, ndjson({"k": batch * size + n, "v": 1} for n in range(size)), gateway=1)
        return (batch + 1) * size

    def watch() -> None:
        counts = set()
        while not is_over.is_set():
            for query in "SELECT n, total FROM joined", "SELECT count(*), sum(k) FROM t":
                with contextlib.suppress(psycopg.OperationalError):
                    [(count, total)] = cluster.sql(query, gateway=1)
                    assert (total or 0) == count * (count - 1) // 2
                    counts.add(count)
        assert len(counts) > 5

    cluster.sql("CREATE STREAM s (c0 TEXT, k INT, v INT) WITH (retention = '1 second')")
    cluster.sql("CREATE TABLE t (c0 TEXT, k INT PRIMARY KEY, v INT) WITH (version_column = 'v')")
    joined = "MATERIALIZED VIEW joined AS SELECT count(*) AS n, sum(s.k) AS total, {} AS edition FROM s JOIN t ON s.k = t.k"
    cluster.sql(f"CREATE {joined.format(0)}")
    with ThreadPoolExecutor() as pool:
        producing, watching = pool.submit(produce), pool.submit(watch)
        try:
            await_trimming(cluster)
            for n, victim in enumerate(["worker-0", "router-0", "coordinator-0", "gateway-1", "worker-1"]):
                killing = threading.Timer(0.05 * n, cluster.kill, [victim])
                killing.start()
                for relation in "TABLE t", "STREAM s":
                    for action in "ADD COLUMN added TEXT", f"DROP COLUMN c{n}", f"RENAME added TO c{n + 1}":
                        cluster.sql(f"ALTER {relation} {action}")
                cluster.sql(f"ALTER STREAM s SET (retention = '{1 + n % 2} seconds')")
                cluster.sql(f"CREATE OR REPLACE {joined.format(n + 1)}")
                killing.join()
        finally:
            is_over.set()
        count = producing.result()
        watching.result()
    cluster.await_rows("SELECT * FROM joined", [(count, count * (count - 1) // 2, 5)])
    assert cluster.sql("SELECT * FROM t WHERE k = 0") == [(0, 1, None)]
