"""Debezium's events in Avro and Protobuf get the same doubts as those in JSON with schemas."""

import io
import json
import struct
from collections.abc import Iterator
from typing import Any

import fastavro
import pytest

from support.change_events import create
from support.followed_topics import Changes
from support.harness import Cluster, Kafka
from support.registry import Registry

LEFT_OUT = b"__debezium_unavailable_value"


@pytest.fixture
def registry() -> Iterator[Registry]:
    with Registry() as running:
        yield running


def named(kind: str, name: str) -> dict[str, str]:
    return {"type": kind, "connect.name": f"io.debezium.{name}"}


def record(name: str, *fields: dict[str, Any]) -> dict[str, Any]:
    return {"type": "record", "name": name, "fields": list(fields)}


def send(topic: Changes, registry: Registry, kind: object, default: object, values: list[object]) -> str:
    """Inserts a row with the first value, and updates it to each other. Returns the options that read the topic."""
    nullable = {"name": "v", "type": ["null", kind] if default is None else [kind, "null"], "default": default}
    row = record("Value", {"name": "id", "type": "int"}, nullable)
    schema = record("Envelope", {"name": "after", "type": row}, {"name": "op", "type": "string"})
    number = registry.add("events", {"schema": json.dumps(schema)})["id"]
    for turn, value in enumerate(values):
        out = io.BytesIO()
        fastavro.schemaless_writer(out, schema, {"after": {"id": 1, "v": value}, "op": "u" if turn else "c"})
        topic.send([(None, struct.pack(">BI", 0, number) + out.getvalue())])
    return f"encoding = 'avro', schema_registry = '{registry.url}'"


@pytest.mark.parametrize(
    ("column", "kind", "default", "values", "kept"),
    [
        ("TEXT", "bytes", None, [b"abc", LEFT_OUT], "YWJj"),
        ("TEXT", named("bytes", "data.Bits"), None, [b"abc", None], "YWJj"),
        ("INT", "int", 5, [7, 5], "7"),
        ("TIMESTAMP", named("long", "time.MicroTimestamp"), 0, [10**6, 0], "1970-01-01 00:00:01"),
        ("TIMESTAMP", named("long", "time.NanoTimestamp"), None, [10**9, 2**63 - 1], "1970-01-01 00:00:01"),
        ("DATE", "int", None, [None, 20270108], None),
        ("TEXT", "string", None, ["beyond the calendar"], "beyond the calendar"),
        ("JSONB", "string", None, ["123"], '"123"'),
        ("TEXT", named("long", "time.MicroTime"), None, [36672 * 10**6], "10:11:12"),
    ],
)
def test_a_value_in_avro_is_read_by_its_schema_and_a_stand_in_is_rejected(
    cluster: Cluster,
    kafka: Kafka,
    registry: Registry,
    column: str,
    kind: object,
    default: object,
    values: list[object],
    kept: str,
) -> None:
    topic = Changes(kafka)
    table = topic.table(cluster, f"id INT PRIMARY KEY, v {column}", send(topic, registry, kind, default, values))
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT v::text FROM {table}") == [(kept,)]
    cluster.await_rows(f"SELECT count(*) FROM {table}_rejected", [(len(values) - 1,)])


def test_a_stream_gets_the_document_that_a_string_in_avro_holds(cluster: Cluster, kafka: Kafka, registry: Registry) -> None:
    topic = Changes(kafka)
    options = send(topic, registry, named("string", "data.Json"), None, ['{"a": 1}'])
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'"
    create(cluster, f"CREATE STREAM documents (v JSONB) WITH ({source}, {options}, fields = 'v = after.v')")
    cluster.sql("CREATE MATERIALIZED VIEW members AS SELECT v ->> 'a' FROM documents")
    cluster.await_rows("SELECT * FROM members", [("1",)])


def test_an_infinite_time_in_avro_fills_no_text_of_a_stream(cluster: Cluster, kafka: Kafka, registry: Registry) -> None:
    topic, words = Changes(kafka), "beyond the calendar"
    fields = [{"name": "at", "type": {"type": "long", "logicalType": "timestamp-micros"}}, {"name": "note", "type": "string"}]
    schema = record("Value", *fields)
    number = registry.add("values", {"schema": json.dumps(schema)})["id"]
    for at in 2**63 - 1, 0:
        out = io.BytesIO()
        fastavro.schemaless_writer(out, schema, {"at": at, "note": words})
        topic.send([(None, struct.pack(">BI", 0, number) + out.getvalue())])
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}', encoding = 'avro'"
    for name, column, rows in ("times", "at", [("1970-01-01T00:00:00Z",)]), ("notes", "note", [(words,)] * 2):
        create(cluster, f"CREATE STREAM {name} ({column} TEXT) WITH ({source}, schema_registry = '{registry.url}')")
        cluster.sql(f"CREATE MATERIALIZED VIEW all_{name} AS SELECT {column} FROM {name}")
        topic.await_copied(cluster, name)
        assert cluster.sql(f"SELECT * FROM all_{name}") == rows
    cluster.await_rows("SELECT error LIKE '%is infinity%' FROM times_rejected", [(True,)])


@pytest.mark.parametrize("label", ["", "optional"])
def test_a_zero_in_protobuf_is_rejected_if_no_field_can_be_null(
    cluster: Cluster, kafka: Kafka, registry: Registry, label: str
) -> None:
    text = f'syntax = "proto3"; message Envelope {{ Value after = 1; string op = 2; }} message Value {{ int32 id = 1; {label} int32 v = 2; }}'
    number, topic = registry.add("events", {"schema": text, "schemaType": "PROTOBUF"})["id"], Changes(kafka)
    topic.send([(None, struct.pack(">BIB", 0, number, 0) + b"\x0a\x02\x08\x01\x12\x01c")])
    table = topic.table(cluster, "id INT PRIMARY KEY, v INT", f"encoding = 'protobuf', schema_registry = '{registry.url}'")
    if not label:
        cluster.await_rows(f"SELECT error LIKE '%optional.for.nullables%' FROM {table}_rejected", [(True,)])
        cluster.sql(f"ALTER TABLE {table} SET (defaults = 'exact')")
    cluster.await_rows(f"SELECT * FROM {table}", [(1, None if label else 0)])


def test_a_message_of_an_unknown_schema_does_not_cost_a_new_one_its_wait(
    cluster: Cluster, kafka: Kafka, registry: Registry
) -> None:
    """The registry has the new schema only once it has been asked for it."""

    class Late(list[dict[str, Any]]):
        def __iter__(self) -> Iterator[dict[str, Any]]:
            known = self.copy()
            self.extend(withheld)
            withheld.clear()
            return iter(known)

    topic, other = Changes(kafka), Changes(kafka)
    topic.send([(None, struct.pack(">BI", 0, 9999))])
    table = topic.table(cluster, "id INT PRIMARY KEY, v INT", send(other, registry, "int", None, []))
    cluster.await_rows(f"SELECT count(*) FROM {table}_rejected", [(1,)])
    withheld, registry.schemas = registry.schemas, Late()
    out = io.BytesIO()
    fastavro.schemaless_writer(out, json.loads(withheld[0]["schema"]), {"after": {"id": 1, "v": 1}, "op": "c"})
    topic.send([(None, struct.pack(">BI", 0, withheld[0]["id"]) + out.getvalue())])
    cluster.await_rows(f"SELECT * FROM {table}", [(1, 1)])
