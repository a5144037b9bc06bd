"""The part of the stored workload that reads Kafka topics: a stream with rejected messages, and a table."""

import json

from support.change_events import create
from support.harness import Cluster, Kafka
from support.topics import COUNTS, Topic, once_each

KEYS = 5


def define(cluster: Cluster, kafka: Kafka) -> None:
    Topic(kafka, 2, name="numbers", settings={"retention.ms": "-1"}).read_into(cluster)
    Topic(kafka, 1, name="changes", settings={"retention.ms": "-1"})
    create(cluster, "CREATE TABLE followed (id INT PRIMARY KEY, round INT) WITH (kafka_topic = 'changes')")


def send(kafka: Kafka, rounds: range) -> None:
    """Each round puts every key of the table, and then deletes one."""
    numbers, changes = Topic(kafka, 2, name="numbers"), Topic(kafka, 1, name="changes")
    for number in rounds:
        numbers.write([*range(10 * number, 10 * number + 10), "not JSON"], partition=number % 2)
        for key in range(KEYS):
            event = json.dumps({"op": "u", "before": None, "after": {"id": key, "round": number}})
            changes.write([event, *([None] if key == number % KEYS else [])], key=lambda _: json.dumps({"id": key}))


def check(cluster: Cluster, rounds: int) -> None:
    cluster.await_rows(COUNTS, once_each(range(10 * rounds)))
    cluster.await_rows("SELECT count(*) FROM s_rejected", [(rounds,)])
    last = rounds - 1
    cluster.await_rows("SELECT * FROM followed ORDER BY id", [(key, last) for key in range(KEYS) if key != last % KEYS])


def check_altering(cluster: Cluster, rounds: int, has_origins: bool) -> None:
    """The table has copied each message once. Every key has changed since the upgrade, so a declaration applies its last again."""
    records = "SELECT records FROM skewproof.streams WHERE stream = 'followed'"
    cluster.await_rows(records, [(rounds * (KEYS + 1),)])
    undeclared = "SELECT undeclared FROM skewproof.streams WHERE stream = 'followed'"
    assert cluster.sql(undeclared) == [("truncations, primary_key, timestamps",)]
    cluster.sql("ALTER TABLE followed SET (truncations = 'never', primary_key = 'immediate', key_partition = 'fixed')")
    assert cluster.sql(undeclared) == [(None,)]
    cluster.sql("ALTER TABLE followed SET (epoch = 'us')")
    cluster.await_rows(records, [(rounds * (KEYS + 1) + KEYS,)])
    cluster.await_rows("SELECT error LIKE '%earlier release%' FROM followed_rejected", [] if has_origins else [(True,)])
    check(cluster, rounds)


def check_sharing(cluster: Cluster, kafka: Kafka, rounds: int) -> None:
    """A row arrives at a deferrable key before the one that the release copied leaves it."""
    key, source = rounds % KEYS, {"connector": "postgresql", "ts_ms": 1}
    [(copied,)] = cluster.sql(f"SELECT round FROM followed WHERE id = {key}")
    for lsn, (op, part, value) in enumerate([("c", "after", -1), ("d", "before", copied)]):
        event = json.dumps({"op": op, part: {"id": key, "round": value}, "source": {**source, "lsn": lsn}})
        Topic(kafka, 1, name="changes").write([event], key=lambda _: json.dumps({"id": key}))
    cluster.await_rows("SELECT count(*) FROM followed_rejected WHERE strpos(error, 'seems to be another') > 0", [(1,)])
    cluster.await_rows(f"SELECT round FROM followed WHERE id = {key}", [(-1,)])
