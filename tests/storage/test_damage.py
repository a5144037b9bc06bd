"""One byte is damaged at a random place in each kind of stored data, again and again, on real processes.

No answer may be wrong, and nothing may be lost that has a good copy. Clusters run side by side, and each is
damaged several times. Set SKEWPROOF_DAMAGE_SEED to draw other places.
"""

import contextlib
import os
import shutil
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from random import Random

import psycopg
import pytest
from confluent_kafka.admin import AdminClient

from support.damage import BadByte, Ledger, side_by_side
from support.harness import PATIENCE, Kafka, eventually

SEED = os.environ.get("SKEWPROOF_DAMAGE_SEED", "1")
CLUSTERS = 7
TOPICS = ("input", "control")


@contextlib.contextmanager
def ledgers(directory, kafka=None):
    """Running clusters, each with some input."""
    with contextlib.ExitStack() as stack:

        def start(number):
            flags = ["--kafka-prefix", f"c{number}"] if kafka else []
            ledger = stack.enter_context(Ledger(directory / f"c{number}", *flags, kafka=kafka))
            ledger.feed(12)
            return ledger

        yield side_by_side(start, range(CLUSTERS))


def damage_rows(ledger):
    with contextlib.suppress(psycopg.OperationalError):
        return ledger.sql("SELECT holder, log_partition, has_good_copy FROM skewproof.log_damage")


def test_70_bad_bytes_on_one_kafka_broker_cost_nothing(tmp_path):
    """Each round damages every cluster's input and control log on one broker. Nobody mends them."""
    random = Random(SEED)
    with Kafka(tmp_path / "kafka") as kafka, ledgers(tmp_path, kafka) as clusters:
        for outage in (None, "kill one", "stop all", None, "kill all"):
            victim = random.randint(1, 3)
            data = kafka.directory / f"broker-{victim}/data"
            if outage:
                kafka.script(outage.split()[0], *([victim] if outage.endswith("one") else []))
            bytes_ = []
            for prefix in (f"c{number}-{topic}" for number in range(CLUSTERS) for topic in TOPICS):
                files = [data.glob(f"{prefix}-*/{name}") for name in ("*.log", "*.index", "leader-epoch-checkpoint")]
                bytes_.append(BadByte(sorted(file for found in files for file in found), random))
            if outage:
                kafka.script("start")

            def use(ledger):
                ledger.restart("gateway-0")
                ledger.feed()
                ledger.read_all_input()
                ledger.assert_whole()

            side_by_side(use, clusters)
            # The next round may damage another broker, so this one must have mended itself.
            eventually(lambda: not any(byte.is_there() for byte in bytes_ if byte.file.suffix == ".log"))
            kafka.script("wait")
        side_by_side(Ledger.read_all_input, clusters)


def test_70_bad_bytes_in_the_embedded_log_stop_its_readers_until_the_file_is_restored(tmp_path):
    def damage_ten_times(ledger):
        random, log = Random(f"{SEED} {ledger.directory.name}"), ledger.node("log-0")

        def stop_log():
            logs[-1].kill()
            logs[-1].wait()

        def start_log():
            """Unlike `revive`, this allows for a node that refuses to start."""
            with open(log["output"], "a") as output:
                logs.append(subprocess.Popen(log["command"], stdout=output, stderr=output))
            ledger.by_hand.append(logs[-1])

        def is_noticed(topic):
            if logs[-1].poll() is not None:
                return "the log is damaged" in open(log["output"]).readlines()[-1]
            if topic == "control":
                return "control-0 is damaged" in ledger.readiness()[1]
            return any(row[0] == "the embedded log" and not row[2] for row in damage_rows(ledger) or [])

        logs = []
        ledger.kill("log-0")
        start_log()
        for topic in 5 * TOPICS:
            stop_log()
            byte = BadByte(sorted(ledger.directory.glob(f"log/{topic}-*/*.segment")), random)
            start_log()
            if topic == "control":
                ledger.restart("gateway-0")
            with ThreadPoolExecutor(1) as pool:
                reading = pool.submit(ledger.read_all_input)
                try:
                    # A byte in an entry that is trimmed, or that holds no record, need never be read.
                    eventually(lambda: reading.done() or is_noticed(topic))
                finally:
                    stop_log()
                    byte.restore()
                    start_log()
                reading.result()
            ledger.feed()
            ledger.assert_whole()
            eventually(lambda: damage_rows(ledger) == [])

    with ledgers(tmp_path) as clusters:
        side_by_side(damage_ten_times, clusters)


def leader_of_some_input(kafka):
    """A broker that leads an input partition with records in it. Producers are spread by a secret
    hash, so a partition may well be empty, and readers never meet damage on a follower."""
    topics = AdminClient({"bootstrap.servers": kafka.bootstrap}).list_topics(timeout=PATIENCE).topics
    files = sorted(kafka.directory.glob("broker-*/data/*-input-*/*.log"))
    topic, _, partition = next(file for file in files if file.stat().st_size).parent.name.rpartition("-")
    return topics[topic].partitions[int(partition)].leader


def test_a_damaged_leader_is_read_round_and_named_until_it_is_replaced(tmp_path):
    """The brokers are unguarded, as a managed service's are, so none mends itself."""
    with Kafka(tmp_path / "kafka", "--unguarded") as kafka, Ledger(tmp_path / "cluster", kafka=kafka) as ledger:
        ledger.feed(4)
        leader = leader_of_some_input(kafka)
        data = kafka.directory / f"broker-{leader}/data"
        damaged = [file for file in data.glob("*-input-*/*.log") if file.stat().st_size]
        for path in damaged:
            with open(path, "r+b") as file:
                (length,) = struct.unpack("!8xi", file.read(12))
                file.seek(length)
                file.write(b"damage")
        ledger.read_all_input()
        rows = eventually(lambda: damage_rows(ledger))
        assert {(holder, has_good_copy) for holder, _, has_good_copy in rows} == {(f"broker {leader}", True)}
        metric = f'skewproof_log_damage{{holder="broker {leader}",'.encode()
        eventually(lambda: metric in ledger.request("GET", "/metrics")[1])
        warning = f"on broker {leader}. It is read from another broker"
        assert warning in open(ledger.node("router-0")["output"]).read()

        kafka.script("kill", leader)
        shutil.rmtree(data)
        kafka.script("format", leader)
        kafka.script("start", leader, "--unguarded")
        eventually(lambda: damage_rows(ledger) == [])
        ledger.feed()
        ledger.read_all_input()


@pytest.mark.parametrize("lost", ["control", "input"])
@pytest.mark.parametrize("restarts", [True, False], ids=["all-restart", "nodes-keep-running"])
def test_a_halt_ends_when_the_whole_log_is_put_back(tmp_path, lost, restarts):
    with Ledger(tmp_path / "cluster") as ledger:
        log, old, whole = ledger.directory / "log", tmp_path / "old", tmp_path / "whole"

        @contextlib.contextmanager
        def stopped():
            names = [node["id"] for node in ledger.nodes() if restarts or node["role"] == "log"]
            for name in names:
                ledger.kill(name)
            yield
            for name in names:
                ledger.revive(name)

        def put_back(copy, pattern):
            for folder in copy.glob(pattern):
                shutil.rmtree(log / folder.name)
                shutil.copytree(folder, log / folder.name)

        ledger.feed()
        with stopped():
            shutil.copytree(log, old)
        ledger.feed()
        ledger.read_all_input()
        with stopped():
            shutil.copytree(log, whole)
            put_back(old, f"{lost}-*")
        eventually(lambda: "halted" in ledger.readiness()[1])
        with pytest.raises(psycopg.Error, match="halted"):
            ledger.sql("SELECT * FROM totals")

        with stopped():
            # Nodes that kept running have gone on logging versions, so their control log must stay.
            put_back(whole, "*-*" if restarts else f"{lost}-*")
        eventually(lambda: ledger.readiness()[0] == 200)
        ledger.assert_whole()
        ledger.feed()
        ledger.read_all_input()
