"""Which copy leads after an outage, when the copies have parted. See docs/kafka.md."""

import contextlib
import shutil
import struct

from confluent_kafka import Producer

from broker_disks import EPOCH_STARTS, EPOCHS, NODES, ROUND, Brokers, another_clusters_disk, batch_starts, full_name, key_for
from harness import eventually

BAD, BETWEEN, GOOD = 3, 1, 2
METADATA, FIRST = "__cluster_metadata-0", f"{0:020}.log"


def append_to_leader_alone(kafka, leader, topic):
    """A fetch that is already waiting may carry one record away, but not the next."""
    producer = kafka.client(Producer, leader, acks=1, retries=0, **{"batch.num.messages": 1})
    before = len(kafka.labels_on_disk(leader, topic))

    def has_three_more():
        producer.produce(full_name(topic), kafka.record(topic), key_for(topic), partition=0)
        producer.flush(5)
        return len(kafka.labels_on_disk(leader, topic)) >= before + 3

    eventually(has_three_more)


def part_copies(kafka, topics, busy):
    """Two leaders in turn append what nobody copies. Only the first is left running."""
    kafka.create(dict.fromkeys(topics, (BAD, BETWEEN, GOOD)))
    kafka.write()
    kafka.script("kill", GOOD)
    kafka.start_controller_alone(GOOD)
    kafka.await_partitions(BAD, lambda partition: partition.leader == BAD and set(partition.isrs) == {BAD, BETWEEN})
    with contextlib.ExitStack() as first_leader:
        with kafka.paused(BETWEEN):
            for topic in topics:
                append_to_leader_alone(kafka, BAD, topic)
            first_leader.enter_context(kafka.paused(BAD))
        kafka.await_partitions(BETWEEN, lambda partition: partition.leader == BETWEEN)
        for topic in busy * 2:
            append_to_leader_alone(kafka, BETWEEN, topic)
        kafka.script("kill", BETWEEN, GOOD)


def commit_with(kafka, follower, topics):
    """The first leader leads again, and commits what it has without appending more."""
    # Its guard would wait for the node that is down.
    kafka.script("start", follower, "--unguarded")
    kafka.await_partitions(follower, lambda partition: set(partition.isrs) == {BAD, follower})
    for topic in topics:
        committed = dict(enumerate(kafka.labels_on_disk(BAD, topic)))
        eventually(lambda: kafka.read(topic)[0] == committed)
        kafka.acknowledged[topic] = committed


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
