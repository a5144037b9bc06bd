"""SIGTERM hands a node's work over before it exits, and every role answers health checks."""

import http.client
import json
import signal
import subprocess
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from support.harness import PATIENCE, Cluster, eventually, reserve_port

SCHEMA = "CREATE STREAM numbers (k INT); CREATE MATERIALIZED VIEW counts AS SELECT k, COUNT(*) AS n FROM numbers GROUP BY k"
ADD = "INSERT INTO numbers SELECT * FROM generate_series(1, 300)"
TOTAL = "SELECT SUM(n) FROM counts"


def ask(port: int, path: str) -> tuple[int | None, bytes]:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE)
    try:
        connection.request("GET", path)
        answer = connection.getresponse()
        return answer.status, answer.read()
    except (OSError, http.client.HTTPException):
        return None, b""
    finally:
        connection.close()


def restart_with_health_checks(cluster: Cluster, name: str) -> tuple[subprocess.Popen[bytes], int]:
    node, port = cluster.node(name), reserve_port()
    cluster.kill(name)
    with open(node["output"], "a") as output:
        process = subprocess.Popen([*node["command"], "--health-listen", f"127.0.0.1:{port}"], stdout=output, stderr=output)
    cluster.by_hand.append(process)
    eventually(lambda: ask(port, "/readyz")[0] == 200)
    assert ask(port, "/healthz") == (200, b"ok\n")
    return process, port


def holds_cells(cluster: Cluster, worker: str) -> bool:
    return bool(cluster.sql("SELECT 1 FROM skewproof.workers WHERE worker = %s AND cells > 0", [worker]))


def test_every_role_says_when_it_is_ready_and_stops_even_if_it_is_the_last_of_its_kind(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart", "--routers", 1, "--gateways", 1, "--coordinators", 1, workers=1) as cluster:
        nodes = {
            role: restart_with_health_checks(cluster, f"{role}-0")
            for role in ("log", "coordinator", "router", "worker", "gateway")
        }
        for role in ("worker", "coordinator", "router", "gateway", "log"):
            process, port = nodes[role]
            if role == "router":
                assert b"no leading coordinator" in ask(port, "/readyz")[1]
            process.terminate()
            # A node that waited for a successor would take a minute.
            assert process.wait(50) == 0
            assert "panicked" not in Path(cluster.node(f"{role}-0")["output"]).read_text()


def test_a_worker_stays_until_its_cells_have_moved_and_no_reader_needs_them(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart", workers=2) as cluster:
        process, port = restart_with_health_checks(cluster, "worker-0")
        cluster.sql(SCHEMA)
        cluster.sql(ADD)
        eventually(lambda: holds_cells(cluster, "worker-0"))
        with cluster.connect() as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            assert reader.execute(TOTAL).fetchall() == [(300,)]
            process.terminate()
            eventually(lambda: b"draining" in ask(port, "/readyz")[1] or process.poll() is not None)
            cluster.sql(ADD)
            assert reader.execute("SELECT COUNT(*) FROM counts WHERE n = 1").fetchall() == [(300,)]
            assert process.poll() is None
        assert process.wait(PATIENCE) == 0
        assert "the cluster has no more to take over" in Path(cluster.node("worker-0")["output"]).read_text()
        assert cluster.sql(TOTAL) == [(600,)]


def test_a_second_signal_stops_a_node_at_once(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart", workers=2) as cluster:
        process, port = restart_with_health_checks(cluster, "worker-0")
        cluster.sql(SCHEMA)
        eventually(lambda: holds_cells(cluster, "worker-0"))
        with cluster.connect() as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            reader.execute(TOTAL)
            process.terminate()
            eventually(lambda: b"draining" in ask(port, "/readyz")[1])
            process.send_signal(signal.SIGTERM)
            assert process.wait(50) == 0
        cluster.sql(ADD)
        cluster.await_rows(TOTAL, [(300,)])


def test_a_gateway_sends_its_subscribers_away_before_it_stops(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart", "--gateways", 2) as cluster:
        cluster.sql(SCHEMA)
        connection = http.client.HTTPConnection(urlsplit(cluster.http_urls[0]).netloc, timeout=PATIENCE)
        connection.request("GET", "/v1/subscribe?" + urlencode({"sql": "SELECT * FROM counts"}))
        events = connection.getresponse()
        assert b'"diff":0' in events.readline()
        cluster.kill("gateway-0", signal.SIGTERM)
        last = events.read().strip().splitlines()[-1]
        assert json.loads(last.removeprefix(b"data:"))["code"] == "57P01"
        cluster.sql(ADD, gateway=1)
