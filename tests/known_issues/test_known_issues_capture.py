"""Ways in which a table still differs from its source while its reads succeed. See journal/stopping-wrong-tables.md."""

import contextlib

import psycopg
import pytest

from support.followed_topics import Changes
from support.harness import Cluster, Kafka
from support.stalls import known_wrong, should_be


def event(made: int, op: str, key: int, value: int | None, mark: str = "false") -> dict[str, object]:
    source = {"connector": "postgresql", "ts_ms": made, "lsn": made, "snapshot": mark}
    return {"op": op, "after": {"id": key, "n": 1} | ({} if value is None else {"v": value}), "source": source}


def put(op: str, value: int) -> dict[str, object]:
    return {"op": op, "after": {"id": 1, "v": value}, "source": {"connector": "mysql", "ts_ms": value}}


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
    "a repeat after a restart, with no LSN": ("", [put("c", 1), put("u", 2), put("c", 1)], [(1, 2)]),
}


@known_wrong("the table has no proof that it is wrong")
@pytest.mark.parametrize("case", UNSAID)
def test_a_table_equals_its_source_or_is_stopped(cluster: Cluster, kafka: Kafka, case: str) -> None:
    options, values, rows = UNSAID[case]
    topic = Changes(kafka)
    topic.send([(None, it) for it in values])
    table = topic.table(cluster, "id INT PRIMARY KEY, n INT, v INT", options)
    topic.await_copied(cluster, table)
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        should_be(cluster.sql(f"SELECT id, v FROM {table} ORDER BY id"), rows)
