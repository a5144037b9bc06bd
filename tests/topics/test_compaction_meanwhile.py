"""Kafka drops a tombstone before a table has read it."""

import json
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from support.followed_topics import Changes, await_stop
from support.harness import PATIENCE, Cluster, Kafka, eventually
from support.registry import Registry
from support.topics import COUNTS, once_each

COMPACTED = {"cleanup.policy": "compact", "delete.retention.ms": "0", "min.cleanable.dirty.ratio": "0", "segment.ms": "100"}


@pytest.fixture(scope="module")
def kafka(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Kafka]:
    with Kafka(tmp_path_factory.mktemp("kafka"), "--set", "log.cleaner.backoff.ms=500") as brokers:
        yield brokers


def row(schema: int) -> bytes:
    return bytes([0, 0, 0, 0, schema, 0])


def compact_away_the_tombstone(topic: Changes) -> None:
    """Until partition 1 has lost its message at offset 1. The key 3 is written meanwhile."""
    entries = [ConfigEntry(*it, incremental_operation=AlterConfigOpType.SET) for it in COMPACTED.items()]
    for done in topic.admin.incremental_alter_configs(
        [ConfigResource("topic", topic.name, incremental_configs=entries)]
    ).values():
        done.result()
    consumer = Consumer({**topic.connection, "group.id": topic.name, "enable.auto.commit": False})

    def is_gone() -> bool:
        topic.send([(3, row(1))], partition=1)
        consumer.assign([TopicPartition(topic.name, 1, 1)])
        return consumer.poll(PATIENCE).offset() > 1

    eventually(is_gone)
    consumer.close()


def test_a_table_stops_if_its_topic_has_dropped_a_deletion_during_an_outage_and_not_for_another_hole(
    tmp_path: Path, kafka: Kafka
) -> None:
    lossy, healthy = Changes(kafka, partitions=2), Changes(kafka, partitions=2)
    with Cluster(tmp_path, workers=1) as cluster:
        tables = {}
        for topic in lossy, healthy:
            topic.send([(1, {"v": 0})], partition=1)
            topic.send([(10, {"v": 0}), (11, {"v": 0})])
            tables[topic] = [topic.table(cluster, "id INT PRIMARY KEY, v INT", it) for it in ("", "version_column = 'v'")]
            for table in tables[topic]:
                topic.await_copied(cluster, table)
        # Neither a row whose message has been trimmed nor one that a statement has made proves anything.
        healthy.delete_before(1)
        cluster.sql(f"INSERT INTO {tables[healthy][0]} VALUES (4, 0)")
        cluster.crash()
        lossy.send([(1, None), (2, {"v": 0})], partition=1)
        healthy.send([(2, {"v": 0}), (2, {"v": 1})], partition=1)
        for topic in lossy, healthy:
            compact_away_the_tombstone(topic)
        cluster.start()
        for table in tables[lossy]:
            await_stop(cluster, table, "delete.retention.ms")
            cluster.await_rows(f"SELECT kafka_offset FROM {table}_rejected WHERE error LIKE '%delete.retention.ms%'", [(2,)])
            cluster.sql(f"ALTER TABLE {table} RESUME")
            cluster.sql(f"DELETE FROM {table} WHERE id = 1")
        for table in tables[healthy]:
            eventually(lambda: f"{table} has no row whose deletion" in (cluster.directory / "output/gateway-0.log").read_text())
            assert cluster.sql(f"SELECT v FROM {table} WHERE id IN (1, 2, 10) ORDER BY id") == [(0,), (1,), (0,)]


def test_a_deletion_does_not_vanish_unnoticed_while_a_table_copies_slowly(tmp_path: Path, kafka: Kafka) -> None:
    with Registry() as registry, Cluster(tmp_path, workers=1) as cluster:
        topic, now = Changes(kafka, partitions=2), int(time.time() * 1000)
        for n in range(1, 15):
            registry.add(
                f"r{n}", {"schema": json.dumps({"type": "record", "name": f"r{n}", "fields": [{"name": "v", "type": "int"}]})}
            )
        topic.send([(2, row(n)) for n in range(1, 15)], timestamp=now - 2)
        topic.send([(1, row(1)), (1, None), (4, row(1))], partition=1, timestamp=now - 1)
        compact_away_the_tombstone(topic)
        # Each message before the hole has a schema of its own, and so takes a second.
        registry.delay = 1
        table = topic.table(cluster, "id INT PRIMARY KEY, v INT", f"encoding = 'avro', schema_registry = '{registry.url}'")
        topic.await_copied(cluster, table)
        cluster.await_rows(f"SELECT min(kafka_offset) FROM {table}_rejected WHERE error LIKE '%delete.retention.ms%'", [(2,)])


def test_a_moved_key_stays_deleted_if_its_tombstone_goes_during_a_second_reading(tmp_path: Path, kafka: Kafka) -> None:
    with Registry() as registry, Cluster(tmp_path, workers=1) as cluster:
        for name in "ab":
            registry.add(name, {"schema": json.dumps({"type": "record", "name": name, "fields": [{"name": "v", "type": "int"}]})})
        topic, now = Changes(kafka, partitions=2), int(time.time() * 1000)
        topic.send([(3, row(1))], partition=1, timestamp=now - 3)
        topic.send([(1, row(1))] + [(2, row(1))] * 9000 + [(2, row(2))], timestamp=now - 2)
        topic.send([(1, None), (4, row(1))], partition=1, timestamp=now - 1)
        options = f"encoding = 'avro', schema_registry = '{registry.url}'"
        table = topic.table(cluster, "id INT PRIMARY KEY, v INT, at TIMESTAMP", options)
        topic.await_copied(cluster, table)
        assert cluster.sql(f"SELECT min(id) FROM {table}") == [(2,)]

        # The second reading stops at this schema, between the first key's row and its deletion.
        registry.schemas[1]["references"] = [{"name": "missing", "subject": "missing", "version": 1}]
        cluster.sql(f"ALTER TABLE {table} SET (epoch = 'ms')")
        compact_away_the_tombstone(topic)
        cluster.crash()
        del registry.schemas[1]["references"]
        cluster.start()
        topic.send([(5, row(1))])
        topic.await_copied(cluster, table)
        assert cluster.sql(f"SELECT min(id) FROM {table}") == [(2,)]


def test_a_topic_that_is_no_longer_compacted_is_not_copied_again(tmp_path: Path, kafka: Kafka) -> None:
    topic = Changes(kafka, settings=COMPACTED)
    topic.send([(n, {"n": n}) for n in range(10)])

    def send(key: int) -> None:
        topic.send([(key, {"n": topic.written})])

    def are_both_ends_gone() -> bool:
        send(topic.written)
        found = []
        for offset in 0, 9:
            consumer.assign([TopicPartition(topic.name, 0, offset)])
            found.append(consumer.poll(PATIENCE).offset())
        return found == [1, 10]

    with Cluster(tmp_path, workers=1) as cluster:
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, once_each(range(10)))
        cluster.stop()
        send(0)
        send(9)
        consumer = Consumer({**topic.connection, "group.id": topic.name, "enable.auto.commit": False})
        eventually(are_both_ends_gone)
        consumer.close()
        policy = ConfigEntry("cleanup.policy", "delete", incremental_operation=AlterConfigOpType.SET)
        resource = ConfigResource("topic", topic.name, incremental_configs=[policy])
        topic.admin.incremental_alter_configs([resource])[resource].result()
        eventually(lambda: topic.admin.describe_configs([resource])[resource].result()["cleanup.policy"].value == "delete")
        cluster.start()
        topic.await_copied(cluster, "s")
        assert cluster.sql(COUNTS) == once_each(range(topic.written))
