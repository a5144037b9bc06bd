"""Real clusters for the end-to-end tests, reached only as a user would reach them."""

import http.client
import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import quote, urlsplit

import psycopg
import pyarrow as pa

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("SKEWPROOF_BIN", str(ROOT / "target/debug/skewproof"))
ARROW, NDJSON, CSV = "application/vnd.apache.arrow.stream", "application/x-ndjson", "text/csv"
# Every wait ends as soon as it can. This bounds it, generously enough for two busy cores.
PATIENCE = 120


def eventually(attempt, seconds=PATIENCE):
    """The first true result of `attempt`."""
    deadline = time.monotonic() + seconds
    while not (result := attempt()):
        assert time.monotonic() < deadline, f"still not so after {seconds} s"
        time.sleep(0.05)
    return result


def patiently(action):
    """The result of `action`, which is tried again while a busy cluster refuses it or its view lags."""

    def attempt():
        try:
            return [action()]
        except psycopg.errors.InsufficientResources as error:
            if not ("nothing was saved" in str(error) or "is lagging" in str(error)):
                raise

    return eventually(attempt)[0]


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def has_lost_its_pid(node):
    """Whether a node's process id now belongs to another process. A process that is ending has no command line."""
    try:
        words = Path(f"/proc/{node['pid']}/cmdline").read_bytes()
    except OSError:
        return False
    return bool(words) and os.fsencode(node["dir"]) not in words.split(b"\0")


def has_ended(node):
    """Whether every thread of a node has ended. Its ports stay taken until the last one has."""
    return has_lost_its_pid(node) or (not is_running(node["pid"]) and threads(node["pid"]) <= 1)


def has_stopped(pid):
    """One thread takes SIGSTOP, and until that one has had its turn on a core, all the others run on."""

    def runs(task):
        try:
            return (task / "stat").read_text().rpartition(")")[2].split()[0] not in "TtZX"
        except OSError:
            return False

    try:
        return not any(map(runs, list(Path(f"/proc/{pid}/task").iterdir())))
    except OSError:
        return True


def threads(pid):
    try:
        return len(os.listdir(f"/proc/{pid}/task"))
    except OSError:
        return 0


_port_holders = []


def reserve_port():
    """A loopback port that the kernel gives to nobody else while the tests run, although a server can listen on it."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    _port_holders.append(holder)
    return holder.getsockname()[1]


def ndjson(records):
    return "".join(json.dumps(record) + "\n" for record in records).encode()


def arrow(table):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


class Kafka:
    """Three real brokers, run by scripts/kafka."""

    def __init__(self, directory, *flags):
        self.directory, self.flags = directory, flags

    def script(self, command, *arguments):
        line = [ROOT / "scripts/kafka", command, self.directory, *map(str, arguments)]
        return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout

    def __enter__(self):
        try:
            self.bootstrap = json.loads(self.script("start", "--json", *self.flags))["bootstrap"]
        except BaseException:
            self.script("kill")
            raise
        return self

    def __exit__(self, *_):
        self.script("kill")


class Cluster:
    """One `skewproof up`. As a context manager it is started, and then stopped whatever happens."""

    def __init__(self, directory, *flags, workers=3, kafka=None):
        self.directory = Path(directory)
        self.flags = ["--workers", workers, *flags, *(["--kafka", kafka.bootstrap] if kafka else [])]
        self.flags += ["--kafka-durable"] if "--unguarded" in getattr(kafka, "flags", ()) else []
        self.process = None
        self.by_hand = []

    def __enter__(self):
        try:
            return self.start()
        except BaseException:
            self.stop()
            raise

    def __exit__(self, *_):
        self.stop()

    def command(self):
        return [BINARY, "up", "--dir", str(self.directory), *map(str, self.flags)]

    def start(self):
        """Starts `up`, for the first time or again, and waits until it is ready."""
        (self.directory / "cluster.json").unlink(missing_ok=True)
        self.process = subprocess.Popen(self.command())

        def is_ready():
            assert self.process.poll() is None, "`up` ended before it was ready"
            return (self.directory / "cluster.json").exists()

        eventually(is_ready)
        info = self.info()
        self.sql_urls, self.http_urls = info["sql"], info["http"]
        return self

    def stop(self):
        """Sends SIGTERM, and returns the exit code."""
        self.process.terminate()
        try:
            return self.process.wait(PATIENCE)
        finally:
            for process in [self.process, *self.by_hand]:
                process.kill()
                process.wait()

    def crash(self):
        """SIGKILL for `up` and every node. Waits for them all to end."""
        nodes = [node for node in self.nodes() if not has_ended(node)]
        self.process.kill()
        for node in nodes:
            try:
                os.kill(node["pid"], signal.SIGKILL)
            except ProcessLookupError:
                pass
        self.process.wait()
        eventually(lambda: all(map(has_ended, nodes)))

    def info(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def nodes(self, role=None):
        return [node for node in self.info()["nodes"] if role in (None, node["role"])]

    def node(self, name):
        return next(node for node in self.nodes() if node["id"] == name)

    def kill(self, name, number=signal.SIGKILL):
        """Signals a node, and waits until SIGKILL or SIGSTOP has taken effect. Returns its process id."""
        node = self.node(name)
        if has_lost_its_pid(node):
            raise ProcessLookupError(f"{name} has ended")
        os.kill(node["pid"], number)
        if number == signal.SIGKILL:
            eventually(lambda: has_ended(node))
        if number == signal.SIGSTOP:
            eventually(lambda: has_stopped(node["pid"]))
        return node["pid"]

    def revive(self, name, may_end=False):
        """Runs a dead node's command, as an operator would under --no-restart."""
        node = self.node(name)
        with open(node["output"], "a") as output:
            self.by_hand.append(subprocess.Popen(node["command"], stdout=output, stderr=output))
        eventually(lambda: self.node(name)["pid"] == self.by_hand[-1].pid or (may_end and self.by_hand[-1].poll()))

    def connect(self, gateway=0):
        return psycopg.connect(self.sql_urls[gateway], autocommit=True, connect_timeout=PATIENCE)

    def sql(self, statement, parameters=None, gateway=0):
        """The rows of one statement, or None if it returns none."""
        with self.connect(gateway) as connection:
            cursor = connection.execute(statement, parameters)
            return cursor.fetchall() if cursor.description else None

    def await_rows(self, query, expected, gateway=0):
        """Waits until `query` gives `expected`, through any errors that a fault causes meanwhile."""
        deadline = time.monotonic() + PATIENCE
        while True:
            try:
                found = self.sql(query, gateway=gateway)
            except psycopg.OperationalError as error:
                found = error
            if found == expected:
                return
            assert time.monotonic() < deadline, f"{query}: expected {expected}, found {found}"
            time.sleep(0.05)

    def request(self, method, path, body=None, headers=None, gateway=0):
        """One HTTP request: its status and its body."""
        connection = http.client.HTTPConnection(urlsplit(self.http_urls[gateway]).netloc, timeout=PATIENCE)
        try:
            connection.request(method, path, body, headers or {})
            answer = connection.getresponse()
            return answer.status, answer.read()
        finally:
            connection.close()

    def post(self, stream, producer, sequence, body, kind=NDJSON, gateway=0):
        """One attempt to save records: its status and JSON. The status is None if no answer came."""
        path = f"/v1/streams/{stream}/records?producer={quote(producer)}&sequence={sequence}"
        try:
            status, answer = self.request("POST", path, body, {"Content-Type": kind}, gateway)
        except (OSError, http.client.HTTPException) as error:
            return None, {"error": repr(error)}
        return status, json.loads(answer)

    def produce(self, stream, producer, sequence, body, kind=NDJSON, gateway=0):
        """Saves records, retrying as a producer must."""

        def is_saved():
            status, answer = self.post(stream, producer, sequence, body, kind, gateway)
            assert status in (200, 429, 503, None), answer
            return status == 200

        eventually(is_saved)
