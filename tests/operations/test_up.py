"""`up` and `demo`: starting, stopping, restarting nodes, and carrying on from what was saved."""

import json
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import BINARY, PATIENCE, Cluster, Kafka, eventually, is_running, ndjson

SCHEMA = """
CREATE STREAM keys (k INT NOT NULL);
CREATE STREAM numbers (producer INT NOT NULL, k INT NOT NULL, n BIGINT NOT NULL);
CREATE MATERIALIZED VIEW sums AS
SELECT producer, COUNT(*) AS records, SUM(n) AS total FROM numbers JOIN keys ON keys.k = numbers.k GROUP BY producer;
INSERT INTO keys VALUES (0), (1), (2), (3), (4), (5), (6);
"""
SUMS = "SELECT * FROM sums ORDER BY producer"
BATCH = 50


def batch(producer, start):
    return ndjson({"producer": producer, "k": n % 7, "n": n} for n in range(start, start + BATCH))


def sums(counts):
    return [(producer, count, sum(range(count))) for producer, count in enumerate(counts)]


def crash_under_load(cluster, acknowledged):
    """Kills everything while producers are sending. Each stops at its first lost answer."""
    crashed, goals = threading.Event(), [count + 30 * BATCH for count in acknowledged]

    def send(producer):
        while not crashed.is_set() and (start := acknowledged[producer]) < 10_000_000:
            if cluster.post("numbers", f"p{producer}", start, batch(producer, start))[0] == 200:
                acknowledged[producer] += BATCH

    with ThreadPoolExecutor(len(acknowledged)) as pool:
        senders = pool.map(send, range(len(acknowledged)))
        try:
            eventually(lambda: all(count >= goal for count, goal in zip(acknowledged, goals)))
            cluster.crash()
        finally:
            crashed.set()
        list(senders)


def test_every_acknowledged_record_survives_killing_everything(tmp_path, log):
    acknowledged = [0] * 4
    with Cluster(tmp_path, "--checkpoint-interval-ms", 300, kafka=log) as cluster:
        cluster.sql(SCHEMA)
        for wipe in (False, True, False):
            addresses, nodes = cluster.http_urls, cluster.nodes()
            [(version,)] = cluster.sql("SELECT current_version()")
            crash_under_load(cluster, acknowledged)
            for node in nodes if wipe else []:
                shutil.rmtree(node["dir"])
            cluster.start()
            assert cluster.http_urls == addresses
            assert cluster.sql("SELECT current_version()")[0][0] >= version
            # Only the request in doubt is sent again, so all before it must have been kept.
            for producer, start in enumerate(acknowledged):
                cluster.produce("numbers", f"p{producer}", start, batch(producer, start))
                acknowledged[producer] += BATCH
            cluster.await_rows(SUMS, sums(acknowledged))
        # Duplicates are still known. The later batch shows when the earlier has been read.
        for start in (0, acknowledged[0]):
            cluster.produce("numbers", "p0", start, batch(0, start))
        acknowledged[0] += BATCH
        cluster.await_rows(SUMS, sums(acknowledged))


@pytest.mark.parametrize("by_hand", [False, True])
def test_a_node_of_each_role_comes_back_and_sigterm_stops_all(tmp_path, by_hand):
    with Cluster(tmp_path, *(["--no-restart"] if by_hand else [])) as cluster:
        cluster.sql(SCHEMA)
        for turn, name in enumerate(["worker-0", "router-0", "gateway-0", "coordinator-0", "log-0"]):
            pid = cluster.kill(name)
            if by_hand:
                shutil.rmtree(cluster.node(name)["dir"])
                cluster.revive(name)
            eventually(lambda: cluster.node(name)["pid"] != pid)
            cluster.produce("numbers", "p0", turn * BATCH, batch(0, turn * BATCH))
            cluster.await_rows(SUMS, sums([(turn + 1) * BATCH]))
        pids = [node["pid"] for node in cluster.nodes()]
        cluster.kill("worker-1", signal.SIGSTOP)
        cluster.process.terminate()
        assert cluster.process.wait(PATIENCE) == 0
        assert not any(map(is_running, pids))


def test_killing_up_alone_leaves_no_node_behind(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.sql(SCHEMA)
        cluster.produce("numbers", "p0", 0, batch(0, 0))
        pids = [node["pid"] for node in cluster.nodes()]
        cluster.process.kill()
        eventually(lambda: not any(map(is_running, pids)))
        cluster.flags = ["--workers", 2, "--routers", 2]
        cluster.start().await_rows(SUMS, sums([BATCH]))


def test_a_directory_has_one_cluster_on_one_log(tmp_path):
    def refusal(*flags):
        ended = subprocess.run([*cluster.command(), *flags], capture_output=True, text=True, timeout=PATIENCE)
        assert ended.returncode == 1
        return ended.stderr

    with Cluster(tmp_path) as cluster:
        assert "another process is running" in refusal()
        assert cluster.request("GET", "/healthz")[0] == cluster.request("GET", "/readyz")[0] == 200
    assert "on the embedded log" in refusal("--kafka", "127.0.0.1:1")


def test_the_demo_feeds_its_views_and_ends_cleanly(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with subprocess.Popen([BINARY, "demo", "--workers", "4"], stdout=subprocess.PIPE, text=True) as demo:
        try:
            url = next(line for line in demo.stdout if "psql" in line).split()[-1]
            assert "version" in next(line for line in demo.stdout if "events/s" in line)
            query = ["psql", "-XAt", url, "-c", "SELECT * FROM peaks LIMIT 1"]
            eventually(lambda: subprocess.check_output(query))
            pids = [node["pid"] for node in Cluster(next(tmp_path.iterdir())).nodes()]
            demo.send_signal(signal.SIGINT)
            assert demo.wait(PATIENCE) == 0
        finally:
            demo.kill()
    assert pids and not any(map(is_running, pids))
    assert not list(tmp_path.iterdir())


def test_up_leaves_alone_the_ports_of_brokers_that_have_yet_to_start(tmp_path):
    brokers = Kafka(tmp_path / "kafka")
    brokers.script("create")
    reserved = int(json.loads(brokers.script("status", "--json"))["bootstrap"].rpartition(":")[2])
    # As if its random choice had fallen there. It has enough nodes to fill the block.
    (tmp_path / "up.json").write_text(json.dumps({"kafka_prefix": None, "first_port": reserved}))
    with Cluster(tmp_path, workers=24), brokers:
        assert f":{reserved}" in brokers.bootstrap
