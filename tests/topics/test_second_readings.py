"""What follows `ALTER TABLE SET` is not undone as the topic is read again. See journal/bug-update-just-after-set.md."""

import json
import signal
from pathlib import Path

import psycopg
import pytest

from support.followed_topics import Changes
from support.harness import Cluster, Kafka, eventually
from support.registry import Registry

TURNS = 6


def test_an_update_outlasts_a_set_once_newer_changes_have_been_seen(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka)
    table = topic.table(cluster, "id INT PRIMARY KEY, v INT", "format = 'plain'")

    def copy(key: int) -> None:
        topic.send([(key, {"id": key, "v": 0})])
        cluster.await_rows(f"SELECT v FROM {table} WHERE id = {key}", [(0,)])

    for turn in range(TURNS):
        copy(3 * turn)
        cluster.sql(f"ALTER TABLE {table} " + ("RESET (epoch)" if turn % 2 else "SET (epoch = 'ms')"))
        copy(3 * turn + 1)
        cluster.sql(f"UPDATE {table} SET v = 1 WHERE id = {3 * turn}")
        # An added column's reading overwrites nothing, and no earlier one can take the next change.
        cluster.sql(f"ALTER TABLE {table} ADD c{turn} INT")
        copy(3 * turn + 2)
        assert cluster.sql(f"SELECT v FROM {table} WHERE id = {3 * turn}") == [(1,)]


def test_a_change_that_follows_a_set_is_never_read_as_before(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka)
    table = topic.table(cluster, "id INT PRIMARY KEY, at TIMESTAMP", "format = 'plain'")
    for key in range(TURNS):
        unit, seconds = [("s", 1000), ("ms", 1)][key % 2]
        cluster.sql(f"ALTER TABLE {table} SET (epoch = '{unit}')")
        topic.send([(key, {"at": 1000})])
        query = f"SELECT extract(epoch FROM at)::int FROM {table} WHERE id = {key}"
        assert eventually(lambda: cluster.sql(query)) == [(seconds,)]


def follow_one_row(cluster: Cluster, kafka: Kafka, registry: Registry) -> tuple[Changes, str]:
    fields = [{"name": it, "type": "int"} for it in ("id", "v")]
    registry.add("a", {"schema": json.dumps({"type": "record", "name": "a", "fields": fields})})
    topic = Changes(kafka)
    topic.send([(None, bytes([0, 0, 0, 0, 1, 2, 0]))])
    table = topic.table(cluster, "id INT PRIMARY KEY, v INT", f"encoding = 'avro', schema_registry = '{registry.url}'")
    topic.await_copied(cluster, table)
    return topic, table


def test_writes_wait_until_the_topic_has_been_read_again(cluster: Cluster, kafka: Kafka) -> None:
    with Registry() as registry, cluster.connect() as session:
        topic, table = follow_one_row(cluster, kafka, registry)
        registry.is_down = True
        cluster.sql(f"ALTER TABLE {table} SET (epoch = 'us')")
        session.execute("SET statement_timeout = '1s'")
        for write in f"UPDATE {table} SET v = 9", f"INSERT INTO {table} VALUES (1, 9)":
            with pytest.raises(psycopg.errors.QueryCanceled):
                session.execute(write)
        registry.is_down = False
        cluster.sql(f"UPDATE {table} SET v = v + 1")
        topic.send([(None, bytes([0, 0, 0, 0, 1, 4, 0]))])
        cluster.await_rows(f"SELECT max(id) FROM {table}", [(2,)])
        assert cluster.sql(f"SELECT v FROM {table} WHERE id = 1") == [(1,)]


def test_a_commit_waits_for_a_reading_that_began_after_its_writes(cluster: Cluster, kafka: Kafka) -> None:
    with Registry() as registry, cluster.connect() as session:
        _, table = follow_one_row(cluster, kafka, registry)
        session.execute(f"BEGIN; UPDATE {table} SET v = 9")
        registry.is_down = True
        cluster.sql(f"ALTER TABLE {table} SET (epoch = 'us')")
        session.execute("SET statement_timeout = '1s'")
        with pytest.raises(psycopg.errors.QueryCanceled):
            session.execute("COMMIT")
        assert cluster.sql(f"SELECT v FROM {table}") == [(0,)]
        cluster.sql(f"DROP TABLE {table}")


def test_a_transaction_cannot_write_a_table_whose_topic_it_will_have_read_again(cluster: Cluster, kafka: Kafka) -> None:
    table = Changes(kafka).table(cluster, "id INT PRIMARY KEY, v INT")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="commit its ALTER TABLE first"):
        cluster.sql(f"BEGIN; ALTER TABLE {table} SET (epoch = 'us'); UPDATE {table} SET v = 1; COMMIT")


def test_an_update_outlasts_a_set_whichever_gateway_is_frozen(tmp_path: Path, kafka: Kafka) -> None:
    topic = Changes(kafka, partitions=2)
    with Cluster(tmp_path, "--gateways", 2, workers=1) as cluster:
        table = topic.table(cluster, "id INT PRIMARY KEY, v INT", "format = 'plain'")
        for awake, unit in enumerate(["ms", "us"]):
            topic.send([(awake, {"v": 0})], partition=awake)
            topic.await_copied(cluster, table)
            cluster.kill(f"gateway-{1 - awake}", signal.SIGSTOP)
            try:
                cluster.sql(f"ALTER TABLE {table} SET (epoch = '{unit}')", gateway=awake)
                cluster.sql(f"UPDATE {table} SET v = 1 WHERE id = {awake}", gateway=awake)
            finally:
                cluster.kill(f"gateway-{1 - awake}", signal.SIGCONT)
            cluster.sql(f"ALTER TABLE {table} ADD c{awake} INT", gateway=awake)
            topic.send([(9 + awake, {"v": 0})], partition=awake)
            cluster.await_rows(f"SELECT v FROM {table} WHERE id = {9 + awake}", [(0,)], gateway=awake)
            assert cluster.sql(f"SELECT v FROM {table} WHERE id = {awake}", gateway=awake) == [(1,)]
