"""A sink's changes stay whole and in order, whatever its topic's settings are and whatever other sinks do."""

import contextlib
import json
import zlib
from collections.abc import Iterator
from pathlib import Path

import pytest
from confluent_kafka import Consumer, Message, TopicPartition
from confluent_kafka.admin import NewPartitions

from support.harness import PATIENCE, Cluster, Kafka, eventually, patiently
from support.receivers import Received
from support.topics import Topic

PAGER = "SELECT delivered, gaps FROM skewproof.sinks WHERE sink = 'pager'"


@pytest.fixture(scope="module")
def brokers(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Kafka]:
    with Kafka(tmp_path_factory.mktemp("kafka")) as running:
        yield running


@pytest.fixture
def sender(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, workers=1) as running:
        running.sql("CREATE TABLE t (k INT PRIMARY KEY, pad TEXT)")
        yield running


def to(topic: Topic) -> str:
    return f"WITH (kafka_topic = '{topic.name}', kafka_brokers = '{topic.connection['bootstrap.servers']}')"


def insert(cluster: Cluster, first: int, last: int, length: int = 1) -> None:
    patiently(lambda: cluster.sql(f"INSERT INTO t SELECT k, repeat('x', {length}) FROM generate_series({first}, {last}) k"))


def read(topic: Topic, changes: int) -> tuple[Received, set[bytes]]:
    """So many changes of the first partition, whose order is checked, and their keys."""
    messages: list[Message] = []
    received = Received()
    with contextlib.closing(Consumer({**topic.connection, "group.id": "unused", "enable.auto.commit": False})) as consumer:
        consumer.assign([TopicPartition(topic.name, 0, 0)])

        def has_all() -> bool:
            messages.extend(it for it in consumer.consume(1000, 0.2) if not it.error())
            received.arrivals = [json.loads(it.value()) for it in messages]
            return len(received.changes()) >= changes

        eventually(has_all)
    return received, {it.key() for it in messages}


def test_nothing_overtakes_a_message_that_the_brokers_refuse(brokers: Kafka, sender: Cluster) -> None:
    """The backlog is one delivery. The topic refuses its first message in any batch, and the rest in a large one."""
    topic = Topic(brokers, 1, {"max.message.bytes": "20000"})
    sender.sql(f"CREATE SINK pager FROM t {to(topic)}; ALTER SINK pager PAUSE")
    insert(sender, 0, 0, 30_000)
    insert(sender, 1, 1000, 100)
    sender.await_rows("SELECT backlog FROM skewproof.sinks", [(1001,)])
    sender.sql("ALTER SINK pager RESUME")
    received, keys = read(topic, 1001)
    assert "too large" in received.changes()[0]["error"]
    assert [key for key, _ in received.rows()] == list(range(1, 1001)) and keys == {b"pager"}
    assert len(received.gaps()) == 1
    sender.await_rows("SELECT delivered - gaps FROM skewproof.sinks", [(1000,)])


def test_a_row_is_as_large_as_its_topic_allows(brokers: Kafka, sender: Cluster) -> None:
    sender.sql(f"CREATE SINK pager FROM t {to(Topic(brokers, 1, {'max.message.bytes': '3000000'}))}")
    insert(sender, 0, 0, 2_000_000)
    sender.await_rows(PAGER, [(1, 0)])


def test_a_sink_keeps_its_partition_when_the_topic_grows(brokers: Kafka, sender: Cluster) -> None:
    topic, more = Topic(brokers, 1), next(n for n in range(2, 9) if zlib.crc32(b"pager") % n)
    sender.sql(f"CREATE SINK pager FROM t {to(topic)}")
    insert(sender, 1, 5)
    sender.await_rows(PAGER, [(5, 0)])
    topic.admin.create_partitions([NewPartitions(topic.name, more)])[topic.name].result(PATIENCE)
    sender.crash()
    sender.start()
    insert(sender, 6, 10)
    assert len(read(topic, 10)[0].rows()) == 10


def test_no_two_changes_share_a_key_in_a_compacted_topic(brokers: Kafka, sender: Cluster) -> None:
    topic = Topic(brokers, 1, {"cleanup.policy": "compact"})
    sender.sql(f"CREATE SINK pager FROM t {to(topic)}")
    insert(sender, 1, 10)
    assert len(read(topic, 10)[1]) == 10


def test_a_repeat_has_a_key_of_its_own_in_a_compacted_topic(brokers: Kafka, sender: Cluster) -> None:
    """Before a row is set aside, the last that was taken is sent again."""
    topic = Topic(brokers, 1, {"cleanup.policy": "compact", "max.message.bytes": "20000"})
    sender.sql(f"CREATE SINK pager FROM t {to(topic)}")
    for key, length in (1, 1), (2, 100_000), (3, 1):
        insert(sender, key, key, length)
    received, keys = read(topic, 3)
    assert len(keys) == len(received.arrivals) > len(received.changes())


def test_sinks_that_wait_for_one_topic_do_not_stop_that_of_another(brokers: Kafka, sender: Cluster) -> None:
    healthy, stuck = Topic(brokers, 1), Topic(brokers, 1, {"min.insync.replicas": "3"})
    sender.sql(f"CREATE TABLE wide (k INT PRIMARY KEY); CREATE SINK pager FROM t {to(healthy)}")
    for n in range(80):
        sender.sql(f"CREATE SINK export{n} FROM wide {to(stuck)}")
    brokers.script("stop", "3")
    try:
        patiently(lambda: sender.sql("INSERT INTO wide SELECT generate_series(1, 4000)"))
        sender.await_rows("SELECT count(*) FROM skewproof.sinks WHERE state = 'failing' AND view = 'wide'", [(80,)])
        insert(sender, 1, 10)
        sender.await_rows(PAGER, [(10, 0)])
    finally:
        brokers.script("start", "3")
