"""One old disk, and topics that are not Skewproof's own. See journal/bug-old-disk-of-another-topic.md."""

import shutil
import struct

from support.broker_disks import NODES, Brokers, batch_starts
from support.elections import BAD, BETWEEN, GOOD, commit_with, part_copies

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


def test_a_hole_between_segments_is_filled_unless_compaction_made_it(tmp_path):
    topics = ["source-overlaid", "source-lost-segment", "source-compacted"]
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create(dict.fromkeys(topics, (BAD, BETWEEN, GOOD)))
        kafka.write()
        kafka.await_copies(BAD)
        backup = kafka.back_up(BAD)
        kafka.write()
        kafka.await_copies(*NODES)
        kafka.script("wait")
        kafka.outage(BAD)
        shutil.copytree(backup / "source-overlaid-0", kafka.folder(BAD, "source-overlaid"), dirs_exist_ok=True)
        kafka.segments(BAD, "source-lost-segment")[1].unlink()
        for node in NODES:
            kafka.segments(node, "source-compacted")[1].unlink()
        left = kafka.labels_on_disk(BAD, "source-compacted")
        kafka.acknowledged["source-compacted"] = {
            offset: label for offset, label in kafka.acknowledged["source-compacted"].items() if label in left
        }
        kafka.heal()
        assert {topic: kafka.holds(BAD, topic) for topic in topics} == dict.fromkeys(topics, True)
        assert not list(kafka.directory.glob("broker-*/set-aside/source-compacted-*"))
        for topic in topics:
            kafka.assert_whole(topic)
