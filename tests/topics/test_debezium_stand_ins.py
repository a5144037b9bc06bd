"""Events that say less than their source did. See journal/bug-debezium-stand-ins.md."""

import json
from typing import Any

import pytest

from support.change_events import new_table
from support.harness import PATIENCE, Cluster, Kafka
from support.topics import Topic

Event = tuple[str, dict[str, Any], int]
"""Its op, its row and its LSN. The halves of an update of a key have the ops `leaves` and `arrives`."""
HEADERS = {"leaves": "__debezium.newkey", "arrives": "__debezium.oldkey"}
LAST = -1


class Followed:
    def __init__(self, cluster: Cluster, kafka: Kafka, kind: str, options: str = "") -> None:
        self.cluster, self.topic, self.rounds = cluster, Topic(kafka, partitions=1), 0
        source = f"kafka_topic = '{self.topic.name}', kafka_brokers = '{kafka.bootstrap}'"
        self.name = new_table(cluster, f"(id INT PRIMARY KEY, v {kind}) WITH ({source}{options})")

    def after(self, *events: Event) -> list[tuple[Any, ...]]:
        """The rows, once these events have been copied from one batch of the topic."""
        self.rounds += 1
        producer = self.topic.new_producer({"linger.ms": 60_000})
        for op, row, lsn in [*events, ("c", {"id": LAST * self.rounds, "v": "0"}, 0)]:
            is_deletion = op in ("leaves", "d")
            value = {
                "op": {"leaves": "d", "arrives": "c"}.get(op, op),
                "before" if is_deletion else "after": row,
                "source": {"connector": "postgresql", "lsn": lsn, "txId": self.rounds, "ts_ms": self.rounds},
            }
            key, headers = json.dumps({"id": row["id"]}), {HEADERS[op]: b"{}"} if op in HEADERS else {}
            for body in [json.dumps(value), *[None] * is_deletion]:
                producer.produce(self.topic.name, body, key, partition=0, headers=headers)
        assert producer.flush(PATIENCE) == 0
        self.cluster.await_rows(f"SELECT min(id) FROM {self.name}", [(LAST * self.rounds,)])
        return list(self.cluster.sql(f"SELECT id, v::text FROM {self.name} WHERE id > 0 ORDER BY id"))

    def await_rejects(self, text: str, count: int = 1) -> None:
        self.cluster.await_rows(f"SELECT count(*) FROM {self.name}_rejected WHERE strpos(error, '{text}') > 0", [(count,)])


def moves(old: int, new: int, value: str | None, lsn: int) -> list[Event]:
    return [("leaves", {"id": old, "v": value}, lsn), ("arrives", {"id": new, "v": value}, lsn)]


@pytest.mark.parametrize("values", ["abc", "aaa"])
def test_rows_that_shift_under_a_deferrable_key_all_stay(cluster: Cluster, kafka: Kafka, values: str) -> None:
    table = Followed(cluster, kafka, "TEXT")
    table.after(*(("r", {"id": at, "v": it}, 1) for at, it in enumerate(values, 1)))
    shifted = table.after(*(event for at, it in enumerate(values, 1) for event in moves(at, at + 1, it, 1 + at)))
    assert shifted == list(enumerate(values, 2))


def test_a_row_that_leaves_its_key_in_a_later_fetch_spares_the_newcomer(cluster: Cluster, kafka: Kafka) -> None:
    table = Followed(cluster, kafka, "TEXT", ", replica_identity = 'full'")
    table.after(("r", {"id": 1, "v": "a"}, 1), ("r", {"id": 2, "v": "b"}, 1), *moves(1, 2, "a", 2))
    assert table.after(*moves(2, 3, "b", 3)) == [(2, "a"), (3, "b")]
    table.await_rejects("seems to be another")


@pytest.mark.parametrize("value", ["a", "b"])
def test_the_deletion_of_a_row_spares_another_that_has_taken_its_deferrable_key(
    cluster: Cluster, kafka: Kafka, value: str
) -> None:
    table, old = Followed(cluster, kafka, "TEXT"), {"id": 1, "v": "a"}
    table.after(("r", old, 1))
    assert table.after(("c", {"id": 1, "v": value}, 2), ("d", old, 3)) == [(1, value)]
    table.await_rejects("seems to be another")


def test_a_flattened_deletion_spares_the_row_that_has_taken_its_key(cluster: Cluster, kafka: Kafka) -> None:
    table = Followed(cluster, kafka, "TEXT", ", replica_identity = 'full'")
    for lsn, (op, value) in enumerate([("c", "a"), ("c", "b"), ("d", "a")], 1):
        added = {"__op": op, "__source_ts_ms": 1, "__lsn": lsn}
        row = {"id": 1, "v": value, "__deleted": json.dumps(op == "d"), **added}
        table.topic.write([json.dumps(row), *[None] * (op == "d")], key=lambda _: '{"id": 1}')
        assert table.after() == [(1, "a" if lsn == 1 else "b")]
    table.await_rejects("seems to be another")


@pytest.mark.parametrize("has_op", [False, True])
def test_a_flattened_row_is_deleted_after_a_repeat_and_an_update_that_was_compacted_away(
    cluster: Cluster, kafka: Kafka, has_op: bool
) -> None:
    table = Followed(cluster, kafka, "TEXT", ", replica_identity = 'full'")
    for op, value in [("c", "a"), ("c", "a"), ("d", "b")]:
        row = {"id": 1, "v": value, "__deleted": json.dumps(op == "d"), **({"__op": op} if has_op else {})}
        table.topic.write([json.dumps(row)], key=lambda _: '{"id": 1}')
    assert table.after() == []


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_an_insertion_that_its_version_makes_lose_is_reported(cluster: Cluster, kafka: Kafka, is_deleted_first: bool) -> None:
    table = Followed(cluster, kafka, "INT", ", version_column = 'v'")
    events: list[Event] = [("c", {"id": 1, "v": 1}, 2), ("d", {"id": 1, "v": 2}, 3)]
    table.after(("c", {"id": 1, "v": 2}, 1))
    for event in reversed(events) if is_deleted_first else events:
        table.after(event)
    table.await_rejects("no higher")


def test_a_key_that_is_inserted_again_after_a_truncation_is_reported(cluster: Cluster, kafka: Kafka) -> None:
    table = Followed(cluster, kafka, "TEXT")
    table.after(("c", {"id": 1, "v": "a"}, 1))
    assert table.after(("c", {"id": 1, "v": "b"}, 2)) == [(1, "b")]
    table.await_rejects("truncated")
    assert table.after(("d", {"id": 1, "v": "b"}, 3)) == []


def test_keys_that_are_swapped_through_a_third_leave_nothing_behind(cluster: Cluster, kafka: Kafka) -> None:
    table = Followed(cluster, kafka, "TEXT", ", replica_identity = 'full'")
    table.after(("r", {"id": 1, "v": "a"}, 1), ("r", {"id": 2, "v": "b"}, 1))
    assert table.after(*moves(1, 9, "a", 2), *moves(2, 1, "b", 3), *moves(9, 2, "a", 4)) == [(1, "b"), (2, "a")]


def test_a_swap_of_keys_that_debezium_repeats_from_its_middle_leaves_nothing_behind(cluster: Cluster, kafka: Kafka) -> None:
    table = Followed(cluster, kafka, "TEXT")
    table.after(("r", {"id": 1, "v": "a"}, 1), ("r", {"id": 2, "v": "b"}, 1))
    swap = [*moves(1, 9, "a", 2), *moves(2, 1, "b", 3), *moves(9, 2, "a", 4)]
    assert table.after(*swap[:2], *swap) == [(1, "b"), (2, "a")]


def test_a_row_that_cannot_be_put_under_its_new_key_stays_under_its_old_one(cluster: Cluster, kafka: Kafka) -> None:
    table = Followed(cluster, kafka, "TEXT")
    table.after(("r", {"id": 1, "v": "long"}, 1), ("r", {"id": 2, "v": "short"}, 1))
    assert table.after(*moves(1, 11, "__debezium_unavailable_value", 2), *moves(2, 12, "short", 3)) == [
        (1, "long"),
        (12, "short"),
    ]
    table.await_rejects("stays under its old key")
    table.await_rejects("REPLICA IDENTITY FULL")


def test_a_column_that_the_source_has_renamed_keeps_its_value(cluster: Cluster, kafka: Kafka) -> None:
    table = Followed(cluster, kafka, "TEXT")
    assert table.after(("r", {"id": 1, "v": "a"}, 1), ("u", {"id": 1, "w": "a"}, 2)) == [(1, "a")]
    table.await_rejects("renamed")


def test_a_rejected_array_is_applied_once_the_table_vouches_for_it(cluster: Cluster, kafka: Kafka) -> None:
    table = Followed(cluster, kafka, "JSONB")
    assert table.after(("c", {"id": 1, "v": ["a"]}, 1)) == []
    table.await_rejects("several dimensions")
    cluster.sql(f"ALTER TABLE {table.name} SET (arrays = 'flat')")
    cluster.await_rows(f"SELECT v FROM {table.name} WHERE id = 1", [(["a"],)])
