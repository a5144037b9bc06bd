"""`skewproof deploy`, with loopback addresses for machines and this file in the place of systemd."""

import os
import random
import shutil
import subprocess
import sys
import threading
from collections import Counter

import psycopg
import pytest

from support.harness import BINARY, PATIENCE, ROOT, Kafka, eventually

sys.path.append(str(ROOT / "examples"))
from send_lines import Producer

EXAMPLE = (ROOT / "deploy/cluster.toml").read_text().replace("/usr/local/bin/skewproof", BINARY)


def deploy(directory, description):
    (directory / "cluster.toml").write_text(description)
    command = [BINARY, "deploy", directory / "cluster.toml", "--out", directory / "units"]
    return subprocess.run(command, capture_output=True, text=True)


def setting(unit, name):
    lines = unit.read_text().replace("\\\n", " ").splitlines()
    return next(line.removeprefix(f"{name}=") for line in lines if line.startswith(f"{name}="))


def test_the_variables_of_the_shell_do_not_stand_in_for_settings(tmp_path, monkeypatch):
    monkeypatch.setenv("SKEWPROOF_CREDENTIALS", str(tmp_path))
    description = """
        program = "/usr/local/bin/skewproof"
        settings = { kafka = "k1:9092", checkpoints = "/mnt/store" }
        machines = [{ hosts = ["h1"], coordinator = true, gateway = true, routers = 1, workers = 1 }]"""
    run = deploy(tmp_path, description)
    assert run.returncode != 0 and "credentials" in run.stderr


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_systemd_accepts_the_units_of_the_example(tmp_path):
    assert deploy(tmp_path, EXAMPLE).returncode == 0
    assert len(list(tmp_path.glob("units/*/skewproof-worker-*.service"))) == 200
    for host in ["front1", "w10"]:
        units = sorted((tmp_path / "units" / host).iterdir())
        assert sorted(setting(units[-1], "Wants").split()) == [unit.name for unit in units[:-1]]
        verdict = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
        assert verdict.returncode == 0 and "skewproof" not in verdict.stderr, verdict.stderr


def test_a_unit_waits_for_its_machines_checkpoint_folder_and_may_write_to_it(tmp_path):
    assert deploy(tmp_path, EXAMPLE.replace("memory-limit-mib = 4096", 'checkpoints = "/mnt/c"')).returncode == 0
    unit = tmp_path / "units/w1/skewproof-worker-0.service"
    assert setting(unit, "RequiresMountsFor") == setting(unit, "ReadWritePaths") == "/mnt/c"


@pytest.mark.parametrize(
    "right, wrong, complaint",
    [
        ("memory-limit-mib", "memory-limit", "worker-0 on w1: unexpected argument '--memory-limit'"),
        ("input-partitions = 12", "input-partitions = 0", "invalid value '0'"),
        ("input-partitions = 12", 'kafka-prefix = "a%b"', "unusual character"),
        ("workers = 20", "worker = 20", "unknown field `worker`"),
        ('credentials = "/etc/skewproof"', "", "without authentication"),
        ("s3://example-bucket/skewproof", "saved", "needs an absolute path"),
        ('"s3://example-bucket/skewproof"', '"/mnt/c"\ncheckpoints-settings = "/etc/s3"', "a folder has no settings"),
        ("gateway = true", "", "no machine has a gateway"),
        ('"w2"', '"w1"', "w1 has worker-0 twice"),
        ('"w2"', '"../w2"', "neither a host's name nor an IP address"),
    ],
)
def test_a_mistake_is_named_and_nothing_is_written(tmp_path, right, wrong, complaint):
    outcome = deploy(tmp_path, EXAMPLE.replace(right, wrong))
    assert outcome.returncode == 1 and complaint in outcome.stderr
    assert not (tmp_path / "units").exists()


@pytest.mark.parametrize(
    "remedy", ["", ', credentials = "/etc/keys"', ', kafka-settings = "/etc/tls"', ", allow-unauthenticated-network = true"]
)
def test_brokers_beyond_loopback_need_authentication(tmp_path, remedy):
    """The nodes themselves listen only on loopback, and the files that they name are not on this machine."""
    description = f"""
        program = "/usr/local/bin/skewproof"
        settings = {{ kafka = "0.0.0.0:1", checkpoints = "/mnt/store" {remedy} }}
        machines = [{{ hosts = ["127.0.0.1"], coordinator = true, gateway = true, routers = 1, workers = 1 }}]"""
    outcome = deploy(tmp_path, description)
    assert ("refusing to use Kafka at 0.0.0.0:1" in outcome.stderr) == (not remedy)
    assert (outcome.returncode == 0) == (tmp_path / "units").exists() == bool(remedy)


class Service:
    """A unit, run as systemd would run it."""

    def __init__(self, unit):
        self.unit, self.command = unit, setting(unit, "ExecStart").split()
        self.name = next(word for word in self.command if word.startswith("--name=")).removeprefix("--name=")
        self.start()

    def start(self):
        variable, value = setting(self.unit, "Environment").replace("%S", str(self.unit.parent)).split("=")
        with open(self.unit.with_suffix(".log"), "a") as log:
            self.process = subprocess.Popen(self.command, env={**os.environ, variable: value}, stderr=log)

    def stop(self):
        self.process.terminate()
        return self.process.wait(PATIENCE)


@pytest.fixture
def deployed(tmp_path):
    """Brokers of its own, two front machines and two of workers."""
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    fronts, services = [f"{network}.1", f"{network}.2"], []
    with Kafka(tmp_path / "kafka") as kafka:
        description = f"""
            program = "{BINARY}"
            settings = {{ kafka = "{kafka.bootstrap}", input-partitions = 4, checkpoints = "{tmp_path}/checkpoints", checkpoint-interval-ms = 2000 }}
            machines = [
                {{ hosts = {fronts}, coordinator = true, gateway = true, routers = 1 }},
                {{ hosts = ["{network}.3", "{network}.4"], workers = 2 }},
            ]"""
        assert deploy(tmp_path, description).returncode == 0
        try:
            services.extend(map(Service, sorted(tmp_path.glob("units/*/*.service"))))
            yield kafka, fronts, services
        finally:
            for service in services:
                service.process.kill()
                service.process.wait()


def sql(host, statement):
    """Its rows, or None if the cluster cannot answer just now."""
    try:
        with psycopg.connect(f"postgresql://skewproof@{host}:6875", autocommit=True) as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []
    except psycopg.OperationalError:
        return None


def test_a_rolling_restart_of_every_node_and_broker_under_load_loses_nothing(deployed):
    kafka, fronts, services = deployed
    producers = {stream: Producer([f"http://{host}:6876" for host in fronts], stream) for stream in "ab"}
    enough = threading.Event()

    def key(n):
        return 0 if n % 2 else n % 101

    def keep_sending(producer):
        while not enough.wait(0.02):
            for n in range(producer.saved, producer.saved + 200):
                producer.send({"k": key(n), "n": n})
            producer.flush()

    def answer():
        """The view over the records acknowledged so far."""
        sums, counts = Counter(), [Counter(map(key, range(p.saved))) for p in producers.values()]
        for n in range(producers["a"].saved):
            sums[key(n)] += n
        return [(k, counts[0][k] * counts[1][k], sums[k] * counts[1][k]) for k in range(101)]

    def await_health():
        """Every node has joined, and each gateway shows records that were sent after that."""
        joined = "SELECT node FROM skewproof.nodes WHERE state IN ('up', 'standby')"
        eventually(lambda: sorted(sql(fronts[0], joined) or []) == sorted((s.name,) for s in services))
        sent = producers["a"].saved + 200
        for host in fronts:
            eventually(lambda: sql(host, f"SELECT MAX(newest) >= {sent} FROM pairs") == [(True,)])

    eventually(lambda: sql(fronts[0], "SELECT * FROM skewproof.streams") == [])
    schema = """CREATE STREAM a (k INT, n BIGINT); CREATE STREAM b (k INT, n BIGINT);
                CREATE MATERIALIZED VIEW pairs AS SELECT a.k, COUNT(*) AS count, SUM(a.n) AS total,
                MAX(a.n) AS newest FROM a JOIN b ON a.k = b.k GROUP BY a.k"""
    assert sql(fronts[0], schema) == []
    senders = [threading.Thread(target=keep_sending, args=[p], daemon=True) for p in producers.values()]
    for sender in senders:
        sender.start()
    try:
        await_health()
        for service in services:
            assert service.stop() == 0
            service.start()
            await_health()
        for broker in [1, 2, 3]:
            kafka.script("restart", broker)
            kafka.script("wait")
            await_health()
        assert all(sender.is_alive() for sender in senders)
    finally:
        enough.set()
    for sender in senders:
        sender.join(PATIENCE)
    expected = answer()
    for host in fronts:
        eventually(lambda: sql(host, "SELECT k, count, total FROM pairs ORDER BY k") == expected)
    assert all(service.process.poll() is None for service in services)
    print({stream: producer.saved for stream, producer in producers.items()})
