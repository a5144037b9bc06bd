"""Which copy leads after an outage, when the copies have parted. See docs/operating/kafka.md."""

import shutil
import struct

from support.broker_disks import EPOCH_STARTS, EPOCHS, NODES, ROUND, Brokers, another_clusters_disk, batch_starts
from support.elections import BAD, GOOD, commit_with, part_copies
from support.harness import eventually

METADATA, FIRST = "__cluster_metadata-0", f"{0:020}.log"


def test_entries_committed_in_a_later_epoch_than_their_own_outlive_an_outage(tmp_path):
    """No batch has the last epoch. The leader in between has a later one than the good copy."""
    topics = ["idle-between", "busy-between", "intact"]
    with Brokers(tmp_path / "kafka") as kafka:
        part_copies(kafka, topics, busy=topics[1:])
        commit_with(kafka, GOOD, topics)

        kafka.script("kill")
        for topic in topics[:2]:
            shutil.rmtree(kafka.folder(BAD, topic))
        (kafka.data(BAD) / EPOCH_STARTS).unlink()
        kafka.heal()
        assert {topic: kafka.holds(GOOD, topic) for topic in topics} == dict.fromkeys(topics, True)
        for topic in topics:
            kafka.assert_whole(topic)


def test_the_only_copy_that_knows_of_a_trim_is_not_given_up_for_a_damaged_one(tmp_path):
    """The damaged copy goes as far, but may be set aside next, and the third is behind."""
    behind, harms = 1, ["lost-start", "foreign-start"]
    foreign = another_clusters_disk(tmp_path / "other") / "other-input-0" / FIRST
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create(dict.fromkeys([*harms, "intact"], (GOOD, BAD, behind)))
        kafka.write()
        kafka.await_copies(behind)
        kafka.script("kill", behind)
        kafka.start_controller_alone(behind)
        kafka.write()
        kafka.await_copies(GOOD, BAD)
        kafka.await_partitions(GOOD, lambda partition: set(partition.isrs) == {GOOD, BAD})
        kafka.script("kill", BAD)
        # A trim would wait a minute for a broker that is still thought to be alive.
        kafka.await_partitions(GOOD, lambda partition: partition.isrs == [GOOD])
        for topic in list(kafka.acknowledged):
            kafka.trim(topic, 2 * ROUND - 4)
        eventually(lambda: all(int(kafka.segments(GOOD, topic)[0].stem) > ROUND for topic in kafka.acknowledged))
        kafka.script("kill")
        (kafka.folder(BAD, "lost-start") / FIRST).unlink()
        shutil.copy(foreign, kafka.folder(BAD, "foreign-start"))
        kafka.heal()
        assert [folder for harm in harms for folder in kafka.set_aside(harm) if folder.parents[1].name != f"broker-{BAD}"] == []
        for topic in kafka.acknowledged:
            kafka.assert_whole(topic)


def test_a_longer_metadata_segment_from_another_cluster_does_not_replace_the_good_ones(tmp_path):
    with Brokers(tmp_path / "other") as other:
        other.create({f"other{number}": NODES for number in range(100)})
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create({"ours": NODES})
        kafka.write()
        kafka.script("kill")
        # The two clusters are made to have had the same elections, as young ones often have.
        folder, foreign = kafka.data(BAD) / METADATA, other.data(1) / METADATA / FIRST
        epochs = [tuple(map(int, line.split())) for line in (folder / EPOCHS).read_text().splitlines()[2:]]
        content = bytearray(foreign.read_bytes())
        for start in batch_starts(foreign):
            (offset,) = struct.unpack_from("!q", content, start)
            struct.pack_into("!i", content, start + 12, max(epoch for epoch, first in epochs if first <= offset))
        (folder / FIRST).write_bytes(content)

        kafka.heal()
        kafka.assert_whole("ours")
        assert not any(b"other0-input" in (kafka.data(node) / METADATA / FIRST).read_bytes() for node in NODES)
