"""Kafka brokers with partitions that the guard takes for Skewproof's, and ways to stop them and harm their files."""

import contextlib
import json
import os
import re
import signal
import struct
import subprocess
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from support.harness import PATIENCE, Kafka, eventually

NODES = (1, 2, 3)
EPOCHS = "leader-epoch-checkpoint"
EPOCH_STARTS = "skewproof-epoch-starts"
# Ten records fill a segment, so a round of them ends in a later segment than it began.
RECORD_BYTES, SEGMENT_BYTES, ROUND = 100_000, 1 << 20, 13
LABEL = re.compile(rb"<<[\w -]+>>")
QUIET = {"log_level": 0, "reconnect.backoff.max.ms": 500}


def full_name(topic):
    """The guard takes a topic for Skewproof's by its ending. One whose name starts with `source` stands for any other."""
    return topic if topic.startswith("source") else f"{topic}-input"


def key_for(topic):
    """A compacted topic refuses a record that has none."""
    return "key" if topic.endswith("-compacted") else None


def has_stopped(pid):
    try:
        return all(stat.read_text().rpartition(")")[2].split()[0] in "TZ" for stat in Path(f"/proc/{pid}/task").glob("*/stat"))
    except (FileNotFoundError, ProcessLookupError):  # A thread has just ended.
        return False


class Brokers(Kafka):
    """Remembers what was acknowledged. Each topic has one partition, and is named here without its ending."""

    def __init__(self, directory):
        super().__init__(directory)
        self.acknowledged, self.sent = {}, set()

    def client(self, kind, node=None, **settings):
        servers = self.bootstrap.split(",")[node - 1] if node else self.bootstrap
        return kind({"bootstrap.servers": servers, **QUIET, **settings})

    def status(self, node):
        return json.loads(self.script("status", "--json"))["brokers"][node - 1]

    def data(self, node):
        return self.directory / f"broker-{node}/data"

    def folder(self, node, topic):
        return self.data(node) / f"{full_name(topic)}-0"

    def segments(self, node, topic):
        return sorted(self.folder(node, topic).glob("*.log"))

    def set_aside(self, topic="*"):
        return sorted(self.directory.glob(f"broker-*/set-aside/{topic}-input-0-*"))

    def partitions(self, node):
        """In this node's opinion, by topic. There are none if it does not say."""
        with contextlib.suppress(KafkaException):
            topics = self.client(AdminClient, node).list_topics(timeout=5).topics
            return {name.removesuffix("-input"): topic.partitions[0] for name, topic in topics.items() if topic.partitions}
        return {}

    def await_partitions(self, node, wanted):
        def is_so():
            found = self.partitions(node)
            return all(topic in found and wanted(found[topic]) for topic in self.acknowledged)

        eventually(is_so)

    def create(self, replicas_by_topic):
        admin = self.client(AdminClient)

        def exists(topic, replicas):
            settings = {"segment.bytes": SEGMENT_BYTES, "flush.messages": 1, "retention.ms": -1}
            settings["min.insync.replicas"] = len(replicas) - 1
            if key_for(topic):
                # Kafka's cleaner stays away, so that a test can choose where the gaps are.
                settings |= {"cleanup.policy": "compact", "min.compaction.lag.ms": 86_400_000}
            wanted = NewTopic(full_name(topic), 1, replica_assignment=[list(replicas)], config=settings)
            with contextlib.suppress(KafkaException):
                admin.create_topics([wanted])[wanted.topic].result()
                return True
            return topic in self.partitions(None)

        for topic, replicas in replicas_by_topic.items():
            eventually(lambda: exists(topic, replicas))
            self.acknowledged[topic] = {}

    def record(self, topic):
        label = f"<<{self.directory.name} {topic} {len(self.sent)}>>".encode()
        self.sent.add(label)
        return label.ljust(RECORD_BYTES, b".")

    def write(self):
        """Has a round of records acknowledged in each topic, one to a batch."""
        # With several requests in flight, the client can report one as delivered that the broker has refused.
        producer = self.client(Producer, **{"enable.idempotence": True, "batch.num.messages": 1, "max.in.flight": 1})
        failures = []

        def note(error, message):
            if error or message.offset() is None:
                failures.append(error or "no broker has acknowledged it")
            else:
                topic = message.topic().removesuffix("-input")
                self.acknowledged[topic][message.offset()] = message.value().rstrip(b".")

        for topic in list(self.acknowledged) * ROUND:
            producer.produce(full_name(topic), self.record(topic), key_for(topic), partition=0, on_delivery=note)
        assert producer.flush(PATIENCE) == 0 and not failures

    def trim(self, topic, offset):
        admin = self.client(AdminClient)

        def is_trimmed():
            with contextlib.suppress(KafkaException):
                (done,) = admin.delete_records([TopicPartition(full_name(topic), 0, offset)]).values()
                return done.result().low_watermark >= offset

        eventually(is_trimmed)
        self.acknowledged[topic] = {at: label for at, label in self.acknowledged[topic].items() if at >= offset}

    @contextlib.contextmanager
    def paused(self, *nodes):
        pids = [self.status(node)["pid"] for node in nodes]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            # On a busy host, threads go on for a while after the signal has been sent.
            eventually(lambda: all(map(has_stopped, pids)))
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def back_up(self, node):
        """A copy of a running node's disk."""
        backup = self.directory / "backup"
        with self.paused(node):
            # A thread may still rename a file as the signal arrives.
            eventually(lambda: subprocess.run(["cp", "-aT", self.data(node), backup]).returncode == 0)
        return backup

    def start_controller_alone(self, node):
        alone = ["--set", "process.roles=controller", "--set", f"listeners=CONTROLLER://{self.status(node)['controller']}"]
        self.script("start", node, "--unguarded", "--no-wait", *alone)

    def outage(self, last):
        """Kills every node so that this one is each partition's last leader, which is otherwise left to a race.

        The other brokers die first, and their controllers come back alone for long enough to record that.
        """
        others = [node for node in NODES if node != last]
        self.script("kill", *others)
        for node in others:
            self.start_controller_alone(node)
        self.await_partitions(last, lambda partition: len(partition.isrs) <= 1 and not set(partition.isrs) & set(others))
        self.script("kill")

    def heal(self):
        self.script("start")
        self.script("wait")

    def labels_on_disk(self, node, topic):
        with contextlib.suppress(FileNotFoundError):
            return [label for file in self.segments(node, topic) for label in LABEL.findall(file.read_bytes())]
        return []

    def holds(self, node, topic):
        return set(self.acknowledged[topic].values()) <= set(self.labels_on_disk(node, topic)) <= self.sent

    def await_copies(self, *nodes):
        eventually(lambda: all(self.holds(node, topic) for node in nodes for topic in self.acknowledged))

    def read(self, topic):
        """All that a reader is given, by offset, and the offset at which the partition ends."""
        consumer = self.client(Consumer, **{"group.id": "none", "enable.auto.commit": False, "enable.partition.eof": True,
                                            "check.crcs": True, "auto.offset.reset": "earliest"})
        found = {}

        def reach_end():
            while message := consumer.poll(1):
                if not message.error():
                    found[message.offset()] = message.value().rstrip(b".")
                elif message.error().name() == "_PARTITION_EOF":
                    return [message.offset()]

        with contextlib.closing(consumer):
            consumer.assign([TopicPartition(full_name(topic), 0, min(self.acknowledged[topic], default=0))])
            return found, eventually(reach_end)[0]

    def assert_whole(self, topic, nodes=NODES):
        """Every acknowledged record is read back at its offset, and every disk has the same ones, and no stranger."""
        wanted = self.acknowledged[topic]
        # A new leader shows its last records only once its followers have asked for more.
        eventually(lambda: wanted.items() <= self.read(topic)[0].items())
        eventually(lambda: all(self.holds(node, topic) for node in nodes))


def batch_starts(segment):
    content, starts = segment.read_bytes(), [0]
    while starts[-1] < len(content):
        starts.append(starts[-1] + 12 + struct.unpack_from("!i", content, starts[-1] + 8)[0])
    return starts[:-1]


def flip(file, place, bits):
    content = bytearray(file.read_bytes())
    content[place] ^= bits
    file.write_bytes(content)


def another_clusters_disk(directory):
    """A disk whose topic `other` has segments with the same names, sizes and epochs as a test's."""
    with Brokers(directory) as other:
        other.create({"other": NODES})
        other.write()
        other.write()
        other.await_copies(1)
    return other.data(1)
