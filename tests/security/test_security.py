"""Every port of a secured cluster, tried with no credentials, wrong ones and too weak a role."""

import http.client
import os
import socket
import ssl
import struct
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote, urlsplit

import psycopg
import pytest

from support.harness import BINARY, NDJSON, PATIENCE, ROOT, Cluster, eventually, ndjson, reserve_port
from support.secured import Credentials, SecuredCluster

SCHEMA = """
CREATE STREAM sales (n INT); CREATE STREAM "Sales" (n INT); CREATE STREAM wages (n INT);
CREATE MATERIALIZED VIEW total AS SELECT COUNT(*) AS records FROM sales;
"""
SUBSCRIBE = "/v1/subscribe?sql=" + quote("SELECT * FROM total")
READS = [("GET", SUBSCRIBE), ("POST", "/v1/subscribe"), ("GET", "/v1/status"), ("GET", "/metrics"), ("POST", "/v1/sql")]
RECORD = ndjson([{"n": 1}])
TLS_REQUEST = struct.pack("!ii", 8, 80877103)
LOG_GREETING = b"skewproof log 2\n"


def records(stream, producer="refused"):
    return f"/v1/streams/{stream}/records?producer={producer}&sequence=0"


def address(url):
    parts = urlsplit(url if "://" in url else f"//{url}")
    return parts.hostname, parts.port


def run(*command, **variables):
    environment = {name: value for name, value in os.environ.items() if not name.startswith("SKEWPROOF_")}
    line = list(map(str, command))
    return subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE, env=environment | variables)


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    credentials = Credentials(tmp_path_factory.mktemp("credentials"))
    credentials.add_user("reader", "--read")
    credentials.add_user("producer", "--produce", "sales")
    with SecuredCluster(tmp_path_factory.mktemp("secured"), credentials, "--gateways", 2) as cluster:
        cluster.sql(SCHEMA)
        yield cluster


@pytest.fixture(scope="module")
def stranger(tmp_path_factory):
    """Another cluster's credentials."""
    return Credentials(tmp_path_factory.mktemp("stranger"))


def test_the_ports_tried_here_are_all_that_nodes_listen_on(secured):
    sockets = set()
    for node in secured.nodes():
        for descriptor in Path(f"/proc/{node['pid']}/fd").iterdir():
            with suppress(FileNotFoundError):
                sockets.add(os.readlink(descriptor))
    table = [line.split() for name in ("tcp", "tcp6") for line in Path("/proc/net", name).read_text().splitlines()[1:]]
    ports = {int(row[1][-4:], 16) for row in table if row[3] == "0A" and f"socket:[{row[9]}]" in sockets}
    tried = [*secured.sql_urls, *secured.http_urls, *(node["address"] for node in secured.nodes())]
    assert ports == {address(url)[1] for url in tried}


def knock(cluster, node, identity=None):
    """Shakes hands with a node's own port, and greets it as its peers would."""
    context = cluster.credentials.trust()
    if identity:
        context.load_cert_chain(identity.directory / "node.pem", identity.directory / "node.key")
    plain = socket.create_connection(address(node["address"]), PATIENCE)
    connection = context.wrap_socket(plain, server_hostname="localhost")
    with suppress(OSError):
        connection.sendall(LOG_GREETING if node["role"] == "log" else b"\0")
    return connection


def test_ports_between_nodes_take_only_this_clusters_nodes(secured, stranger):
    assert {node["role"] for node in secured.nodes()} == {"log", "coordinator", "router", "gateway", "worker"}
    for node in secured.nodes():
        with socket.create_connection(address(node["address"]), PATIENCE) as plain:
            plain.sendall(LOG_GREETING)
            answer = plain.recv(100)
            assert answer.startswith(b"\x15"), "expected an alert of TLS"
        for identity, alert in [(None, "CERTIFICATE_REQUIRED"), (stranger, "UNKNOWN_CA|DECRYPT_ERROR")]:
            with knock(secured, node, identity) as connection, pytest.raises(ssl.SSLError, match=alert):
                connection.recv(1)
        with knock(secured, node, secured.credentials) as connection:
            if node["role"] == "log":
                assert connection.recv(1)
            else:
                connection.settimeout(0.3)
                with pytest.raises(TimeoutError):
                    connection.recv(1)


def test_a_node_joins_only_with_a_certificate_of_this_cluster(secured, stranger, tmp_path):
    secured.credentials.command("node", "--out", tmp_path / "issued")
    assert not (tmp_path / "issued/ca.key").exists()
    # This one trusts the cluster, so only the cluster can refuse.
    stranger.command("node", "--out", tmp_path / "foreign")
    with open(tmp_path / "foreign/ca.pem", "a") as trusted:
        trusted.write((secured.credentials.directory / "ca.pem").read_text())
    coordinator, processes = secured.nodes("coordinator")[0]["address"], []
    try:
        for name in ["bare", "foreign", "issued"]:
            listen = f"127.0.0.1:{reserve_port()}"
            flags = ["--name", name, "--listen", listen, "--dir", tmp_path / f"{name}-own", "--coordinators", coordinator]
            flags += ["--credentials", tmp_path / name] if name != "bare" else []
            processes.append(subprocess.Popen([BINARY, "node", "--role", "worker", *flags]))
        secured.await_rows("SELECT node FROM skewproof.nodes WHERE node = 'issued' AND state <> 'joining'", [("issued",)])
        assert all(process.poll() is None for process in processes)
        assert secured.sql("SELECT node FROM skewproof.nodes WHERE node IN ('bare', 'foreign')") == []
        secured.sql("SELECT skewproof.drain('issued')")
    finally:
        for process in processes:
            process.kill()
            process.wait()
    secured.await_rows("SELECT COUNT(*) FROM total", [(1,)])


@pytest.mark.parametrize("gateway", [0, 1])
def test_sql_needs_tls_and_the_right_password(secured, stranger, gateway):
    attempts = [
        ({"sslmode": "disable"}, "only TLS"),
        ({"password": None}, "no password supplied"),
        ({"password": "guess"}, "authentication failed"),
        ({"password": secured.tokens["reader"]}, "authentication failed"),
        ({"password": stranger.tokens["skewproof"]}, "authentication failed"),
        ({"user": "nobody", "password": secured.tokens["skewproof"]}, "authentication failed"),
        ({"user": "node", "password": "node."}, "authentication failed"),
    ]
    for options, reason in attempts:
        with pytest.raises(psycopg.OperationalError, match=reason):
            secured.connect(gateway, **options)
    with secured.connect(gateway, require_auth="scram-sha-256") as connection:
        assert connection.pgconn.ssl_in_use


def test_sql_cannot_skip_or_get_ahead_of_its_handshake(secured):
    start = struct.pack("!ii", 24, 3 << 16) + b"user\0skewproof\0\0"
    with socket.create_connection(address(secured.sql_urls[0]), PATIENCE) as plain:
        plain.sendall(TLS_REQUEST + start)
        assert plain.recv(1) == b""
    with socket.create_connection(address(secured.sql_urls[0]), PATIENCE) as plain:
        plain.sendall(TLS_REQUEST)
        assert plain.recv(1) == b"S"
        with secured.credentials.trust().wrap_socket(plain, server_hostname="localhost") as connection:
            connection.sendall(start + b"Q" + struct.pack("!i", 13) + b"SELECT 1\0")
            assert b"28P01" in b"".join(iter(lambda: connection.recv(1000), b""))


ADMINISTRATION = [
    "CREATE STREAM more (n INT)",
    "CREATE MATERIALIZED VIEW more AS SELECT n FROM wages",
    "DROP MATERIALIZED VIEW total",
    "DROP STREAM sales CASCADE",
    "SELECT skewproof.drain('worker-0')",
    "INSERT INTO wages VALUES (1)",
    'INSERT INTO "Sales" VALUES (1)',
]
READING = [
    "SELECT * FROM total",
    "SELECT SUM(records) FROM total",
    "SELECT * FROM skewproof.nodes",
    "SELECT * FROM pg_catalog.pg_class",
    "EXPLAIN SELECT n FROM wages",
    "COPY total TO STDOUT",
    "COPY (SUBSCRIBE (SELECT * FROM total)) TO STDOUT",
]


@pytest.mark.parametrize("gateway", [0, 1])
def test_sql_needs_the_role(secured, gateway):
    for user, statements in [("reader", ["INSERT INTO sales VALUES (1)"]), ("producer", READING)]:
        with secured.connect(gateway, user, options="-c session_authorization=skewproof") as connection:
            for statement in statements + ADMINISTRATION:
                for text, prepare in [(statement, True), (f"SHOW timezone; {statement}", False)]:
                    with pytest.raises(psycopg.errors.InsufficientPrivilege):
                        connection.execute(text, prepare=prepare)
    with secured.connect(gateway, "producer") as producer, secured.connect(gateway, "reader") as reader:
        producer.pgconn.prepare(b"peek", b"SELECT * FROM total")
        assert producer.pgconn.describe_prepared(b"peek").nfields == 0
        (before,) = reader.execute("SELECT * FROM total").fetchone()
        producer.execute("INSERT INTO sales VALUES (%s)", [1])
        assert reader.execute("SELECT * FROM total").fetchone() == (before + 1,)


@pytest.mark.parametrize("gateway", [0, 1])
def test_http_needs_tls_a_token_and_the_role(secured, stranger, gateway):
    def status(method, path, user=None, body=RECORD, **headers):
        return secured.request(method, path, body, {"Content-Type": NDJSON, **headers}, gateway, user)[0]

    admin, reader = secured.tokens["skewproof"], secured.tokens["reader"]
    with pytest.raises((http.client.HTTPException, ConnectionError)):
        Cluster.request(secured, "GET", "/healthz", gateway=gateway)
    wrong = ["", "skewproof.", "node.", admin[:-1], stranger.tokens["skewproof"], reader.replace("reader", "skewproof")]
    for method, path in [*READS, ("POST", records("sales")), ("GET", "/v1/unheard-of"), ("DELETE", "/v1/subscribe")]:
        assert status(method, path) == 401
        assert status(method, path, Authorization=f"Basic {admin}") == 401
        assert {status(method, path, Authorization=f"Bearer {token}") for token in wrong} == {401}
    assert status("POST", records("sales"), body=RECORD * 1_000_000) == 401

    assert {status(method, path, "producer") for method, path in READS} == {403}
    assert {status("POST", path, "reader") for path in [records("sales"), "/v1/unheard-of"]} == {403}
    assert {status("POST", records(name), "producer") for name in ["wages", "Sales", "%77ages", "absent"]} == {403}

    assert not {status(method, path, "reader") for method, path in READS if path != SUBSCRIBE} & {401, 403}
    assert status("POST", records("SALES", "allowed"), "producer") == 200
    assert {status("GET", path, body=None) for path in ["/", "/healthz"]} == {200}
    secured.sql("INSERT INTO wages VALUES (0)")
    secured.await_rows("SELECT producer FROM skewproof.producers WHERE producer IN ('allowed', 'refused')", [("allowed",)])


def test_a_removed_user_loses_its_sessions_and_subscriptions(secured):
    token = secured.credentials.add_user("leaver", "--read")
    eventually(lambda: secured.request("GET", "/absent", user="leaver")[0] == 404)
    events = secured.https()
    events.request("GET", SUBSCRIBE, headers={"Authorization": f"Bearer {token}"})
    answer = events.getresponse()
    assert answer.status == 200 and answer.readline()
    with secured.connect(user="reader") as stayer:
        with pytest.raises(psycopg.OperationalError), secured.connect(user="leaver") as leaver:
            with leaver.cursor().copy("COPY (SUBSCRIBE (SELECT * FROM total)) TO STDOUT") as changes:
                assert changes.read()
                secured.credentials.command("remove-user", "leaver")
                list(changes)
        answer.read()
        assert secured.request("GET", SUBSCRIBE, user="leaver")[0] == 401
        assert stayer.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize("path, body", [(records("wages", "late"), RECORD), ("/v1/sql", b"SELECT 1")], ids=["records", "sql"])
def test_a_request_that_a_removed_user_had_begun_is_refused(secured, path, body):
    token = secured.credentials.add_user("slow", "--administer", "--returning")
    status = lambda: secured.request("GET", "/absent", user="slow")[0]
    eventually(lambda: status() == 404)
    begun = secured.https()
    headers = {"Authorization": f"Bearer {token}", "Content-Length": str(len(body)), "Expect": "100-continue"}
    begun.request("POST", path, headers={"Content-Type": NDJSON, **headers})
    assert begun.sock.recv(100).startswith(b"HTTP/1.1 100")
    secured.credentials.command("remove-user", "slow")
    eventually(lambda: status() == 401)
    with suppress(OSError):
        begun.send(body)
    assert begun.getresponse().status == 401


def test_a_shared_folder_for_checkpoints_is_warned_of_and_left_open(tmp_path):
    shared = tmp_path / "shared"
    shared.mkdir()
    shared.chmod(0o1777)
    with Cluster(tmp_path / "cluster", "--checkpoints", shared, workers=1) as cluster:
        assert shared.stat().st_mode & 0o7777 == 0o1777
        assert "stays open to other accounts" in Path(cluster.node("worker-0")["output"]).read_text()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_is_warned_of_a_folder_that_another_account_owns(tmp_path):
    os.chown(tmp_path, 65534, 65534)
    assert "belongs to another account" in run(BINARY, "credentials", "init", tmp_path).stderr


def test_no_token_is_stored_and_keys_are_private(secured):
    folder = secured.credentials.directory
    files = [*folder.iterdir(), secured.directory / "cluster.json", *(secured.directory / "output").iterdir()]
    assert not any(token.split(".")[1] in file.read_text() for token in secured.tokens.values() for file in files)
    assert not any(file.stat().st_mode & 0o077 for file in folder.iterdir())
    assert "already has credentials" in run(BINARY, "credentials", "init", folder).stderr


def test_sql_cannot_touch_the_servers_files(secured, tmp_path):
    secret, target = tmp_path / "secret.csv", tmp_path / "target.csv"
    secret.write_text("n\n7654321\n")
    attempts = [
        f"SELECT * FROM '{secret}'",
        f'SELECT * FROM "{secret}"',
        f'SELECT * FROM "file://{secret}"',
        f"SELECT * FROM read_csv('{secret}')",
        f"SELECT pg_read_file('{secret}')",
        f"SELECT * FROM pg_ls_dir('{tmp_path}')",
        f"SELECT lo_import('{secret}')",
        f"COPY sales FROM '{secret}'",
        f"COPY total TO '{target}'",
        f"COPY (SELECT 1) TO '{target}'",
        f"COPY (SUBSCRIBE (SELECT * FROM total)) TO '{target}'",
        f"COPY total TO PROGRAM 'touch {target}'",
        f"EXPLAIN ANALYZE COPY (SELECT 1) TO '{target}'",
        f"CREATE EXTERNAL TABLE t (n INT) STORED AS CSV LOCATION '{secret}'",
        f"CREATE MATERIALIZED VIEW v AS SELECT * FROM '{secret}'",
        f"CREATE STREAM s (n INT) WITH (\"ssl.ca.location\" = '{secret}')",
        f"ATTACH '{target}' AS other",
    ]
    with secured.connect() as connection:
        for attempt in attempts:
            with pytest.raises(psycopg.DatabaseError) as refusal:
                connection.execute(attempt)
            assert refusal.value.sqlstate[:2] in ("0A", "42", "3F", "22"), attempt
            assert "7654321" not in str(refusal.value)
    assert list(tmp_path.iterdir()) == [secret]


def test_psql_and_curl_work_over_tls(secured):
    script = ["-c", "CREATE STREAM by_curl (n INT)", "-c", "CREATE MATERIALIZED VIEW curled AS SELECT n FROM by_curl"]
    token = secured.tokens["skewproof"]
    assert "SSL" in run("psql", "-X", secured.sql_urls[0], *script, "-c", r"\conninfo", PGPASSWORD=token).stdout
    flags = ["--cacert", secured.credentials.directory / "ca.pem", "--oauth2-bearer", token, "-H", "Content-Type: text/csv"]
    assert run("curl", "-f", *flags, "-d", "n\n7\n", secured.http_urls[0] + records("by_curl", "curl")).returncode == 0
    eventually(lambda: run("psql", "-XAt", secured.sql_urls[1], "-c", "SELECT * FROM curled", PGPASSWORD=token).stdout == "7\n")


def test_the_example_producer_works_over_tls(secured):
    line = [sys.executable, ROOT / "examples/send_lines.py", "sales", "example", *secured.http_urls]
    variables = {"SKEWPROOF_TOKEN": secured.tokens["producer"], "SSL_CERT_FILE": secured.credentials.directory / "ca.pem"}
    subprocess.run(line, input=RECORD * 3, env=variables, check=True, timeout=PATIENCE)
    secured.await_rows("SELECT next_sequence FROM skewproof.producers WHERE producer = 'example'", [(3,)])


def test_jdbc_works_over_tls(secured, tmp_path):
    copy = ["dependency:copy-dependencies", f"-DoutputDirectory={tmp_path}"]
    subprocess.run(["mvn", "-q", "-B", "-f", ROOT / "tests/clients/jdbc/pom.xml", *copy], check=True)
    url = "jdbc:" + secured.sql_urls[0].replace("skewproof@", "")

    def query(user, password, *statements):
        return run("java", "-cp", f"{tmp_path}/*", ROOT / "tests/clients/jdbc/Query.java", url, user, password, *statements).stdout.split()

    script = ["CREATE STREAM by_java (n INT)", "CREATE MATERIALIZED VIEW brewed AS SELECT n FROM by_java"]
    script += ["INSERT INTO by_java VALUES (5)", "SELECT * FROM brewed"]
    assert query("skewproof", secured.tokens["skewproof"], *script) == ["5"]
    assert query("reader", secured.tokens["reader"], "SELECT * FROM brewed", "DROP STREAM by_java CASCADE") == ["5", "42501"]
    assert query("reader", "guess", "SELECT 1") == ["28P01"]


def test_the_tools_feed_and_check_a_secured_cluster_through_crashes(secured):
    cluster = ["--cluster", secured.directory / "cluster.json"]
    feed = [BINARY, "generate", *cluster, "--create", "--rate", 20_000, "--seconds", 4]
    assert "permission denied" in run(*feed, SKEWPROOF_TOKEN=secured.tokens["reader"]).stderr
    with subprocess.Popen(list(map(str, feed))) as feeding:
        secured.await_rows("SELECT COUNT(*) > 0 FROM skewproof.views WHERE view = 'peaks'", [(True,)])
        secured.await_rows("SELECT COUNT(*) > 0 FROM peaks", [(True,)])
        for name in ["log-0", "worker-1"]:
            secured.kill(name)
    assert feeding.returncode == 0
    secured.await_rows("SELECT COUNT(*) > 0 FROM peaks", [(True,)])
    checked = run(BINARY, "reference", *cluster, "--view", "peaks")
    assert "is exact" in checked.stdout, checked.stderr


def test_nothing_listens_beyond_loopback_unless_secured_or_waived(stranger, tmp_path):
    # An address kept for examples: a command that gets as far as listening fails to.
    far = "192.0.2.1"
    node = [BINARY, "node", "--dir", tmp_path / "node", "--role"]
    commands = [
        [*node, "worker", "--listen", f"{far}:1"],
        [*node, "log", "--log-dir", tmp_path / "log", "--listen", f"{far}:1"],
        [*node, "gateway", "--sql-listen", f"{far}:1"],
        [BINARY, "up", "--dir", tmp_path / "up", "--listen", far],
    ]
    others = [
        [*node, "router", "--listen", "0.0.0.0:1"],
        [*node, "coordinator", "--listen", "[::]:1"],
        [*node, "gateway", "--http-listen", "0.0.0.0:1"],
    ]
    for command in commands + others:
        assert "refusing to listen" in run(*command).stderr
        assert "refusing to listen" in run(*command, SKEWPROOF_ALLOW_UNAUTHENTICATED_NETWORK="false").stderr
    for command in commands:
        for outcome in [
            run(*command, "--allow-unauthenticated-network"),
            run(*command, SKEWPROOF_ALLOW_UNAUTHENTICATED_NETWORK="1"),
            run(*command, "--credentials", stranger.directory),
        ]:
            assert "assign requested address" in outcome.stderr or "this host's address" in outcome.stderr
