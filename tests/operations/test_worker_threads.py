"""Processes that each run several workers, as an operator sees them."""

import os
import subprocess
from pathlib import Path

from support.harness import BINARY, ROOT, Cluster, eventually, ndjson

RECORDS = 6000
WORKERS = "SELECT node, state FROM skewproof.nodes WHERE role = 'worker'"
NAMES = ["worker-0", "worker-0/1", "worker-0/2", "worker-1", "worker-1/1", "worker-1/2"]


def fill(cluster: Cluster, options: str = "") -> None:
    cluster.sql("CREATE STREAM s (k BIGINT)")
    cluster.sql(f"CREATE MATERIALIZED VIEW v {options} AS SELECT k, count(*) AS n FROM s GROUP BY k")
    cluster.produce("s", "p", 0, ndjson({"k": k} for k in range(RECORDS)))
    assert_whole(cluster)


def assert_whole(cluster: Cluster) -> None:
    cluster.await_rows("SELECT k, n FROM v ORDER BY k", [(k, 1) for k in range(RECORDS)])


def holders(cluster: Cluster) -> list[str]:
    return sorted(name for (name,) in cluster.sql("SELECT worker FROM skewproof.workers WHERE cells > 0"))


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_each_worker_is_listed_and_a_process_is_drained_by_its_name(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--worker-threads", 3, workers=2) as cluster:
        assert [node["id"] for node in cluster.nodes("worker")] == ["worker-0", "worker-1"]
        assert sorted(dict(cluster.sql(WORKERS))) == NAMES
        fill(cluster)
        eventually(lambda: holders(cluster) == NAMES)
        [(listed,)] = cluster.sql("SELECT sum(cpu_seconds) FROM skewproof.nodes WHERE role = 'worker'")
        assert 0 < listed < 0.1 + 2 * sum(cpu_seconds(node["pid"]) for node in cluster.nodes("worker"))

        cluster.sql("SELECT skewproof.drain('worker-0/2')")
        cluster.sql("SELECT skewproof.drain('worker-1')")
        states = list(zip(NAMES, 2 * ["up"] + 4 * ["drained"], strict=True))
        eventually(lambda: sorted(cluster.sql(WORKERS)) == states)
        assert_whole(cluster)


def test_a_cells_two_copies_are_never_in_one_process(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--worker-threads", 3, "--no-restart", workers=2) as cluster:
        fill(cluster, "WITH (replicas = 2)")
        cluster.await_rows("SELECT sum(cells) FROM skewproof.workers", [(12,)])
        cluster.await_rows("SELECT count(*) FROM skewproof.migrations WHERE finished_at IS NULL", [(0,)])
        recoveries = "SELECT count(*) FROM skewproof.migrations WHERE reason LIKE '%recovering%'"
        before = cluster.sql(recoveries)
        cluster.kill("worker-0")
        assert_whole(cluster)
        eventually(lambda: holders(cluster) == NAMES[3:])
        assert cluster.sql(recoveries) == before


def test_a_cluster_starts_again_with_another_number_of_threads(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--worker-threads", 3, workers=2) as cluster:
        fill(cluster)
    for threads in (1, 2):
        with Cluster(tmp_path, "--worker-threads", threads, workers=2) as cluster:
            assert_whole(cluster)


def test_deploy_gives_the_threads_to_its_workers(tmp_path: Path) -> None:
    command = [BINARY, "deploy", str(ROOT / "deploy/cluster.toml"), "--out", str(tmp_path / "units")]
    subprocess.run([*command, "--worker-threads", "8"], check=True, capture_output=True)
    assert "--worker-threads=8" in (tmp_path / "units/w1/skewproof-worker-0.service").read_text()
