"""Topics of Avro and Protobuf, which confluent-kafka's own serializers write."""

import base64
import json
import struct
import uuid
from datetime import UTC, date, datetime
from decimal import Decimal

import psycopg
import pytest
from confluent_kafka.schema_registry import Schema, SchemaReference
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.schema_registry.protobuf import ProtobufSerializer
from confluent_kafka.serialization import SerializationContext
from google.protobuf import timestamp_pb2, wrappers_pb2

from support.change_events import create
from support.followed_topics import Changes
from support.harness import Cluster
from support.protos import fields, message_class
from support.registry import Registry

AT = datetime(2027, 1, 8, 6, 0, 0, 123000, UTC)


@pytest.fixture
def registry():
    with Registry() as running:
        yield running


def record(name, /, **types):
    return {"type": "record", "name": name, "fields": [{"name": field, "type": kind} for field, kind in types.items()]}


def avro(registry, schema, value, part="value", references=()):
    serializer = AvroSerializer(registry.client, Schema(json.dumps(schema), "AVRO", list(references)))
    return serializer(value, SerializationContext("t", part))


def stream_of(cluster, topic, columns, options):
    name = f"s_{uuid.uuid4().hex}"
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{topic.connection['bootstrap.servers']}'"
    create(cluster, f"CREATE STREAM {name} ({columns}) WITH ({source}, {options})")
    cluster.sql(f"CREATE MATERIALIZED VIEW {name}_rows AS SELECT * FROM {name}")
    return name


def test_every_type_of_avro_reaches_its_column(cluster, kafka, registry):
    identity = uuid.uuid4()
    cases = {
        "big BIGINT": ("long", -(2**63)),
        "ratio DOUBLE PRECISION": ("double", float("inf")),
        "small REAL": ("float", 0.5),
        "ok BOOLEAN": ("boolean", True),
        "note TEXT": (["null", "string"], 'a "é"\n'),
        "absent INT": (["null", "int"], None),
        "level TEXT": ({"type": "enum", "name": "Level", "symbols": ["LOW", "HIGH"]}, "HIGH"),
        "at TIMESTAMPTZ": ({"type": "long", "logicalType": "timestamp-millis"}, AT),
        "early TIMESTAMPTZ": ({"type": "long", "logicalType": "timestamp-micros"}, AT.replace(year=1960)),
        "day DATE": ({"type": "int", "logicalType": "date"}, date(2027, 1, 8)),
        "price DECIMAL(20, 4)": ({"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}, Decimal("-12.50")),
        "id UUID": ({"type": "string", "logicalType": "uuid"}, identity),
        "tags JSONB": ({"type": "map", "values": {"type": "array", "items": "int"}}, {"a": [1, 2], "b": []}),
    }
    registry.add("place", {"schema": json.dumps(record("other.Place", host="string"))})
    schema = record("ns.Event", resource="other.Place", unused="bytes", **{c.split()[0]: it[0] for c, it in cases.items()})
    value = {"resource": {"host": "a"}, "unused": b"\xff", **{column.split()[0]: it[1] for column, it in cases.items()}}
    topic = Changes(kafka)
    topic.send([(None, avro(registry, schema, value, references=[SchemaReference("other.Place", "place", 1)]))])
    options = f"encoding = 'avro', schema_registry = '{registry.url}', fields = 'host = resource.host'"
    stream = stream_of(cluster, topic, ", ".join(["host TEXT", *cases]), options)
    topic.await_copied(cluster, stream)
    assert cluster.sql(f"SELECT error FROM {stream}_rejected") == []
    assert cluster.sql(f"SELECT * FROM {stream}_rows") == [("a", *(it[1] for it in cases.values()))]


def test_each_message_is_read_by_its_own_schema_and_a_bad_one_stops_no_other(cluster, kafka, registry):
    old = avro(registry, record("R", n="int"), {"n": 300})
    new = avro(registry, record("R", note="string", n="long"), {"note": "x", "n": 2})
    topic = Changes(kafka)
    topic.send([(None, it) for it in [old, old[:-1], old + b"\0", b'{"n": 1}', b"\0\0\0\1\0\2", new]])
    stream = stream_of(cluster, topic, "n INT, note TEXT", f"encoding = 'avro', schema_registry = '{registry.url}'")
    cluster.await_rows(f"SELECT * FROM {stream}_rows ORDER BY n", [(2, "x"), (300, None)])
    cluster.await_rows(f"SELECT count(*) FROM {stream}_rejected", [(4,)])
    errors = cluster.sql(f"SELECT error FROM {stream}_rejected ORDER BY kafka_offset")
    for (error,), words in zip(errors, ["cut short", "bytes follow", "expected a zero", "no such schema"], strict=True):
        assert words in error


def test_a_table_follows_debeziums_events_in_avro(cluster, kafka, registry):
    row = record("Value", id="string", at={"type": "long", "connect.name": "io.debezium.time.MicroTimestamp"})
    envelope = record("shop.Envelope", before=["null", row], after=["null", "Value"], op="string")

    def event(op, key):
        row = {"id": key, "at": 1_500_000}
        value = {"op": op, "before": row if op == "d" else None, "after": None if op == "d" else row}
        return avro(registry, record("Key", id="string"), {"id": key}, "key"), avro(registry, envelope, value)

    topic = Changes(kafka)
    topic.send([event("c", key) for key in "abcde"])
    topic.send(
        [event("d", "a"), (event("d", "b")[0], None), (avro(registry, {"type": "string"}, "c", "key"), None), (b"d", None)]
    )
    table = topic.table(cluster, "id TEXT PRIMARY KEY, at TIMESTAMP", f"encoding = 'avro', schema_registry = '{registry.url}'")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT error FROM {table}_rejected") == []
    assert cluster.sql(f"SELECT id, at::text FROM {table}") == [("e", "1970-01-01 00:00:01.5")]


def test_keys_that_differ_by_nanoseconds_do_not_become_one(cluster, kafka, registry):
    row = record("Row", id={"type": "long", "connect.name": "io.debezium.time.NanoTimestamp"}, v="int")
    topic = Changes(kafka)
    topic.send([(None, avro(registry, row, {"id": 1000 + 100 * v, "v": v})) for v in range(2)])
    table = topic.table(cluster, "id TIMESTAMP PRIMARY KEY, v INT", f"encoding = 'avro', schema_registry = '{registry.url}'")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT v FROM {table}") == [(0,)]
    cluster.await_rows(f"SELECT kafka_offset FROM {table}_rejected WHERE error LIKE '%two keys%'", [(1,)])


SOURCE = """
syntax = "proto3"; package t;
import "google/protobuf/timestamp.proto"; import "google/protobuf/wrappers.proto"; import "place.proto";
import "confluent/meta.proto";
enum Level { LOW = 0; HIGH = 1; }
message First {}
message Event {
  sint64 n = 1 [(confluent.field_meta) = { doc: "a number" }]; string note = 2; Level level = 3; google.protobuf.Timestamp at = 4;
  google.protobuf.Int64Value maybe = 5; Place resource = 6; repeated double ratios = 7; map<int32, Level> tags = 8;
}"""
Place = message_class(
    f'name: "place.proto" package: "t" syntax: "proto3" message_type {{ name: "Place" {fields(host="string")} }}', "t.Place"
)
EVENT_FIELDS = fields(
    n="sint64",
    note="string",
    level=".t.Level type: TYPE_ENUM",
    at=".google.protobuf.Timestamp type: TYPE_MESSAGE",
    maybe=".google.protobuf.Int64Value type: TYPE_MESSAGE",
    resource=".t.Place type: TYPE_MESSAGE",
    ratios="double label: LABEL_REPEATED",
    tags=".t.Event.TagsEntry type: TYPE_MESSAGE label: LABEL_REPEATED",
)
Event = message_class(
    f"""name: "event.proto" package: "t" syntax: "proto3"
    dependency: ["{timestamp_pb2.DESCRIPTOR.name}", "{wrappers_pb2.DESCRIPTOR.name}", "place.proto"]
    enum_type {{ name: "Level" value {{ name: "LOW" number: 0 }} value {{ name: "HIGH" number: 1 }} }}
    message_type {{ name: "First" }}
    message_type {{
        name: "Event" {EVENT_FIELDS}
        nested_type {{ name: "TagsEntry" options {{ map_entry: true }} {fields(key="int32", value=".t.Level type: TYPE_ENUM")} }}
    }}""",
    "t.Event",
)


@pytest.mark.parametrize("is_source", [False, True], ids=["as registered", "as source"])
def test_protobuf_gives_defaults_for_plain_fields_and_null_for_absent_messages(cluster, kafka, registry, is_source):
    """Confluent's registry answers with a schema's source, whichever form was registered."""
    full = Event(
        n=-(2**63), note="é", level="HIGH", at=AT, maybe={"value": 0}, resource=Place(host="a"), ratios=[0.5], tags={7: 1}
    )
    serializer, topic = ProtobufSerializer(Event, registry.client), Changes(kafka)
    topic.send([(None, serializer(it, SerializationContext("t", "value"))) for it in (full, Event())])
    topic.send([(None, struct.pack("!bi", 0, len(registry.schemas)) + b"\2\2\x12\x7f")])
    if is_source:
        registry.schemas[-1]["schema"] = SOURCE
    columns = 'n BIGINT, note TEXT, level TEXT, at TIMESTAMPTZ, maybe INT, "resource.host" TEXT, ratios JSONB, tags JSONB'
    stream = stream_of(cluster, topic, columns, f"encoding = 'protobuf', schema_registry = '{registry.url}'")
    topic.await_copied(cluster, stream)
    assert cluster.sql(f"SELECT error FROM {stream}_rejected WHERE kafka_offset < 2") == []
    expected = [(-(2**63), "é", "HIGH", AT, 0, "a", [0.5], {"7": "HIGH"}), (0, "", "LOW", None, None, None, [], {})]
    assert cluster.sql(f"SELECT * FROM {stream}_rows ORDER BY n") == expected
    cluster.await_rows(f"SELECT kafka_offset FROM {stream}_rejected", [(2,)])


Raw = message_class(
    f'name: "raw.proto" package: "t" syntax: "proto3" message_type {{ name: "Raw" {fields(id="string", raw="bytes")} }}', "t.Raw"
)


@pytest.mark.parametrize("encoding", ["avro", "protobuf"])
def test_bytes_whose_base_64_is_all_digits_fill_a_text_and_no_number(cluster, kafka, registry, encoding):
    row, topic = {"id": "7", "raw": base64.b64decode("1234")}, Changes(kafka)
    if encoding == "avro":
        topic.send([(None, avro(registry, record("Raw", id="string", raw="bytes"), row))])
    else:
        topic.send([(None, ProtobufSerializer(Raw, registry.client)(Raw(**row), SerializationContext("t", "value")))])
    options = f"encoding = '{encoding}', schema_registry = '{registry.url}'"
    for kind, rows in ("TEXT", [(7, "1234")]), ("BIGINT", []):
        stream = stream_of(cluster, topic, f"id INT, raw {kind}", options)
        table = topic.table(cluster, f"id INT PRIMARY KEY, raw {kind}", options)
        for source, view in (stream, f"{stream}_rows"), (table, table):
            topic.await_copied(cluster, source)
            assert cluster.sql(f"SELECT id, raw FROM {view}") == rows
            cluster.await_rows(f"SELECT count(*) FROM {source}_rejected WHERE error LIKE '%is bytes%'", [(1 - len(rows),)])


def test_a_registry_that_is_down_is_shown_and_waited_for(cluster, kafka, registry):
    topic = Changes(kafka)
    topic.send([(None, avro(registry, record("R", n="int"), {"n": 1}))])
    registry.is_down = True
    stream = stream_of(cluster, topic, "n INT", f"encoding = 'avro', schema_registry = '{registry.url}'")
    health = f"SELECT source_state, source_error LIKE '%schema registry%503%' FROM skewproof.streams WHERE stream = '{stream}'"
    cluster.await_rows(health, [("failing", True)])
    registry.is_down = False
    cluster.await_rows(f"SELECT * FROM {stream}_rows", [(1,)])
    assert cluster.sql(f"SELECT * FROM {stream}_rejected") == []


def test_the_operators_login_goes_only_to_the_operators_registry(tmp_path, kafka, registry, monkeypatch):
    settings = tmp_path / "registry.properties"
    settings.write_text(f"schema.registry.url={registry.url}\nbasic.auth.user.info=ann:sesame\n")
    monkeypatch.setenv("SKEWPROOF_SCHEMA_REGISTRY_SETTINGS", str(settings))
    with Registry() as other, Cluster(tmp_path / "up", workers=1) as cluster:
        for each, option in [(registry, ""), (other, f", schema_registry = '{other.url}'")]:
            topic = Changes(kafka)
            topic.send([(None, avro(each, record("R", n="int"), {"n": 1}))])
            stream = stream_of(cluster, topic, "n INT", f"encoding = 'avro'{option}")
            cluster.await_rows(f"SELECT * FROM {stream}_rows", [(1,)])
        assert (set(registry.logins), set(other.logins)) == ({"Basic YW5uOnNlc2FtZQ=="}, {None})


@pytest.mark.parametrize(
    "options", ["encoding = 'avro'", "encoding = 'xml'", "schema_registry = 'http://ann:sesame@127.0.0.1'", "start = 'now'"]
)
def test_wrong_options_are_refused(cluster, kafka, options):
    with pytest.raises(psycopg.errors.InvalidParameterValue) as refusal:
        cluster.sql(f"CREATE STREAM wrong (n INT) WITH (kafka_topic = 't', kafka_brokers = '{kafka.bootstrap}', {options})")
    assert "sesame" not in str(refusal.value)


def test_the_first_reference_to_a_type_decides_its_version(cluster, kafka, registry):
    def refer(name, version):
        return {"name": name, "subject": name, "version": version}

    for symbols in (["RUNNING"], ["FAILED", "RUNNING"]):
        registry.add("State", {"schema": json.dumps({"type": "enum", "name": "State", "symbols": symbols})})
    registry.add("Job", {"schema": json.dumps(record("Job", state="State")), "references": [refer("State", 1)]})
    task = json.dumps(record("Task", state="State", job="Job"))
    number = registry.add("Task", {"schema": task, "references": [refer("State", 2), refer("Job", 1)]})["id"]
    topic = Changes(kafka)
    topic.send([(None, struct.pack("!bi", 0, number) + b"\0\0")])
    stream = stream_of(cluster, topic, "state TEXT", f"encoding = 'avro', schema_registry = '{registry.url}'")
    cluster.await_rows(f"SELECT * FROM {stream}_rows", [("FAILED",)])
