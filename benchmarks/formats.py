"""Times each format of input, as the CPU time that a gateway and its children spend on a record.

    SKEWPROOF_BIN=target/release/skewproof PYTHONPATH=tests target/venv/bin/python benchmarks/formats.py [http] [topics]

Every run's count and sum are checked.
"""

import gzip
import io
import json
import os
import random
import sys
import tempfile
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.schema_registry.protobuf import ProtobufSerializer
from confluent_kafka.serialization import MessageField, SerializationContext
from google.protobuf import timestamp_pb2

from support.harness import ARROW, CSV, NDJSON, Cluster, Kafka, arrow
from support.protos import fields, message_class
from support.registry import Registry
from support.topics import Topic

COLUMNS = "(ts TIMESTAMPTZ, host TEXT, job BIGINT, task INT, cpu DOUBLE PRECISION, ok BOOLEAN)"
MESSAGES = int(os.environ.get("MESSAGES", 20_000_000))
PARTITIONS = 16

Rows = list[dict[str, Any]]


def draw(count: int) -> Rows:
    start = datetime.now(UTC)
    return [
        {
            "ts": start + timedelta(microseconds=137 * at),
            "host": f"web-{random.randrange(5000)}",
            "job": int(random.paretovariate(0.5)) % 10**9,
            "task": random.randrange(1000),
            "cpu": round(random.random(), 4),
            "ok": random.random() < 0.9,
        }
        for at in range(count)
    ]


def as_json(value: object) -> bytes:
    return json.dumps(value, default=datetime.isoformat, separators=(",", ":")).encode()


def written(write: Callable[..., None], *arguments: Any) -> bytes:
    write(arguments[0], sink := io.BytesIO(), *arguments[1:])
    return sink.getvalue()


def cpu_seconds(cluster: Cluster) -> float:
    [gateway] = cluster.nodes("gateway")
    ticks = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            status = path.read_text().rpartition(") ")[2].split()
        except OSError:
            continue
        if str(gateway["pid"]) in (path.parent.name, status[1]):
            ticks += sum(map(int, status[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def measure(cluster: Cluster, name: str, options: str, rows: Rows, times: int, send: Callable[[], None]) -> None:
    before, began = cpu_seconds(cluster), time.monotonic()
    cluster.sql(f"CREATE STREAM s {COLUMNS} {options}; CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(task) FROM s")
    send()
    count = times * len(rows)
    while cluster.sql("SELECT count FROM v")[0][0] < count:
        time.sleep(0.1)
    spent, rate = cpu_seconds(cluster) - before, count / (time.monotonic() - began)
    assert cluster.sql("SELECT * FROM v") == [(count, times * sum(row["task"] for row in rows))]
    print(f"{name:32} {1e6 * spent / count:7.2f} µs a record" + f", {rate:,.0f} a second" * ("topic" in options), flush=True)
    cluster.sql("DROP STREAM s CASCADE")


def http(cluster: Cluster, size: int, times: int) -> None:
    table = pa.Table.from_pylist(rows := draw(size))
    lines = b"\n".join(map(as_json, rows))
    nested = "WITH (fields = '" + ", ".join(f"{name} = it.{name}" for name in rows[0]) + "')"
    tabs = pyarrow.csv.WriteOptions(delimiter="\t")
    for name, kind, encoding, body in [
        ("NDJSON", NDJSON, "identity", lines),
        ("NDJSON in gzip", NDJSON, "gzip", gzip.compress(lines)),
        ("NDJSON in zstd", NDJSON, "zstd", pa.compress(lines, "zstd", asbytes=True)),
        ("nested NDJSON", NDJSON, "identity", b"\n".join(as_json({"it": row}) for row in rows)),
        ("JSON array", "application/json", "identity", as_json(rows)),
        ("CSV", CSV, "identity", written(pyarrow.csv.write_csv, table)),
        ("TSV", "text/tab-separated-values", "identity", written(pyarrow.csv.write_csv, table, tabs)),
        ("Parquet", "application/vnd.apache.parquet", "identity", written(pyarrow.parquet.write_table, table)),
        ("Arrow", ARROW, "identity", arrow(table)),
        ("nested Arrow", ARROW, "identity", arrow(pa.table({"it": rows}))),
    ]:

        def send() -> None:
            for _ in range(times):
                answer = cluster.request(
                    "POST", "/v1/streams/s/records", body, {"Content-Type": kind, "Content-Encoding": encoding}
                )
                assert answer[0] == 200, answer

        measure(cluster, f"{name}, {size} rows", nested * name.startswith("nested"), rows, times, send)


def topics(cluster: Cluster, kafka: Kafka, registry: Registry) -> None:
    rows, context = draw(50_000), SerializationContext("t", MessageField.VALUE)
    types = [{"type": "long", "logicalType": "timestamp-micros"}, "string", "long", "int", "double", "boolean"]
    schema = {"type": "record", "name": "R", "fields": [{"name": n, "type": t} for n, t in zip(rows[0], types, strict=True)]}
    numbered = fields(
        ts=".google.protobuf.Timestamp type: TYPE_MESSAGE", host="string", job="int64", task="int32", cpu="double", ok="bool"
    )
    file = (
        f'name: "r.proto" syntax: "proto3" dependency: "{timestamp_pb2.DESCRIPTOR.name}" message_type {{ name: "R" {numbered} }}'
    )
    message = message_class(file, "R")
    avro, protobuf = AvroSerializer(registry.client, json.dumps(schema)), ProtobufSerializer(message, registry.client)
    for encoding, values in [
        ("json", [as_json(row) for row in rows]),
        ("avro", [avro(row, context) or b"" for row in rows]),
        ("protobuf", [protobuf(message(**row), context) or b"" for row in rows]),
    ]:
        topic, times = Topic(kafka, PARTITIONS), MESSAGES // len(rows)
        producer = topic.new_producer({"compression.type": "lz4", "linger.ms": 100, "queue.buffering.max.messages": 0})
        for turn in range(times):
            for value in values:
                producer.produce(topic.name, value, None, turn % PARTITIONS)
            producer.poll(0)
        assert producer.flush() == 0
        source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}', schema_registry = '{registry.url}'"
        for _ in range(3):
            measure(cluster, f"a topic of {encoding}", f"WITH ({source}, encoding = '{encoding}')", rows, times, lambda: None)


if __name__ == "__main__":
    parts = sys.argv[1:] or ["http", "topics"]
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder, "up"), "--routers", 2, workers=2) as running:
        if "http" in parts:
            http(running, 20_000, 100)
            http(running, 100, 2000)
        if "topics" in parts:
            with Kafka(Path(folder, "kafka")) as brokers, Registry() as schemas:
                topics(running, brokers, schemas)
