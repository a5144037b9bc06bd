"""Streams whose topic's history is rewritten, or is damaged on its way."""

import json
import re
import signal
import struct
import threading
import time
from pathlib import Path

import pytest
from confluent_kafka import TopicCollection

from support.harness import PATIENCE, Cluster, Kafka, eventually
from support.own_topics import OneCopy
from support.rewritten_topics import (
    Relays,
    batch_headers,
    copy_a_topic_that_is_rewritten_within_an_epoch,
    copy_disks,
    own_kafka,  # noqa: F401
)
from support.topics import COUNTS, PROGRESS, REJECTED, Topic, once_each


def test_new_records_count_after_all_of_a_topics_brokers_are_restored_from_a_backup(tmp_path, own_kafka):
    kafka = own_kafka
    with Cluster(tmp_path, workers=2) as cluster:
        topic = Topic(kafka, partitions=1)
        topic.write(range(10))
        copy_disks(kafka, topic, "data", "backup")
        topic.write(range(10, 20))
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, once_each(range(20)))
        cluster.stop()
        copy_disks(kafka, topic, "backup", "data")
        topic.write(range(20, 40))
        cluster.start()
        cluster.await_rows(PROGRESS, [(30, "")])
        assert cluster.sql(COUNTS) == once_each(range(40))

        # This time the copier sleeps through it, and its consumers wake to a longer partition.
        cluster.kill("gateway-0", signal.SIGSTOP)
        copy_disks(kafka, topic, "backup", "data")
        topic.write(range(40, 100))
        cluster.kill("gateway-0", signal.SIGCONT)
        cluster.await_rows(PROGRESS, [(70, "")])
        assert cluster.sql(COUNTS) == once_each(range(100))

        cluster.crash()
        cluster.start()
        topic.write([100])
        cluster.await_rows(PROGRESS, [(71, "")])
        assert cluster.sql(COUNTS) == once_each(range(101))
        assert cluster.sql(REJECTED) == []


def test_a_tail_that_was_lost_before_it_was_copied_counts_when_it_comes_back(tmp_path, own_kafka):
    with Cluster(tmp_path, workers=2) as cluster:
        topic = OneCopy(own_kafka)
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


@pytest.mark.parametrize("new", [5, 40], ids=["shorter", "longer"])
def test_a_stream_that_began_at_the_end_copies_what_is_written_below_it_later(tmp_path, own_kafka, new):
    with Cluster(tmp_path, workers=1) as cluster:
        topic = OneCopy(own_kafka)
        topic.write(range(10))
        backup = topic.history()
        topic.write(range(10, 30))
        topic.read_into(cluster, ", start = 'latest'")
        topic.write([100])
        cluster.await_rows(COUNTS, once_each([100]))
        cluster.stop()
        topic.return_to(backup)
        topic.write(range(101, 101 + new))
        cluster.start()
        cluster.await_rows(COUNTS, once_each(range(100, 101 + new)))
        cluster.crash()
        topic.write([101 + new])
        cluster.start()
        cluster.await_rows(COUNTS, once_each(range(100, 102 + new)))


def test_a_stream_that_began_many_epochs_after_a_backup_copies_all_that_follows_its_restore(tmp_path, own_kafka):
    def write_with_old_timestamps(numbers):
        for n in numbers:
            topic.producer.produce(topic.name, json.dumps({"n": n}), timestamp=an_hour_ago)
        assert topic.producer.flush(PATIENCE) == 0

    with Cluster(tmp_path, workers=1) as cluster:
        topic, an_hour_ago = Topic(own_kafka, partitions=1), int(1000 * time.time()) - 3_600_000
        topic.write(range(10))
        for copy in ("backup", "unused", "unused"):
            copy_disks(own_kafka, topic, "data", copy)
            topic.write(range(10))
        topic.read_into(cluster, ", start = 'latest'")
        cluster.stop()
        copy_disks(own_kafka, topic, "backup", "data")
        write_with_old_timestamps(range(100, 160))
        cluster.start()
        cluster.await_rows(COUNTS, once_each(range(100, 160)))
        cluster.crash()
        write_with_old_timestamps([160])
        cluster.start()
        cluster.await_rows(COUNTS, once_each(range(100, 161)))


def test_later_records_count_after_a_rewrite_that_changes_no_epoch(tmp_path, own_kafka):
    found = copy_a_topic_that_is_rewritten_within_an_epoch(tmp_path, own_kafka, millis_later=1)
    assert found == (once_each(range(40)), [(10,)])


def test_a_stream_stops_after_a_rewrite_that_changes_neither_epochs_nor_timestamps(tmp_path: Path, own_kafka: Kafka) -> None:
    counts, _ = copy_a_topic_that_is_rewritten_within_an_epoch(tmp_path, own_kafka, millis_later=0)
    assert counts == once_each([*range(20), *range(29, 40)])


def test_new_records_count_after_a_restore_that_keeps_the_epoch_and_takes_no_time(tmp_path, kafka):
    def two_histories():
        """Nothing, if a busy broker lost the lead while they were written."""
        topic, other = OneCopy(kafka), OneCopy(kafka)
        topic.write(range(20))
        other.write(range(20, 50))
        epochs = {header[12:16] for it in (topic, other) for header in batch_headers(kafka, it.name)}
        return len(epochs) == 1 and (topic, other)

    def name_and_id(topic):
        id = topic.admin.describe_topics(TopicCollection([topic.name]))[topic.name].result().topic_id
        return topic.name.encode(), struct.pack("!qq", id.get_most_significant_bits(), id.get_least_significant_bits())

    topic, other = eventually(two_histories)
    pairs = list(zip(name_and_id(topic), name_and_id(other)))
    swaps = dict(pairs) | {second: first for first, second in pairs}
    pattern = re.compile(b"|".join(map(re.escape, swaps)))
    with Relays(kafka, lambda message: message) as relays, Cluster(tmp_path, workers=2) as cluster:
        topic.connection = {"bootstrap.servers": relays.bootstrap}
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, once_each(range(20)))
        # On new connections, the other topic has this one's name and id.
        relays.change = lambda message: pattern.sub(lambda found: swaps[found[0]], message)
        relays.hang_up()
        cluster.await_rows(PROGRESS, [(30, "")])
        assert cluster.sql(COUNTS) == once_each(range(50))


class Damage:
    """Changes `intact` to `damaged` in one message only, even if two come at once."""

    def __init__(self, intact, damaged):
        self.intact, self.damaged, self.struck = intact, damaged, threading.Lock()

    def __call__(self, message):
        is_first = self.intact in message and self.struck.acquire(blocking=False)
        return message.replace(self.intact, self.damaged) if is_first else message


def flipped(header, byte, bit):
    return header[:byte] + bytes([header[byte] ^ bit]) + header[byte + 1 :]


@pytest.mark.parametrize("batch, byte, bit", [(0, 7, 16), (1, 7, 1), (0, 15, 16)], ids=["later", "earlier", "epoch"])
def test_a_bit_that_flips_in_an_offset_on_the_way_from_a_topic_changes_nothing(tmp_path, kafka, batch, byte, bit):
    topic = Topic(kafka, partitions=1)
    topic.write([0])
    topic.write(range(1, 40))
    header = batch_headers(kafka, topic.name)[batch]
    damage = Damage(header, flipped(header, byte, bit))
    with Relays(kafka, damage) as relays, Cluster(tmp_path, workers=2) as cluster:
        topic.connection = {"bootstrap.servers": relays.bootstrap}
        topic.read_into(cluster)
        cluster.await_rows(PROGRESS, [(40, "")])
        assert damage.struck.locked()
        assert cluster.sql(COUNTS) == once_each(range(40))


def test_a_topic_is_copied_over_a_link_on_which_each_fetch_takes_seconds(tmp_path, kafka):
    def slowly(message):
        if b'{"n": ' in message:
            time.sleep(2.6)
        return message

    # Every broker leads a partition, and each partition takes several fetches.
    topic, padding = Topic(kafka, partitions=3), "x" * 600_000
    for n in range(9):
        topic.write([json.dumps({"n": n, "unused": padding})], partition=n % 3)
    with Relays(kafka, slowly) as relays, Cluster(tmp_path, workers=2) as cluster:
        topic.connection = {"bootstrap.servers": relays.bootstrap}
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, once_each(range(9)))


def test_old_dated_messages_below_the_start_of_a_restored_topic_count(tmp_path, own_kafka):
    with Cluster(tmp_path, workers=1) as cluster:
        topic = OneCopy(own_kafka)
        topic.write([0])
        backup = topic.history()
        topic.write([1])
        topic.read_into(cluster, ", start = 'latest'")
        cluster.stop()
        topic.return_to(backup)
        topic.producer.produce(topic.name, '{"n": 2}', timestamp=int(time.time() - 3600) * 1000)
        topic.write([3])
        cluster.start()
        cluster.await_rows(PROGRESS, [(3, "")])
        assert cluster.sql(COUNTS) == once_each([2, 3])
        cluster.await_rows("SELECT kafka_offset FROM s_rejected WHERE error LIKE '%before the stream began%'", [(1,)])
