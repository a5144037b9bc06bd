"""A cluster under a skewed feed finds the hot job, grows and shrinks, and stays exact."""

import contextlib
import subprocess

from support.harness import BINARY, Cluster, eventually

VIEWS = ("peaks", "task_peaks")
FEED = "--create --rate 5000 --seconds 600 --shift-every 600 --shrink 100 --producers 4 --resend 0.1"


@contextlib.contextmanager
def running(command):
    process = subprocess.Popen(command)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def check(cluster):
    """Compares the current version of each view with the reference."""
    for view in VIEWS:
        command = [BINARY, "reference", "--cluster", cluster.directory / "cluster.json", "--view", view]
        subprocess.run(command, check=True)


def await_workers_in_use(cluster, count):
    """Checks one version after another until every view is on this many workers."""

    def has_settled():
        query = "SELECT view, count(*) FROM skewproof.workers WHERE cells > 0 GROUP BY view"
        in_use = dict(cluster.sql(query))
        check(cluster)
        return in_use == dict.fromkeys(VIEWS, count)

    eventually(has_settled)


def finished_migrations(cluster):
    query = "SELECT bytes, reason FROM skewproof.migrations WHERE finished_at >= started_at"
    return cluster.sql(query + " AND view = 'task_peaks' ORDER BY started_at")


def test_eight_workers_spread_a_hot_job_then_grow_to_sixteen_and_drain_back(tmp_path):
    with Cluster(tmp_path, workers=8) as cluster, contextlib.ExitStack() as stack:
        feed = stack.enter_context(running([BINARY, "generate", "--cluster", tmp_path / "cluster.json", *FEED.split()]))

        hot = "SELECT variable, value FROM skewproof.heavy_hitters WHERE view = 'task_peaks' AND workers > 1"
        hot += " AND records_per_second > 0 ORDER BY records_per_second DESC LIMIT 1"
        busiest = "SELECT 'job_id', job_id::text FROM peaks GROUP BY job_id ORDER BY sum(matches) DESC LIMIT 1"
        eventually(lambda: (found := cluster.sql(hot)) and found == cluster.sql(busiest))
        assert any("hot values of job_id" in line for (line,) in cluster.sql("EXPLAIN task_peaks"))
        await_workers_in_use(cluster, 8)
        before = len(eventually(lambda: finished_migrations(cluster)))

        founder = cluster.node("worker-0")["command"]
        coordinators = founder[founder.index("--coordinators") + 1]
        newcomers = [f"newcomer-{number}" for number in range(8)]
        # Each has a loopback address of its own, and a port that no other test can hold.
        port = cluster.node("worker-0")["address"].split(":")[1]
        for host, name in enumerate(newcomers, start=2):
            flags = ["--name", name, "--listen", f"127.0.0.{host}:{port}", "--dir", tmp_path / name]
            stack.enter_context(running([BINARY, "node", "--role", "worker", "--coordinators", coordinators, *flags]))
        await_workers_in_use(cluster, 16)

        for name in newcomers:
            cluster.sql("SELECT skewproof.drain(%s)", [name])
        await_workers_in_use(cluster, 8)
        cluster.await_rows("SELECT count(*) FROM skewproof.nodes WHERE state = 'drained'", [(8,)])
        check(cluster)

        moves = finished_migrations(cluster)[before:]
        assert sum(size > 0 for size, _ in moves) >= 2, moves
        assert all(reason for _, reason in moves)
        assert feed.poll() is None, "the feed ended early"


def test_a_drained_worker_is_used_if_no_other_is_left(tmp_path):
    with Cluster(tmp_path, "--no-restart", workers=2) as cluster:
        cluster.sql("CREATE STREAM t (k INT); CREATE MATERIALIZED VIEW n AS SELECT count(*) FROM t")
        cluster.sql("INSERT INTO t VALUES (1)")
        cluster.sql("SELECT skewproof.drain('worker-0')")
        state = "SELECT state FROM skewproof.nodes WHERE node = 'worker-0'"
        cluster.await_rows(state, [("drained",)])
        cluster.kill("worker-1")
        cluster.await_rows(state, [("draining",)])
        cluster.await_rows("SELECT * FROM n", [(1,)])
        cluster.revive("worker-1")
        cluster.await_rows(state, [("drained",)])
