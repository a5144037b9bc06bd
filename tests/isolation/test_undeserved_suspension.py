"""No view is lost to a suspension that is not its own doing. A suspended view cannot come back once its input is trimmed."""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from support.harness import Cluster, eventually, ndjson, patiently


def write(cluster, *statements):
    for statement in statements:
        patiently(lambda: cluster.sql(statement))


def read(cluster, query):
    return patiently(lambda: cluster.sql(query))


def test_views_that_read_others_are_not_suspended_because_the_router_was_away(tmp_path):
    with Cluster(tmp_path, "--no-restart", "--suspend-after-ms", 10_000) as cluster:
        write(
            cluster,
            "CREATE STREAM s (k INT)",
            "CREATE MATERIALIZED VIEW above AS SELECT k, count(*) AS n FROM s GROUP BY k",
            "CREATE MATERIALIZED VIEW below AS SELECT k, sum(n)::int AS n FROM s JOIN above USING (k) GROUP BY k",
            "INSERT INTO s VALUES (1), (1)",
        )
        # While a worker is paused, the router sends a version's records but cannot yet send its changes.
        cluster.kill("worker-0", signal.SIGSTOP)
        cluster.produce("s", "p", 0, ndjson([{"k": 1}]))
        time.sleep(0.4)
        cluster.kill("router-0")
        cluster.kill("worker-0", signal.SIGCONT)
        time.sleep(13)  # This is the length of the fault.
        cluster.revive("router-0")
        cluster.await_rows("SELECT * FROM above", [(1, 3)])
        cluster.await_rows("SELECT * FROM below", [(1, 9)])


@pytest.mark.alone
def test_views_go_on_after_copies_are_dropped_while_an_older_version_is_held(tmp_path):
    names, stopping = [f"v{number}" for number in range(6)], threading.Event()

    def feed():
        for first in itertools.takewhile(lambda _: not stopping.wait(0.01), itertools.count(0, 20)):
            cluster.post("t", "p", first, ndjson({"id": it % 5000, "k": it % 7} for it in range(first, first + 20)))

    with Cluster(tmp_path, workers=4) as cluster, cluster.connect() as holder, ThreadPoolExecutor() as pool:
        write(cluster, "CREATE TABLE t (id INT PRIMARY KEY, k INT)")
        write(cluster, *(f"CREATE MATERIALIZED VIEW {name} AS SELECT id, max(k) FROM t GROUP BY id" for name in names))
        holder.execute("BEGIN READ ONLY; SELECT * FROM v0")
        pool.submit(feed)
        try:
            write(cluster, *(f"ALTER MATERIALIZED VIEW {name} SET (replicas = 2)" for name in names))
            for worker in cluster.nodes("worker"):
                time.sleep(1.5)
                cluster.kill(worker["id"], signal.SIGSTOP)
                time.sleep(0.55)  # Long enough to lose its copies, but not to be evicted.
                cluster.kill(worker["id"], signal.SIGCONT)
            [(reached,)] = read(cluster, "SELECT current_version()")
            # A suspended view has no version. The stall ends by itself after some 15 s, so the wait is shorter.
            behind = f"SELECT view FROM skewproof.views WHERE coalesce(version, 0) < {reached}"
            eventually(lambda: read(cluster, behind) == [], seconds=10)
        finally:
            stopping.set()


@pytest.fixture(scope="module")
def trimmed(tmp_path_factory):
    """Eight views of one row that differ only in a constant, and whose input has left the log."""
    flags = ["--frozen-limit-mib=0", "--memory-limit-mib", 20, "--checkpoint-interval-ms", 400]
    with Cluster(tmp_path_factory.mktemp("trimmed"), *flags) as cluster:
        write(cluster, "CREATE STREAM s (k INT, x INT) WITH (retention = '1 second')")
        write(cluster, *(f"CREATE MATERIALIZED VIEW v{k} AS SELECT x, count(*) AS n FROM s WHERE k = {k} GROUP BY x" for k in range(8)))
        write(cluster, "INSERT INTO s SELECT k, 0 FROM generate_series(0, 7) k")
        names = (f"probe{number}" for number in itertools.count())

        def is_trimmed():
            name = next(names)
            write(cluster, "INSERT INTO s VALUES (-1, 0)")
            try:
                write(cluster, f"CREATE MATERIALIZED VIEW {name} AS SELECT count(*) FROM s", f"DROP MATERIALIZED VIEW {name} FORCE")
            except errors.ObjectNotInPrerequisiteState:
                return True
            time.sleep(3)  # Each new view holds the log back for a few checkpoints.

        eventually(is_trimmed)
        yield cluster


def test_a_view_can_read_one_of_several_alike_after_their_input_is_trimmed(trimmed):
    write(trimmed, "CREATE MATERIALIZED VIEW total AS SELECT sum(n)::int FROM v0")
    assert read(trimmed, "SELECT * FROM total") == [(1,)]


def test_a_view_that_is_made_critical_no_longer_shares_with_normal_ones(trimmed):
    write(trimmed, "ALTER MATERIALIZED VIEW v1 SET (priority = 'critical')")
    mixed = "SELECT FROM skewproof.views a JOIN skewproof.views b USING (shared_view) WHERE a.priority <> b.priority"
    eventually(lambda: read(trimmed, f"SELECT NOT EXISTS ({mixed})") == [(True,)])


def test_small_views_outlive_many_rows_that_none_of_them_selects(trimmed):
    for first in range(100, 1_500_000, 100_000):
        write(trimmed, f"INSERT INTO s SELECT i, i FROM generate_series({first}, {first + 99_999}) i")
    assert read(trimmed, "SELECT * FROM v7") == [(0, 1)]


def test_a_view_that_a_critical_one_reads_is_not_suspended_for_its_own_limit(tmp_path):
    """See journal/bug-limit-above-critical.md."""
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (k INT)")
        for name in "above", "alone":
            cluster.sql(f"CREATE MATERIALIZED VIEW {name} WITH (memory_limit = '1 MB') AS SELECT k, count(*) FROM s GROUP BY k")
        cluster.sql("CREATE MATERIALIZED VIEW below WITH (priority = 'critical') AS SELECT count(*) FROM above")
        cluster.produce("s", "p", 0, ndjson({"k": k} for k in range(100_000)))
        cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'alone'", [("suspended",)])
        cluster.produce("s", "p", 100_000, ndjson([{"k": -1}]))
        cluster.await_rows("SELECT * FROM below", [(100_001,)])
        assert cluster.sql("SELECT view FROM skewproof.views WHERE state = 'suspended'") == [("alone",)]
