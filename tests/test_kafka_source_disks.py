"""One old disk, and topics that are not Skewproof's own. See journal/bug-old-disk-of-another-topic.md."""

import shutil
import struct

from broker_disks import Brokers, batch_starts
from test_kafka_elections import BAD, BETWEEN, commit_with, part_copies

FIRST_LEADER = BAD


def leave_a_gap(kafka, node, topic):
    """Takes the first batch out of the last segment, as if that had been copied from a compacted leader."""
    segment = kafka.segments(node, topic)[-1]
    content, second = segment.read_bytes(), batch_starts(segment)[1]
    segment.write_bytes(content[second:])
    for index in ".index", ".timeindex":
        segment.with_suffix(index).unlink()
    del kafka.acknowledged[topic][struct.unpack_from("!q", content)[0]]


def test_a_deposed_leaders_backup_does_not_erase_the_messages_of_a_streams_topic(tmp_path):
    topics = ["source", "source-compacted"]
    with Brokers(tmp_path / "kafka") as kafka:
        part_copies(kafka, topics, busy=topics)
        for topic in topics:
            shutil.copytree(kafka.folder(BETWEEN, topic), tmp_path / topic)
        commit_with(kafka, BETWEEN, topics)
        kafka.outage(BETWEEN)
        for topic in topics:
            shutil.rmtree(kafka.folder(BETWEEN, topic))
            shutil.copytree(tmp_path / topic, kafka.folder(BETWEEN, topic))
        if len(batch_starts(kafka.segments(FIRST_LEADER, "source-compacted")[-1])) > 1:
            leave_a_gap(kafka, FIRST_LEADER, "source-compacted")
        kafka.heal()
        assert {topic: kafka.holds(BETWEEN, topic) for topic in topics} == dict.fromkeys(topics, True)
        for topic in topics:
            kafka.assert_whole(topic)
