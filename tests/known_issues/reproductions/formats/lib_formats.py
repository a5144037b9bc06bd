"""Debezium's events as Kafka Connect's converters write them. Everything is on 127.0.0.1."""

import os, sys, lib

sys.path += [os.path.dirname(lib.__file__) + it for it in ("/topics", "/clients")]
from lib_topics import *
from lib_clients import must, send, load, as_stream, python_client, arguments, ARROW, PARQUET, NDJSON
import io, fastavro

AVRO = {"int32": "int", "int64": "long", "string": "string", "bytes": "bytes", "boolean": "boolean", "double": "double"}


def avro_of(t):
    """A Connect schema as Confluent's AvroData writes it."""
    it = {"type": "array", "items": avro_of(t["items"])} if t["type"] == "array" else {"type": AVRO[t["type"]]}
    for ours, theirs in ("name", "connect.name"), ("default", "connect.default"), ("parameters", "connect.parameters"):
        if ours in t:
            it[theirs] = t[ours]
    return it if not t.get("optional") else [it, "null"] if "default" in t else ["null", it]


def avro_bytes(r, subject, schema, value):
    out = io.BytesIO()
    fastavro.schemaless_writer(out, fastavro.parse_schema(json.loads(json.dumps(schema))), value)
    return struct.pack(">BI", 0, r.add(subject, json.dumps(schema))) + out.getvalue()


class Events:
    """PostgreSQL's table (id INT PRIMARY KEY, n INT, v ...) with its default replica identity. `v` is a Connect schema. In Avro, or in JSON with schemas."""

    def __init__(s, k, r, v, in_avro):
        s.k, s.r, s.in_avro, s.topic, s.lsn = k, r, in_avro, k.topic(f"events{len(k.made)}"), 1000
        s.options = r.options("avro") if in_avro else ""
        s.fields = {"id": {"type": "int32"}, "n": {"type": "int32", "optional": True}, "v": {"optional": True, **v}}

    def put(s, op, **row):
        s.lsn += 8
        source = {"connector": "postgresql", "ts_ms": int(time.time() * 1000), "snapshot": "false", "lsn": s.lsn}
        event = {"before": None, "after": row, "source": source, "op": op}
        if s.in_avro:
            value = {
                "type": "record",
                "name": "Value",
                "fields": [
                    {"name": n, "type": avro_of(t), **({"default": t.get("default")} if t.get("optional") else {})}
                    for n, t in s.fields.items()
                ],
            }
            schema = record(
                "Envelope",
                before=["null", value],
                after=["null", "Value"],
                source=record("Source", connector="string", ts_ms="long", snapshot="string", lsn="long"),
                op="string",
            )
            return s.k.put(
                s.topic,
                avro_bytes(s.r, s.topic + "-key", record("Key", id="int"), {"id": row["id"]}),
                avro_bytes(s.r, s.topic + "-value", schema, event),
            )
        value = lambda name: {
            "type": "struct",
            "optional": True,
            "field": name,
            "fields": [{**t, "field": n} for n, t in s.fields.items()],
        }
        schema = {
            "type": "struct",
            "fields": [
                value("before"),
                value("after"),
                {"type": "struct", "field": "source", "fields": []},
                {"type": "string", "field": "op"},
            ],
        }
        s.k.put(
            s.topic,
            {"id": row["id"]},
            json.dumps(
                {"schema": schema, "payload": event}, default=lambda it: base64.b64encode(it).decode(), separators=(",", ":")
            ).encode(),
        )
