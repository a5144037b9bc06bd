"""Faults with Kafka that are not cured yet. Each test states what should hold."""

import shutil
import socket
import struct
import threading
from contextlib import ExitStack, suppress

import pytest
from confluent_kafka import Producer

from harness import Cluster, Kafka
from test_kafka_changes import OneCopy
from test_kafka_topics import COUNTS, PROGRESS, Topic, once_each


@pytest.mark.xfail(reason="restored brokers use the same offsets and leader epochs again", strict=False)
def test_new_records_count_after_all_of_a_topics_brokers_are_restored_from_a_backup(tmp_path):
    def copy_disks(source, target):
        kafka.script("kill")
        for broker in kafka.directory.glob("broker-*"):
            shutil.rmtree(broker / target, ignore_errors=True)
            shutil.copytree(broker / source, broker / target)
        kafka.script("start")
        topic.producer = Producer({**topic.connection, "enable.idempotence": True})

    with Kafka(tmp_path / "kafka") as kafka, Cluster(tmp_path / "up", workers=2) as cluster:
        topic = Topic(kafka, partitions=1)
        topic.write(range(10))
        copy_disks("data", "backup")
        topic.write(range(10, 20))
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, once_each(range(20)))
        cluster.stop()
        copy_disks("backup", "data")
        topic.write(range(20, 40))
        cluster.start()
        cluster.await_rows(PROGRESS, [(30, "")])
        assert cluster.sql(COUNTS) == once_each(range(40))


@pytest.mark.xfail(reason="nothing records how much of a lost tail had been copied", strict=False)
def test_a_tail_that_was_lost_before_it_was_copied_counts_when_it_comes_back(tmp_path):
    with Kafka(tmp_path / "kafka") as kafka, Cluster(tmp_path / "up", workers=2) as cluster:
        topic = OneCopy(kafka)
        topic.write(range(10))
        size = topic.segment().stat().st_size
        topic.write(range(10, 30))
        longer = topic.history()
        topic.cut_to(size)
        topic.write(range(30, 35))
        topic.read_into(cluster)
        cluster.await_rows(PROGRESS, [(15, "")])
        topic.return_to(longer)
        cluster.await_rows(PROGRESS, [(30, "")])
        assert cluster.sql(COUNTS) == once_each(range(35))


class Relays(ExitStack):
    """Other addresses for the brokers. In one of their answers, `intact` is changed to `damaged`."""

    def __init__(self, kafka, intact, damaged):
        super().__init__()
        self.intact, self.damaged, self.has_struck = intact, damaged, False
        self.ports = {}
        for address in kafka.bootstrap.split(","):
            listener, port = self.enter_context(socket.create_server(("127.0.0.1", 0))), int(address.split(":")[1])
            self.callback(listener.shutdown, socket.SHUT_RDWR)
            self.ports[port] = listener.getsockname()[1]
            threading.Thread(target=self.accept, args=(listener, port), daemon=True).start()
        self.bootstrap = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())

    def accept(self, listener, port):
        with suppress(OSError):
            while True:
                client, broker = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                for ends in [(client, broker), (broker, client)]:
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, target):
        with suppress(OSError), target, source.makefile("rb") as incoming:
            while length := incoming.read(4):
                message = incoming.read(int.from_bytes(length, "big"))
                for ports in self.ports.items():
                    message = message.replace(*(b"127.0.0.1" + struct.pack("!i", port) for port in ports))
                if not self.has_struck and self.intact in message:
                    message, self.has_struck = message.replace(self.intact, self.damaged), True
                target.sendall(length + message)


@pytest.mark.xfail(reason="Kafka's checksums do not cover offsets", strict=False)
def test_a_bit_that_flips_in_an_offset_on_the_way_from_a_topic_changes_nothing(tmp_path, kafka):
    topic = Topic(kafka, partitions=1)
    topic.write([0])
    topic.write(range(1, 40))
    # A batch starts with its offset in eight bytes. The rest of its header tells it from other bytes.
    segments = kafka.directory.glob(f"broker-*/data/{topic.name}-0/{0:020}.log")
    header = max(segment.read_bytes()[:21] for segment in segments)
    flipped = struct.pack("!q", 16) + header[8:]
    with Relays(kafka, header, flipped) as relays, Cluster(tmp_path, workers=2) as cluster:
        topic.connection = {"bootstrap.servers": relays.bootstrap}
        topic.read_into(cluster)
        cluster.await_rows(PROGRESS, [(40, "")])
        assert relays.has_struck
        assert cluster.sql(COUNTS) == once_each(range(40))
