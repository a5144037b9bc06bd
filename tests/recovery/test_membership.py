"""Whom a cluster listens to, waits for and gives up, and what it tells the operator about that."""

import signal
import subprocess
from pathlib import Path

from support.harness import Cluster, eventually


def said(cluster, name):
    return Path(cluster.node(name)["output"]).read_text()


def test_the_leader_says_why_it_evicts_and_what_it_recovers(tmp_path):
    with Cluster(tmp_path, "--no-restart", workers=4) as cluster:
        cluster.sql("CREATE STREAM s (n BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM s GROUP BY n")
        cluster.kill("worker-0")
        eventually(lambda: "evicted worker-0: it closed its connection" in said(cluster, "coordinator-0"))
        cluster.kill("worker-1", signal.SIGSTOP)
        eventually(lambda: "evicted worker-1: no heartbeat for" in said(cluster, "coordinator-0"))
        cluster.kill("worker-1", signal.SIGCONT)
        for news in ("v: migration started: recovering", "v: migration ended after"):
            eventually(lambda: news in said(cluster, "coordinator-0"))


def test_a_router_of_another_cluster_is_refused(tmp_path):
    with Cluster(tmp_path / "ours") as ours, Cluster(tmp_path / "theirs", "--no-restart") as theirs:
        theirs.kill("router-0")
        command = theirs.node("router-0")["command"]
        for flag, value in [("--name", "stranger"), ("--coordinators", ours.node("coordinator-0")["address"])]:
            command[command.index(flag) + 1] = value
        theirs.by_hand.append(subprocess.Popen(command))
        eventually(lambda: "belongs to another cluster" in said(ours, "coordinator-0"))
        assert ours.sql("SELECT node FROM skewproof.nodes WHERE role = 'router'") == [("router-0",)]


def test_after_an_outage_a_missing_witness_is_awaited_but_not_for_ever(tmp_path):
    with Cluster(tmp_path, "--gateways", 2) as cluster:
        cluster.sql("CREATE STREAM s (n BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s")
        cluster.sql("INSERT INTO s VALUES (1)", gateway=1)
        cluster.crash()
    with Cluster(tmp_path, "--gateways", 1, "--witness-wait-ms", 3000) as cluster:
        cluster.await_rows("SELECT * FROM v", [(1,)])
        assert "going on without gateway-1" in said(cluster, "coordinator-0")
