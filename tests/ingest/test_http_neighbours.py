"""One producer's requests have no other's refused or held up. See journal/bug-unfinished-uploads.md."""

import contextlib
import select
import signal
import socket
from urllib.parse import urlsplit

from support.harness import CSV, NDJSON, PATIENCE, Cluster, eventually
from support.secured import Credentials, SecuredCluster

LARGEST = 16 << 20


def connect(cluster):
    url = urlsplit(cluster.http_urls[0])
    return socket.create_connection((url.hostname, url.port), PATIENCE)


def head(kind, length, more=""):
    return f"POST /v1/streams/s/records HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: {kind}\r\nContent-Length: {length}\r\n{more}\r\n".encode()


def test_unfinished_uploads_leave_room_for_small_bodies_and_for_other_users(tmp_path):
    credentials = Credentials(tmp_path / "credentials")
    token = credentials.add_user("ann", "--produce", "s")
    with SecuredCluster(tmp_path / "cluster", credentials, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (t TEXT)")

        def is_refused(user, length):
            # The unknown column has it rejected with 400 if there is room for it.
            status, answer = cluster.request("POST", "/v1/streams/s/records", b"u\n" + b"x" * length, {"Content-Type": CSV}, user=user)
            assert status in (400, 429), answer
            return status == 429

        def fill():
            upload = credentials.trust().wrap_socket(connect(cluster), server_hostname=urlsplit(cluster.http_urls[0]).hostname)
            stack.enter_context(upload).sendall(head(CSV, LARGEST, f"Authorization: Bearer {token}\r\n") + b"x" * (LARGEST - 1))

        for _ in range(31):
            fill()
        eventually(lambda: fill() or is_refused("ann", 5 << 20))
        assert not is_refused("skewproof", 5 << 20)
        assert not is_refused("ann", 100)


def swelling(numbers):
    return b'{"j":[%s1]}\n{"unknown":1}\n' % (b"1e1999," * numbers)


@contextlib.contextmanager
def overtaking_many(tmp_path, body):
    """Gives a cluster that has 500 such bodies to decode, and checks that most are left afterwards."""
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (j JSONB)")
        clients = [stack.enter_context(connect(cluster)) for _ in range(500)]
        answers = select.poll()
        # They all arrive at once.
        cluster.kill("gateway-0", signal.SIGSTOP)
        try:
            for client in clients:
                client.sendall(head(NDJSON, len(body)) + body)
                answers.register(client, select.POLLIN)
        finally:
            cluster.kill("gateway-0", signal.SIGCONT)
        assert answers.poll(PATIENCE * 1000)
        yield cluster
        assert len(answers.poll(0)) < len(clients) / 2


def test_small_bodies_that_swell_hold_up_no_other_request(tmp_path):
    with overtaking_many(tmp_path, swelling(8000)) as cluster:
        for _ in range(60):
            assert cluster.request("GET", "/healthz")[0] == 200


def test_large_bodies_hold_up_no_small_one(tmp_path):
    with overtaking_many(tmp_path, swelling(9500)) as cluster:
        for _ in range(3):
            body = b'{"j":1}\n' * 250 + b'{"unknown":1}\n'
            assert cluster.request("POST", "/v1/streams/s/records", body, {"Content-Type": NDJSON})[0] == 400
