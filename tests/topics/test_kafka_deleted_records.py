"""Records that were deleted from a topic stay deleted. See journal/bug-deleted-records.md."""

import contextlib

from confluent_kafka import KafkaException

from support.broker_disks import EPOCHS, NODES, Brokers
from support.deleted_records import start_offsets
from support.harness import Cluster, eventually
from support.topics import COUNTS, PROGRESS, Topic, once_each

KEPT_FROM = 10


def has_saved_the_start(kafka, node, topic):
    with contextlib.suppress(FileNotFoundError):
        epochs = (kafka.folder(node, topic) / EPOCHS).read_text()
        return f"\n{topic} 0 {KEPT_FROM}\n" in start_offsets(kafka, node).read_text() and " 0\n" not in epochs


def change_leader(kafka, topic):
    leader = eventually(lambda: {it.leader for name, it in kafka.partitions(None).items() if name == topic} & set(NODES)).pop()
    with kafka.paused(leader):
        witness = leader % len(NODES) + 1
        eventually(lambda: any(name == topic and it.leader in set(NODES) - {leader} for name, it in kafka.partitions(witness).items()))


def is_trimmed(topic):
    with contextlib.suppress(KafkaException):
        topic.delete_before(KEPT_FROM)
        return True


def test_an_outage_brings_back_no_deleted_record_and_a_damaged_start_offset_deletes_none(tmp_path):
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create({"source-whole": NODES})
        kafka.write()
        topic = Topic(kafka, partitions=1, name="source-trimmed")
        topic.write(range(KEPT_FROM))
        # A stream takes the records of an epoch that it has never seen for new ones.
        change_leader(kafka, topic.name)
        topic.write(range(KEPT_FROM, 15))
        kafka.script("wait")
        eventually(lambda: is_trimmed(topic))
        with Cluster(tmp_path / "up", workers=1) as cluster:
            topic.read_into(cluster)
            cluster.await_rows(COUNTS, once_each(range(KEPT_FROM, 15)))
            eventually(lambda: all(has_saved_the_start(kafka, node, topic.name) for node in NODES))
            cluster.stop()
            kafka.script("kill")
            for node in NODES:
                start_offsets(kafka, node).write_text(f"0\n2\n{topic.name} 0 {KEPT_FROM}\nsource-whole 0 4\n")
            kafka.heal()
            topic.producer = topic.new_producer()
            topic.write([15])
            cluster.start()
            cluster.await_rows(PROGRESS, [(16, "")])
            assert cluster.sql(COUNTS) == once_each(range(KEPT_FROM, 16))
        kafka.assert_whole("source-whole")
