"""The Rust library and the Python example, each through its `send_lines` program."""

import http.server
import re
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from support.harness import BINARY, PATIENCE, ROOT, Cluster, ndjson

REPORT = r"saved (\d+) records\ndiscarded (\d+) duplicates"
SCHEMA = """CREATE STREAM s (n BIGINT);
            CREATE MATERIALIZED VIEW counts AS SELECT COUNT(*), COUNT(DISTINCT n) AS apart, SUM(n) FROM s"""


@pytest.fixture(params=["rust", "python"])
def send_lines(request):
    if request.param == "python":
        return [sys.executable, ROOT / "examples/send_lines.py"]
    built = Path(BINARY).parent / "examples/send_lines"
    return [built] if built.exists() else ["cargo", "run", "-qp", "skewproof-producer", "--example", "send_lines"]


def lines(numbers):
    return ndjson({"n": n} for n in numbers)


def test_each_record_counts_once_through_killed_gateways_and_a_killed_producer(tmp_path, send_lines):
    with Cluster(tmp_path, "--gateways", 2, "--no-restart") as cluster:
        cluster.sql(SCHEMA)
        command = [*send_lines, "s", "a name & more", *cluster.http_urls]
        producer = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0, cwd=ROOT)
        written, enough = 0, threading.Event()

        def keep_writing():
            nonlocal written
            while not enough.wait(0.01):
                producer.stdin.write(lines(range(written, written + 300)))
                written += 300

        def await_more(gateway):
            cluster.await_rows(f"SELECT count > {written} FROM counts", [(True,)], gateway)

        writer = threading.Thread(target=keep_writing, daemon=True)
        writer.start()
        try:
            await_more(gateway=0)
            cluster.kill("gateway-0")
            await_more(gateway=1)
            cluster.kill("gateway-1")
            cluster.revive("gateway-0")
            await_more(gateway=0)
            enough.set()
            writer.join(PATIENCE)
            [(count, apart, total)] = cluster.sql("SELECT * FROM counts")
            assert (apart, total) == (count, sum(range(count)))
        finally:
            producer.kill()
            producer.wait()

        # Started again on the same input and a little more, it batches differently.
        numbers = range(written + 1000)
        again = subprocess.run(command, input=lines(numbers), stdout=subprocess.PIPE, timeout=PATIENCE, cwd=ROOT)
        saved, discarded = map(int, re.match(REPORT, again.stdout.decode()).groups())
        assert again.returncode == 0 and saved + discarded == len(numbers) and count <= discarded <= written
        cluster.await_rows("SELECT * FROM counts", [(len(numbers), len(numbers), sum(numbers))])


def test_a_producer_that_starts_again_at_0_is_not_told_that_its_records_were_saved(cluster, send_lines):
    cluster.sql("DROP STREAM IF EXISTS restarted; CREATE STREAM restarted (n BIGINT)")

    def send(numbers):
        command = [*send_lines, "restarted", "p", *cluster.http_urls]
        return subprocess.check_output(command, input=lines(numbers), timeout=PATIENCE, cwd=ROOT).decode()

    assert send(range(10)) == "saved 10 records\n"
    assert re.match(REPORT, send(range(100, 113))).groups() == ("3", "10")


def test_a_bad_record_stops_the_producer_with_the_reason(cluster, send_lines):
    cluster.sql("CREATE STREAM IF NOT EXISTS strict (n BIGINT)")
    command = [*send_lines, "strict", "p", *cluster.http_urls]
    ended = subprocess.run(command, input=lines(["one"]), capture_output=True, timeout=PATIENCE, cwd=ROOT)
    assert ended.returncode != 0 and b"expected BIGINT" in ended.stderr


def test_a_decimal_keeps_every_digit(cluster, send_lines):
    cluster.sql("DROP STREAM IF EXISTS sums CASCADE; CREATE STREAM sums (d DECIMAL(22,2))")
    cluster.sql("CREATE MATERIALIZED VIEW owed AS SELECT d::text FROM sums")
    command = [*send_lines, "sums", "p", *cluster.http_urls]
    subprocess.run(command, input=b'{"d": 12345678901234567890.12}\n', check=True, timeout=PATIENCE, cwd=ROOT)
    cluster.await_rows("SELECT * FROM owed", [("12345678901234567890.12",)])


def test_a_redirect_is_not_taken_for_a_saved_batch(send_lines):
    """See journal/bug-redirected-producer.md."""

    class SignIn(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.answer(302)

        def do_GET(self):
            self.answer(200)

        def answer(self, status):
            self.send_response(status)
            self.send_header("Location", "/sign-in")
            self.send_header("Content-Length", "0")
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), SignIn) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        command = [*send_lines, "s", "p", f"http://127.0.0.1:{proxy.server_port}"]
        ended = subprocess.run(command, input=b'{"k": 1}\n', capture_output=True, timeout=PATIENCE)
        proxy.shutdown()
    assert ended.returncode != 0 and b"302" in ended.stderr
