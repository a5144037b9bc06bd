"""Streams that read existing topics, which a stock Kafka client writes."""

import signal
import threading
import time

import pytest
from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewPartitions

from support.harness import PATIENCE, Cluster, eventually
from support.topics import COUNTS, PROGRESS, REJECTED, Topic, once_each


def test_records_count_once_across_kills_and_a_restart(tmp_path, kafka, log):
    topic, rounds, enough = Topic(kafka, partitions=3), [], threading.Event()

    def keep_writing():
        while not enough.wait(0.01):
            first = 100 * len(rounds)
            topic.write([*range(first, first + 50), "bad", *range(first + 50, first + 100)], len(rounds) % 3)
            rounds.append(first)

    def await_every_partition(gateway=0):
        """Until each partition has been copied beyond where it ends now."""
        passed = f"SELECT COUNT(*) FROM skewproof.producers WHERE stream = 's' AND next_sequence > {101 * (len(rounds) // 3 + 2)}"
        cluster.await_rows(passed, [(3,)], gateway)

    writer = threading.Thread(target=keep_writing)
    with Cluster(tmp_path, "--gateways", 2, "--no-restart", kafka=log) as cluster:
        writer.start()
        try:
            topic.read_into(cluster)
            await_every_partition()
            cluster.kill("gateway-1")
            await_every_partition()
            cluster.revive("gateway-1")
            await_every_partition(gateway=1)
            # A paused gateway wakes believing that its old partitions are still its own.
            cluster.kill("gateway-0", signal.SIGSTOP)
            await_every_partition(gateway=1)
            cluster.kill("gateway-0", signal.SIGCONT)
            await_every_partition()
            cluster.crash()
            cluster.start()
            await_every_partition()
        finally:
            enough.set()
            writer.join()
        cluster.await_rows(PROGRESS, [(101 * len(rounds), "")])
        assert cluster.sql(COUNTS) == once_each(range(100 * len(rounds)))
        bad = [(n % 3, 101 * (n // 3) + 50, "expected a JSON object", "bad") for n in range(len(rounds))]
        cluster.await_rows(REJECTED, sorted(bad))


@pytest.fixture
def own_cluster(tmp_path):
    with Cluster(tmp_path, workers=2) as cluster:
        yield cluster


def test_bad_records_say_why_and_hold_nothing_back(own_cluster, kafka):
    topic = Topic(kafka, partitions=1)
    topic.write([1, '{"n": "two"}', '{"n": null}', b"\xff\0", None, '{\n  "n": 2\n}', '{"n": 3'])
    topic.read_into(own_cluster)
    own_cluster.await_rows(PROGRESS, [(7, "")])
    assert own_cluster.sql(COUNTS) == once_each([1, 2])
    expected = [
        (0, 1, 'column "n": expected BIGINT NOT NULL, found "two"', '{"n": "two"}'),
        (0, 2, 'column "n": expected BIGINT NOT NULL, found NULL or no value', '{"n": null}'),
        (0, 3, "expected UTF-8", "\ufffd\ufffd"),
        (0, 4, "expected a value, found a tombstone: a stream cannot delete", None),
        (0, 6, "expected one whole JSON object, but it ends at byte 7", '{"n": 3'),
    ]
    own_cluster.await_rows(REJECTED, expected)
    own_cluster.sql("DROP STREAM s CASCADE")
    assert own_cluster.sql("SELECT * FROM skewproof.streams") == []


def test_only_committed_transactions_count(own_cluster, kafka):
    topic = Topic(kafka, partitions=1)
    topic.read_into(own_cluster)
    producer = topic.new_producer({"transactional.id": topic.name})
    producer.init_transactions(PATIENCE)
    for first in range(0, 40, 10):
        producer.begin_transaction()
        topic.write(range(first, first + 10), producer=producer)
        (producer.abort_transaction if first % 20 else producer.commit_transaction)(PATIENCE)
    own_cluster.await_rows(PROGRESS, [(44, "")])
    assert own_cluster.sql(COUNTS) == once_each([*range(10), *range(20, 30)])
    assert own_cluster.sql(REJECTED) == []


def test_a_compacted_topic_leaves_no_gaps(own_cluster, kafka):
    settings = {"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0"}
    topic = Topic(kafka, partitions=1, settings=settings)
    topic.write(range(100), key=lambda n: "replaced" if n % 3 else str(n))
    time.sleep(0.2)
    topic.write([100], key=str)  # It starts a new segment, so that the first can be cleaned.

    def is_compacted():
        consumer = Consumer({**topic.connection, "group.id": "probe"})
        consumer.assign([TopicPartition(topic.name, 0, 1)])
        offset = consumer.poll(PATIENCE).offset()
        consumer.close()
        return offset == 3

    eventually(is_compacted)
    topic.read_into(own_cluster)
    own_cluster.await_rows(PROGRESS, [(101, "")])
    assert own_cluster.sql(COUNTS) == once_each([*range(0, 100, 3), 98, 100])


def test_offsets_deleted_before_they_were_copied_are_reported(own_cluster, kafka):
    topic = Topic(kafka, partitions=1)
    topic.write(range(10))
    topic.delete_before(4)
    topic.read_into(own_cluster)
    own_cluster.await_rows(COUNTS, once_each(range(4, 10)))
    own_cluster.stop()
    topic.write(range(10, 30))
    topic.delete_before(25)
    own_cluster.start()
    own_cluster.await_rows(COUNTS, once_each([*range(4, 10), *range(25, 30)]))
    own_cluster.await_rows(REJECTED, [(0, 24, "offsets 10 to 24 were deleted before they were copied", None)])
    assert own_cluster.sql(PROGRESS) == [(30, "")]


def test_a_topic_made_again_is_read_from_its_start(own_cluster, kafka):
    topic = Topic(kafka, partitions=1)
    topic.read_into(own_cluster)

    def make_again(numbers):
        topic.admin.delete_topics([topic.name])[topic.name].result()
        topic.create()
        topic.write(numbers)

    topic.write(range(10))
    own_cluster.await_rows(COUNTS, once_each(range(10)))
    make_again(range(10, 30))
    own_cluster.await_rows(COUNTS, once_each(range(30)))
    # Nobody sees this one go, and it is soon longer than the last.
    own_cluster.stop()
    make_again(range(30, 70))
    own_cluster.start()
    own_cluster.await_rows(COUNTS, once_each(range(70)))
    topic.admin.create_partitions([NewPartitions(topic.name, 2)])[topic.name].result()
    eventually(lambda: len(topic.producer.list_topics(topic.name).topics[topic.name].partitions) == 2)
    topic.write([70], partition=1)
    own_cluster.await_rows(COUNTS, once_each(range(71)))
