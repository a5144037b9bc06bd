"""Changes that a topic of Debezium's does not show. See journal/bug-debezium-stand-ins.md."""

import json
from collections.abc import Sequence

import pytest

from support.change_events import new_table
from support.harness import Cluster, Kafka
from support.stalls import known_wrong, should_be
from support.topics import Topic

FULL = ", replica_identity = 'full'"
DECIMAL = {"field": "v", "type": "bytes", "optional": True, "name": "org.apache.kafka.connect.data.Decimal"}
SCHEMA = {
    "type": "struct",
    "fields": [{"field": "after", "type": "struct", "fields": [{**DECIMAL, "parameters": {"scale": "0"}}]}],
}


def event(made: int, op: str, key: int, value: int | None, lsn: int = 0) -> dict[str, object]:
    source = {"connector": "postgresql", "ts_ms": made, "lsn": lsn or made, "snapshot": json.dumps(op == "r")}
    return {"op": op, "before" if op == "d" else "after": {"id": key, "v": value}, "source": source}


def flattened(op: str, value: int) -> dict[str, object]:
    return {"id": 1, "v": value, "__deleted": json.dumps(op == "d"), "__op": op}


# For each: options, the topic's values, what the rejects say, and the rows that the source is left with.
UNSAID: dict[str, tuple[str, Sequence[object], str, list[tuple[int, str]]]] = {
    "truncated": ("", [event(1, "c", 1, 1), event(2, "c", 2, 2), event(3, "c", 2, 3)], "was truncated", [(2, "3")]),
    "not a number": ("", [{"schema": SCHEMA, "payload": event(1, "c", 1, None)}], "NaN", [(1, "NaN")]),
    "deleted between snapshots": ("", [event(1, "r", 1, 1), event(1, "r", 2, 2), event(2, "r", 2, 2)], "another snapshot", [(2, "2")]),
    "the newcomer leaves": (FULL, [event(1, "c", 1, 1), event(2, "c", 1, 2), event(2, "d", 1, 2, 3)], "seems to be another", [(1, "1")]),
    "compacted": ("", [event(2, "d", 1, 1), None], "", [(1, "2")]),
    "flattened and alike": (FULL, [flattened("c", 1), flattened("c", 1), flattened("d", 1)], "inserted twice", [(1, "1")]),
    "flattened with no op": (FULL, [{"id": 1, "v": v, "__deleted": gone} for v, gone in [(1, "false"), (2, "false"), (1, "true")]], "other values", [(1, "2")]),
    "a lower version": (", version_column = 'v'", [event(1, "c", 1, 2), event(2, "c", 1, 1), event(2, "d", 1, 2, 3)], "no higher", [(1, "1")]),
}  # fmt: skip


@known_wrong("another source, with other rows, writes the same messages")
@pytest.mark.parametrize("case", UNSAID)
def test_a_table_equals_its_source(cluster: Cluster, kafka: Kafka, case: str) -> None:
    options, values, words, rows = UNSAID[case]
    topic, kind = Topic(kafka, partitions=1), "NUMERIC" if case == "not a number" else "INT"
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'"
    table = new_table(cluster, f"(id INT PRIMARY KEY, v {kind}) WITH ({source}{options})")
    topic.write([*(it and json.dumps(it) for it in values), "the end"], key=lambda it: None if it else "1")
    cluster.await_rows(f"SELECT sum(next_sequence) FROM skewproof.producers WHERE stream = '{table}'", [(len(values) + 1,)])
    cluster.await_rows(f"SELECT max(kafka_offset) FROM {table}_rejected", [(len(values),)])
    assert cluster.sql(f"SELECT 1 FROM {table}_rejected WHERE strpos(error, %s) > 0", [words])
    should_be(cluster.sql(f"SELECT id, v::text FROM {table} ORDER BY id"), rows)
