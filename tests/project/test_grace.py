"""The clusters of the modules in faultless.txt overlook a stall, and no other test's do."""

import signal
import time

import pytest

from support.harness import Cluster, eventually, ndjson

# Longer than production waits before it evicts a node, or refuses input.
STALL_SECONDS = 5


def evictions(cluster):
    logs = (cluster.directory / node["output"] for node in cluster.nodes("coordinator"))
    return [line for log in logs for line in log.read_text().splitlines() if " evicted " in line]


@pytest.mark.parametrize("role", ["worker", "router"])
def test_with_grace_a_stall_evicts_nothing_and_refuses_nothing(tmp_path, monkeypatch, role):
    monkeypatch.setenv("SKEWPROOF_GRACE_SECONDS", "20")
    with Cluster(tmp_path, "--no-restart") as cluster:
        cluster.sql("CREATE STREAM s (k BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n FROM s GROUP BY k")
        assert cluster.sql("SELECT * FROM v") == []
        stalled = cluster.nodes(role)[0]["id"]
        cluster.kill(stalled, signal.SIGSTOP)
        try:
            assert cluster.post("s", "p", 0, ndjson([{"k": 1}]))[0] == 200
            time.sleep(STALL_SECONDS)
            assert cluster.post("s", "p", 1, ndjson([{"k": 1}]))[0] == 200
        finally:
            cluster.kill(stalled, signal.SIGCONT)
        cluster.await_rows("SELECT * FROM v", [(1, 2)])
        assert evictions(cluster) == []


def test_an_unlisted_module_has_no_grace(tmp_path):
    with Cluster(tmp_path, "--no-restart") as cluster:
        stalled = cluster.nodes("worker")[0]
        with open(f"/proc/{stalled['pid']}/environ", "rb") as environment:
            assert b"SKEWPROOF_GRACE_SECONDS" not in environment.read()
        cluster.kill(stalled["id"], signal.SIGSTOP)
        try:
            eventually(lambda: evictions(cluster))
        finally:
            cluster.kill(stalled["id"], signal.SIGCONT)
