"""Relays in front of brokers, and a topic whose history is rewritten."""

import json
import shutil
import socket
import struct
import threading
import time
from contextlib import ExitStack, suppress

import pytest

from support.followed_topics import await_stop
from support.harness import PATIENCE, Cluster, Kafka, eventually
from support.own_topics import OneCopy
from support.topics import COUNTS, PROGRESS


@pytest.fixture(scope="module")
def own_kafka(tmp_path_factory):
    """Brokers that these tests may restart."""
    with Kafka(tmp_path_factory.mktemp("kafka")) as brokers:
        yield brokers


def copy_disks(kafka, topic, source, target):
    kafka.script("kill")
    for broker in kafka.directory.glob("broker-*"):
        shutil.rmtree(broker / target, ignore_errors=True)
        shutil.copytree(broker / source, broker / target)
    kafka.script("start")
    topic.producer = topic.new_producer()


def copy_a_topic_that_is_rewritten_within_an_epoch(directory, kafka, millis_later):
    """Returns what the stream has of the numbers below 40, and the offsets at which its rejects tell of a rewrite.

    Its reads must have stopped, and are resumed.
    """

    def write(target, numbers, millis):
        for n in numbers:
            target.producer.produce(target.name, json.dumps({"n": n}), timestamp=millis)
        assert target.producer.flush(PATIENCE) == 0

    def two_histories():
        """Nothing, if a busy broker lost the lead while they were written."""
        topic, other, now = OneCopy(kafka), OneCopy(kafka), int(1000 * time.time())
        write(topic, range(20), now)
        write(other, range(10), now)
        write(other, range(20, 40), now + millis_later)
        epochs = {header[12:16] for it in (topic, other) for header in batch_headers(kafka, it.name)}
        return len(epochs) == 1 and (topic, other)

    with Cluster(directory, workers=2) as cluster:
        topic, other = eventually(two_histories)
        topic.read_into(cluster)
        cluster.await_rows(PROGRESS, [(20, "")])
        cluster.stop()
        topic.return_to(dict(zip(topic.history(), other.history().values(), strict=False)))
        cluster.start()
        cluster.await_rows(PROGRESS, [(30, "")])
        told = eventually(lambda: cluster.sql("SELECT kafka_offset FROM s_rejected WHERE error LIKE '%was rewritten%'"))
        await_stop(cluster, "counts", "was rewritten")
        cluster.sql("ALTER STREAM s RESUME")
        return cluster.sql(COUNTS), told


class Relays(ExitStack):
    """Other addresses for the brokers. Every message passes through `change`."""

    def __init__(self, kafka, change):
        super().__init__()
        self.change, self.ports, self.sockets = change, {}, []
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
                self.sockets.append(client)
                for ends in [(client, broker), (broker, client)]:
                    threading.Thread(target=self.carry, args=(*ends, self.change), daemon=True).start()

    def hang_up(self):
        for client in self.sockets.copy():
            with suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)

    def carry(self, source, target, change):
        with suppress(OSError), target, source.makefile("rb") as incoming:
            while length := incoming.read(4):
                message = incoming.read(int.from_bytes(length, "big"))
                for ports in self.ports.items():
                    message = message.replace(*(b"127.0.0.1" + struct.pack("!i", port) for port in ports))
                target.sendall(length + change(message))


def batch_headers(kafka, topic):
    """The start of each batch in a topic's first partition: its offset, length, leader epoch and checksum."""
    segments = kafka.directory.glob(f"broker-*/data/{topic}-0/{0:020}.log")
    rest, headers = max((segment.read_bytes() for segment in segments), key=len), []
    while len(rest) >= 21:
        headers.append(rest[:21])
        rest = rest[12 + int.from_bytes(rest[8:12], "big") :]
    return headers
