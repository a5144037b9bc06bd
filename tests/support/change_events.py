"""Tables that follow topics, and change events for them."""

import contextlib
import json
import uuid

import psycopg

from support.harness import eventually
from support.topics import Topic

FACTS = {"truncations": "never", "primary_key": "immediate", "timestamps": "ordered", "versions": "rising", "nan": "never"}


def declared(statement: str) -> str:
    """A table that follows a topic vouches for its source in each way of which its statement does not speak."""
    if not (statement.startswith("CREATE TABLE") and "kafka_topic" in statement):
        return statement
    said = statement.replace("key_partition = ", "timestamps = ")
    return statement.removesuffix(")") + "".join(f", {it} = '{FACTS[it]}'" for it in FACTS if f"{it} = " not in said) + ")"


def create(cluster, statement):
    """A broker may hear of a new topic a moment after its creator has."""

    def is_created():
        with contextlib.suppress(psycopg.errors.UndefinedObject):
            cluster.sql(declared(statement))
            return True

    eventually(is_created)


def new_table(cluster, columns):
    name = f"t_{uuid.uuid4().hex}"
    create(cluster, f"CREATE TABLE {name} {columns}")
    return name


def put(value, op="c"):
    return {"op": op, "before": None, "after": {"id": 1, "v": value}}


NO_HSTORE = '{"__debezium_unavailable_value":"__debezium_unavailable_value"}'
# The type of v, more options, the events as Debezium writes them for PostgreSQL, and the source's v as text.
CAPTURED = {
    "deletion": ("INT", ", version_column = 'v'", [put(5), {"op": "d", "before": {"id": 1, "v": 0}, "after": None}], []),
    "default": (
        "INT",
        ", version_column = 'v'",
        [put(5), {"op": "d", "before": {"id": 1, "v": 0, "status": "new"}, "after": None}],
        [],
    ),
    "milliseconds": ("TIMESTAMP", "", [put(1714557600123)], [("2024-05-01 10:00:00.123",)]),
    "last-day": ("TIMESTAMP", "", [put(253402300799000)], [("9999-12-31 23:59:59",)]),
    "large-uuids": ("JSONB", "", [put(["a"]), put(["b68a35a7-17ad-35b3-af2a-ae46edb4545a"], "u")], [('["a"]',)]),
    "large-array-of-bytes": (
        "JSONB",
        "",
        [put(["AQ=="]), put(["X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=="], "u")],
        [('["AQ=="]',)],
    ),
    "a-column-named-deleted": ("INT", "", [{"op": "c", "after": {"id": 1, "v": 5, "_deleted": True}}], [("5",)]),
    "large-array": ("JSONB", "", [put(["a"]), put(["__debezium_unavailable_value"], "u")], [('["a"]',)]),
    "large-bytes": ("TEXT", "", [put("AQ=="), put("X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==", "u")], [("AQ==",)]),
    "large-hstore": ("JSONB", "", [put('{"a":"b"}'), put(NO_HSTORE, "u")], [('{"a": "b"}',)]),
    "large-hstore-as-text": ("TEXT", "", [put('{"a":"b"}'), put(NO_HSTORE, "u")], [('{"a":"b"}',)]),
    "large-doubles": ("JSONB", "", [put([0.5]), put(None, "u")], [("[0.5]",)]),
    "two-dimensions": ("JSONB", "", [put([None, None])], [("[[1], [2]]",)]),
    "digits-in-base-64": ("NUMERIC", "", [put("AJY="), put("1234", "u")], [("-26588.24",)]),
    "decimals-as-strings": ("DECIMAL(10, 0)", "", [put("123"), put("1234", "u")], [("1234",)]),
    "json-null": ("JSONB", "", [put("null")], [("null",)]),
}


def cleared(value, items=None):
    """Events that insert a value and set it to NULL, with a schema if the type of an array's items is given."""
    row = {"field": "after", "type": "struct", "fields": [{"field": "v", "type": "array", "items": items}]}
    return [
        {"schema": {"type": "struct", "fields": [row]}, "payload": it} if items else it for it in (put(value), put(None, "u"))
    ]


def check_captured(cluster, kafka, kind, options, events, rows, form="debezium"):
    """Returns whether the last event is rejected."""
    topic = Topic(kafka, partitions=1)
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}', format = '{form}'"
    table = new_table(cluster, f"(id INT PRIMARY KEY, v {kind}) WITH ({source}{options})")
    topic.write([*map(json.dumps, events), "the end"])
    cluster.await_rows(f"SELECT sum(next_sequence) FROM skewproof.producers WHERE stream = '{table}'", [(len(events) + 1,)])
    cluster.await_rows(f"SELECT max(kafka_offset) FROM {table}_rejected", [(len(events),)])
    is_rejected = cluster.sql(f"SELECT 1 FROM {table}_rejected WHERE kafka_offset = {len(events) - 1}")
    assert is_rejected or cluster.sql(f"SELECT v::text FROM {table}") == rows
    return bool(is_rejected)


def change(op, before, after=None):
    return {
        "op": op,
        "before": before and dict(zip(("n", "id"), before, strict=False)),
        "after": after and dict(zip(("n", "id"), after, strict=False)),
    }


def follow_another_key(cluster, kafka, key, events, options=""):
    """The table's values of id, and whether the last event is rejected."""
    topic, events = Topic(kafka, partitions=1), [change("r", None, (1, 0)), change("r", None, (2, 7)), *events]
    for event in events:
        topic.write([json.dumps(event)], key=lambda _: json.dumps({"n": (event["after"] or event["before"])["n"]}))
    topic.write(["the end"])
    table = new_table(
        cluster,
        f"(n INT, id INT, PRIMARY KEY ({key})) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'{options})",
    )
    cluster.await_rows(f"SELECT sum(next_sequence) FROM skewproof.producers WHERE stream = '{table}'", [(len(events) + 1,)])
    cluster.await_rows(f"SELECT max(kafka_offset) FROM {table}_rejected", [(len(events),)])
    rejected = cluster.sql(f"SELECT 1 FROM {table}_rejected WHERE kafka_offset = {len(events) - 1}")
    return [id for (id,) in cluster.sql(f"SELECT id FROM {table} ORDER BY 1")], bool(rejected)


def follow_bare_keys(cluster, kafka, messages, options=""):
    """The table's keys, and the offsets that are rejected."""
    topic = Topic(kafka, partitions=1)
    for key, value in [*messages, ("end", "the end")]:
        topic.write([value], key=lambda _: key)
    table = new_table(
        cluster, f"(k TEXT PRIMARY KEY) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'{options})"
    )
    cluster.await_rows(f"SELECT sum(next_sequence) FROM skewproof.producers WHERE stream = '{table}'", [(len(messages) + 1,)])
    cluster.await_rows(f"SELECT max(kafka_offset) FROM {table}_rejected", [(len(messages),)])
    return cluster.sql(f"SELECT k FROM {table}"), cluster.sql(f"SELECT kafka_offset FROM {table}_rejected ORDER BY 1")[:-1]


def event(op, key, value, lsn):
    row = {"id": key, "v": value}
    return json.dumps(
        {"op": op, "before": row if op == "d" else None, "after": None if op == "d" else row, "source": {"lsn": lsn}}
    )


def columns(kafka, topic, version="__source_lsn", kind="BIGINT"):
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'"
    return f"(id INT PRIMARY KEY, v INT, {version} {kind}) WITH ({source}, version_column = '{version}')"
