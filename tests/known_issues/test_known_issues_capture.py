"""Ways in which a table still differs from its source unseen, or is stopped in vain. See journal/stopping-wrong-tables.md."""

import contextlib
from pathlib import Path

import psycopg
import pytest

from support.followed_topics import Changes
from support.harness import PATIENCE, Cluster, Kafka
from support.stalls import StillWrong, known_wrong, should_be


def event(made: int, op: str, key: int, value: int | None, mark: str = "false") -> dict[str, object]:
    source = {"connector": "postgresql", "ts_ms": made, "lsn": made, "snapshot": mark}
    return {"op": op, "after": {"id": key, "n": 1} | ({} if value is None else {"v": value}), "source": source}


def put(op: str, value: int) -> dict[str, object]:
    source = {"connector": "mysql", "ts_ms": 1000, "server_id": 1, "file": "binlog.000001", "pos": value}
    return {"op": op, "after": {"id": 1, "v": value}, "source": source}


def flattened(made: int, op: str, key: int) -> dict[str, object]:
    return {"id": key, "v": key, "__op": op, "__source_ts_ms": made}


FIRST_SNAPSHOT = [event(1, "r", 1, 1, "first"), event(1, "r", 2, 2, "true"), event(1, "r", 3, 3, "last")]
# For each: options, the topic's values, and the rows that the source is left with.
UNSAID: dict[str, tuple[str, list[dict[str, object]], list[tuple[int, int]]]] = {
    "a second snapshot under the source's own versions": (
        "version_column = 'n'",
        [*FIRST_SNAPSHOT, event(2, "r", 2, 2, "first"), event(2, "r", 3, 3, "last")],
        [(2, 2), (3, 3)],
    ),
    "a second snapshot of one row": ("", [*FIRST_SNAPSHOT, event(2, "r", 2, 2, "last")], [(2, 2)]),
    "a second snapshot that no change follows": (
        "",
        [*FIRST_SNAPSHOT, event(2, "r", 2, 2, "first"), event(2, "r", 3, 3, "last")],
        [(2, 2), (3, 3)],
    ),
    "a generated column": ("", [event(1, "r", 1, 2, "last"), event(2, "c", 2, None)], [(1, 2), (2, 4)]),
    "a second snapshot that is flattened": (
        "",
        [*(flattened(1, "r", it) for it in (1, 2, 3)), flattened(2, "r", 2), flattened(2, "r", 3), flattened(3, "u", 3)],
        [(2, 2), (3, 3)],
    ),
    "an update of a key under another replica identity": ("", [*FIRST_SNAPSHOT, event(2, "u", 4, 1)], [(2, 2), (3, 3), (4, 1)]),
    "a version that starts again, although it is said to rise": (
        "version_column = 'v'",
        [{"id": 1, "v": 5}, {"id": 1, "v": 5, "_deleted": True}, {"id": 1, "v": 1}],
        [(1, 1)],
    ),
    "a repeat of MySQL's within one second": ("", [put("c", 1), put("u", 2), put("c", 1)], [(1, 2)]),
}


@known_wrong("the table has no proof that it is wrong")
@pytest.mark.parametrize("case", UNSAID)
def test_a_table_equals_its_source_or_is_stopped(cluster: Cluster, kafka: Kafka, case: str) -> None:
    options, values, rows = UNSAID[case]
    topic = Changes(kafka)
    topic.send([(None, it) for it in values])
    table = topic.table(cluster, "id INT PRIMARY KEY, n INT, v INT", options)
    topic.await_copied(cluster, table)
    should_be_unless_stopped(cluster, table, rows)


def should_be_unless_stopped(cluster: Cluster, table: str, rows: list[tuple[int, int]]) -> None:
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        should_be(cluster.sql(f"SELECT id, v FROM {table} ORDER BY id"), rows)


def await_next_offset(cluster: Cluster, table: str, offset: int) -> None:
    cluster.await_rows(f"SELECT max(next_sequence) FROM skewproof.producers WHERE stream = '{table}'", [(offset,)])


@known_wrong("nothing says that the new topic is meant to have every row")
def test_a_table_keeps_no_row_that_its_topic_lacks_once_that_has_been_made_again(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka)
    topic.send([(1, {"v": 1})])
    table = topic.table(cluster, "id INT PRIMARY KEY, v INT", "format = 'plain'")
    topic.await_copied(cluster, table)
    topic.admin.delete_topics([topic.name])[topic.name].result()
    topic.create()
    topic.send([(2, {"v": 2}), (3, {"v": 3})])
    await_next_offset(cluster, table, 2)
    should_be_unless_stopped(cluster, table, [(2, 2), (3, 3)])


@known_wrong("the topic has dropped that row's message")
def test_an_added_column_is_filled_although_its_message_is_gone(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka)
    topic.send([(1, {"id": 1, "v": 1})])
    table = topic.table(cluster, "id INT PRIMARY KEY", "format = 'plain'")
    topic.await_copied(cluster, table)
    topic.delete_before(1)
    cluster.sql(f"ALTER TABLE {table} ADD v INT")
    topic.send([(2, {"id": 2, "v": 2})])
    topic.await_copied(cluster, table)
    should_be_unless_stopped(cluster, table, [(1, 1), (2, 2)])


@known_wrong("a row whose message has been trimmed may be healthy")
def test_a_deletion_that_is_trimmed_with_its_row_is_not_missed(tmp_path: Path, kafka: Kafka) -> None:
    topic = Changes(kafka, settings={"cleanup.policy": "compact,delete"})
    topic.send([(1, {"v": 1})])
    with Cluster(tmp_path, workers=1) as cluster:
        table = topic.table(cluster, "id INT PRIMARY KEY, v INT", "format = 'plain'")
        topic.await_copied(cluster, table)
        cluster.stop()
        topic.send([(1, None), (2, {"v": 2})])
        topic.delete_before(2)
        cluster.start()
        topic.await_copied(cluster, table)
        should_be_unless_stopped(cluster, table, [(2, 2)])


@known_wrong("the row from before the truncation is counted as one that shares its key")
def test_a_deferrable_key_is_deleted_after_a_reload_whose_truncation_comes_last(cluster: Cluster, kafka: Kafka) -> None:
    def change(made: int, lsn: int, op: str) -> tuple[object, object]:
        row = {"c": {"after": {"id": 1, "v": 1}}, "d": {"before": {"id": 1, "v": 1}}, "t": {}}[op]
        return None, {"op": op, "source": {"connector": "postgresql", "ts_ms": made, "lsn": lsn}, **row}

    topic = Changes(kafka, partitions=2)
    table = topic.table(cluster, "id INT PRIMARY KEY, v INT", "format = 'debezium', primary_key = 'deferrable'")
    for partition, changes in (1, [change(1, 1, "c"), change(2, 3, "c"), change(2, 4, "d")]), (0, [change(2, 2, "t")]):
        topic.send(changes, partition)
        topic.await_copied(cluster, table)
    should_be_unless_stopped(cluster, table, [])


def should_be_read(cluster: Cluster, table: str) -> None:
    try:
        cluster.sql(f"SELECT * FROM {table}")
    except psycopg.errors.ObjectNotInPrerequisiteState as stop:
        raise StillWrong from stop


@known_wrong("no origin says whether a row is older than the truncation")
def test_the_truncation_of_an_empty_source_stops_no_table(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka)
    topic.send([(None, {"op": "t", "source": {"connector": "postgresql", "ts_ms": 1, "lsn": 1}}), (None, event(2, "c", 1, 1))])
    table = topic.table(cluster, "id INT PRIMARY KEY, n INT, v INT", "version_column = 'n'")
    topic.await_copied(cluster, table)
    should_be_read(cluster, table)


@known_wrong("the brokers no longer say what those offsets held")
def test_an_aborted_transaction_that_is_trimmed_during_an_outage_stops_no_table(tmp_path: Path, kafka: Kafka) -> None:
    topic = Changes(kafka)
    topic.send([(1, {"v": 1})])
    with Cluster(tmp_path, workers=1) as cluster:
        table = topic.table(cluster, "id INT PRIMARY KEY, v INT", "format = 'plain'")
        topic.await_copied(cluster, table)
        cluster.stop()
        aborting = topic.new_producer({"transactional.id": topic.name})
        aborting.init_transactions(PATIENCE)
        aborting.begin_transaction()
        topic.write([None], producer=aborting, key=lambda _: "1")
        aborting.abort_transaction(PATIENCE)
        topic.await_settled(3)
        topic.delete_before(3)
        topic.send([(2, {"v": 2})])
        cluster.start()
        await_next_offset(cluster, table, 4)
        should_be_read(cluster, table)
