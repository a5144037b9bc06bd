"""What a web page in a local browser, or another account on the machine, can get from a cluster."""

import json
import os
import socket
import stat
import subprocess
from urllib.parse import urlsplit

import pytest

from support.harness import BINARY, CSV, PATIENCE, Cluster
from support.secured import Credentials, SecuredCluster

ROUTES = [
    ("POST", "/v1/streams/s/records?producer=p&sequence=0", "x\n77\n"),
    ("POST", "/v1/sql", "SELECT * FROM v"),
    ("GET", "/v1/subscribe?sql=SELECT+*+FROM+nothing", None),
    *(("GET", path, None) for path in ["/v1/status", "/metrics", "/healthz", "/readyz", "/web/api.js", "/nothing"]),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("SKEWPROOF_ALLOWED_HOSTS", "proxy.test,*.svc")
        running = Cluster(tmp_path_factory.mktemp("pages"), workers=1).start()
    try:
        running.sql("CREATE STREAM s (x INT)")
        running.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM s")
        yield running
    finally:
        running.stop()


@pytest.mark.parametrize(
    "headers",
    [
        {"Host": "evil.test:80", "Origin": "http://evil.test:80"},
        {"Host": "evil.test"},
        {"Origin": "http://evil.test"},
        {"Origin": "http://127.0.0.1:1"},
        {"Origin": "null"},
        {"Referer": "http://evil.test/page"},
        {"Sec-Fetch-Site": "cross-site"},
    ],
    ids=str,
)
def test_a_foreign_page_is_refused_on_every_route(cluster, headers):
    for method, path, body in ROUTES:
        status, answer = cluster.request(method, path, body, {"Content-Type": CSV, **headers})
        assert status == 403, path
        error = json.loads(answer)["error"]
        assert "--allowed-hosts" in error and "SKEWPROOF_ALLOWED_HOSTS" in error
    cluster.sql("INSERT INTO s VALUES (1)")
    assert (77,) not in cluster.sql("SELECT * FROM v")


def test_addresses_own_names_and_allowed_names_are_served(cluster):
    for host in ["localhost:1", "192.0.2.7:6876", "[::1]:6876", socket.gethostname(), "proxy.test", "db.svc"]:
        assert cluster.request("POST", "/v1/sql", "SELECT 1", {"Host": host, "Origin": f"http://{host}"})[0] == 200
    assert cluster.request("POST", "/v1/sql", "SELECT 1", {"Origin": "https://proxy.test"})[0] == 200
    assert cluster.request("GET", "/", None, {"Sec-Fetch-Site": "cross-site"})[0] == 200
    assert cluster.request("GET", "/", None, {"Host": "evil.test"})[0] == 403


@pytest.mark.parametrize("method", ["GET", "PUT", "POST"])
def test_the_other_ports_hang_up_on_a_browser(cluster, method):
    addresses = [urlsplit("//" + node["address"]) for node in cluster.nodes()] + [urlsplit(cluster.sql_urls[0])]
    for address in addresses:
        with socket.create_connection((address.hostname, address.port), PATIENCE) as connection:
            connection.sendall(f"{method} /page HTTP/1.1\r\nHost: evil.test\r\n\r\n".encode())
            try:
                while connection.recv(4096):
                    pass
            except ConnectionResetError:
                pass


def test_a_kafka_guard_takes_no_orders_from_a_page(kafka):
    node = json.loads((kafka.directory / "kafka.json").read_text())["nodes"][0]
    with socket.create_connection((node["host"], node["ports"]["guard"]), PATIENCE) as connection:
        connection.sendall(b"GET /report HTTP/1.0\r\nOrigin: http://evil.test\r\n\r\n")
        assert b" 403 " in connection.recv(4096)
    assert not open_to_others(kafka.directory)


def open_to_others(root):
    def is_open(path):
        try:
            return stat.S_IMODE(path.stat().st_mode) & 0o077
        except FileNotFoundError:
            return False

    return [path for path in [root, *root.rglob("*")] if is_open(path)]


def test_files_are_private_and_the_certificates_names_are_served(tmp_path):
    data, keys = tmp_path / "data", tmp_path / "keys"
    before = os.umask(0o022)
    try:
        for folder in [keys, data, data / "log", data / "output", data / "worker-0"]:
            folder.mkdir()
        credentials = Credentials(keys)
        renewal = [BINARY, "credentials", "node", keys, "--out", keys, "--hosts", "g1.example.com"]
        subprocess.run(renewal, check=True)
        with SecuredCluster(data, credentials, workers=1) as cluster:
            cluster.sql("CREATE STREAM s (t TEXT)")
            cluster.sql("INSERT INTO s VALUES ('secret')")
            assert open_to_others(data) + open_to_others(keys) == []
            assert cluster.request("GET", "/metrics", None, {"Host": "g1.example.com"})[0] == 200
            assert cluster.request("GET", "/metrics", None, {"Host": "g2.example.com"})[0] == 403
    finally:
        os.umask(before)
