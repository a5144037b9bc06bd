"""Drawn values go in by every route, written by other people's encoders. Each is stored exactly, or refused."""

import contextlib
import csv
import io
import json
import math
import random
import struct
import subprocess
import uuid
from collections.abc import Callable
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import fastavro
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skewproof
from support.change_events import new_table
from support.followed_topics import Changes
from support.harness import BINARY, PATIENCE, Cluster, Kafka, arrow
from support.protos import fields, message_class
from support.registry import Registry

Rows = list[dict[str, Any]]
FIRST = datetime(1, 1, 1, tzinfo=UTC)
# Each column's type in SQL, Arrow, Avro and Protobuf. The last three hold more than the narrow columns do.
TYPES: dict[str, tuple[str, pa.DataType, Any, str]] = {
    "k": ("INT PRIMARY KEY", pa.int32(), "int", "int32"),
    "small": ("SMALLINT", pa.int64(), "long", "int64"),
    "big": ("BIGINT", pa.int64(), "long", "sint64"),
    "whole": ("BIGINT", pa.float64(), "double", "double"),
    "ratio": ("DOUBLE PRECISION", pa.float64(), "double", "double"),
    "price": (
        "DECIMAL(20, 2)",
        pa.decimal128(27, 3),
        {"type": "bytes", "logicalType": "decimal", "precision": 27, "scale": 3},
        "string",
    ),
    "ok": ("BOOLEAN", pa.bool_(), "boolean", "bool"),
    "note": ("TEXT", pa.string(), "string", "string"),
    "day": ("DATE", pa.date32(), {"type": "int", "logicalType": "date"}, "string"),
    "at": ("TIMESTAMPTZ", pa.timestamp("us", "UTC"), {"type": "long", "logicalType": "timestamp-micros"}, "string"),
    "id": ("UUID", pa.string(), "string", "string"),
}
COLUMNS = ", ".join(f"{name} {it[0]}" for name, it in TYPES.items())
EDGES: dict[str, list[Any]] = {
    "small": [-(2**15), 2**15 - 1],
    "big": [-(2**63), 2**63 - 1, 2**53 + 1],
    "whole": [2.0**53 - 1],
    "ratio": [math.nan, math.inf, -math.inf, 5e-324, 0.1, 1.7976931348623157e308],
    "price": [Decimal("-999999999999999999.99"), Decimal("0.00")],
    "note": ["", " ", "NaN", "null", "\\N", '"', "\r\n"],
    "day": [date.min, date.max],
    "at": [FIRST, datetime.max.replace(tzinfo=UTC), datetime(1969, 12, 31, 23, 59, 59, 999_999, UTC)],
}
MISFITS = [("small", 2**15), ("whole", 0.5), ("whole", 2.0**63), ("price", Decimal("0.125")), ("note", "a\0"), ("id", "7")]


def drawn(seed: int) -> Rows:
    draw = random.Random(seed)
    edges = [{name: value} for name, values in EDGES.items() for value in values]
    rows = []
    for k, fixed in enumerate([*edges, *({name: None} for name in TYPES if name != "k"), *[{}] * 200]):
        row = {
            "k": k,
            "small": draw.randrange(-(2**15), 2**15),
            "big": draw.randrange(-(2**63), 2**63),
            "whole": float(draw.randrange(-(2**52), 2**52)),
            "ratio": struct.unpack("d", draw.randbytes(8))[0],
            "price": Decimal(draw.randrange(1 - 10**20, 10**20)).scaleb(-2),
            "ok": draw.random() < 0.5,
            "note": "".join(draw.choices('a ,;"\\\n\r\té\ufeff😀', k=draw.randrange(1, 9))),
            "day": date.fromordinal(draw.randint(1, date.max.toordinal())),
            "at": FIRST + timedelta(microseconds=draw.randrange(3 * 10**17)),
            "id": str(uuid.UUID(int=draw.getrandbits(128))),
        }
        rows.append(row | fixed)
    return rows


ROWS = drawn(8)
BAD_ROWS = [ROWS[-1] | {"k": len(ROWS) + at, name: value} for at, (name, value) in enumerate(MISFITS)]


def as_table(rows: Rows) -> pa.Table:
    return pa.Table.from_pylist(rows, pa.schema({name: it[1] for name, it in TYPES.items()}))


def as_csv(rows: Rows) -> bytes:
    text = io.StringIO()
    writer = csv.DictWriter(text, list(TYPES), quoting=csv.QUOTE_ALL)
    writer.writeheader()
    writer.writerows({name: "<absent>" if it is None else it for name, it in row.items()} for row in rows)
    return text.getvalue().replace('"<absent>"', "").encode()


def as_parquet(rows: Rows, **options: bool) -> bytes:
    file = io.BytesIO()
    pq.write_table(as_table(rows), file, **options)
    return file.getvalue()


FILES: dict[str, tuple[str, Callable[[Rows], bytes]]] = {
    "it.json": ("application/json", lambda rows: json.dumps([quoted(row) for row in rows], indent=1).encode()),
    "it.ndjson": ("application/x-ndjson", lambda rows: "\n".join(json.dumps(quoted(row)) for row in rows).encode()),
    "it.csv": ("text/csv", as_csv),
    "it.arrows": ("application/vnd.apache.arrow.stream", lambda rows: arrow(as_table(rows))),
    "it.parquet": ("application/vnd.apache.parquet", as_parquet),
    "spark.parquet": (
        "application/vnd.apache.parquet",
        lambda rows: as_parquet(rows, use_deprecated_int96_timestamps=True, store_schema=False),
    ),
}


def quoted(row: dict[str, Any], non_finite: bool = True) -> dict[str, Any]:
    """With a text for each value that JSON has no type for."""

    def plain(value: Any) -> Any:
        if non_finite and isinstance(value, float) and not math.isfinite(value):
            return json.dumps(value)
        return str(value) if isinstance(value, Decimal | date) else value

    return {name: plain(value) for name, value in row.items()}


def check_stored(cluster: Cluster, table: str) -> None:
    stored = cluster.sql(f"SELECT * FROM {table} ORDER BY k")
    sent = [(row | {"whole": row["whole"] and int(row["whole"])}).values() for row in ROWS]
    assert [list(map(str, row)) for row in stored] == [list(map(str, row)) for row in sent]


def check(cluster: Cluster, send: Callable[[str, Rows], str]) -> None:
    """`send` returns what is said against the rows, or nothing."""
    table = new_table(cluster, f"({COLUMNS})")
    assert send(table, ROWS) == ""
    for (name, _), row in zip(MISFITS, BAD_ROWS, strict=True):
        assert f'"{name}"' in send(table, [row]), row
    check_stored(cluster, table)


@pytest.mark.parametrize("name", FILES)
def test_a_request(cluster: Cluster, name: str) -> None:
    def send(table: str, rows: Rows) -> str:
        kind, encode = FILES[name]
        status, said = cluster.request("POST", f"/v1/streams/{table}/records?wait=visible", encode(rows), {"Content-Type": kind})
        return "" if status == 200 else str(json.loads(said)["error"])

    check(cluster, send)


@pytest.mark.parametrize("name", FILES)
def test_the_loader(cluster: Cluster, tmp_path: Path, name: str) -> None:
    def send(table: str, rows: Rows) -> str:
        (tmp_path / name).write_bytes(FILES[name][1](rows))
        command = [BINARY, "load", table, tmp_path / name, "--cluster", cluster.directory / "cluster.json"]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE, check=False)
        return ended.stderr if ended.returncode else ""

    check(cluster, send)


@pytest.mark.parametrize(
    "form", [list, as_table, lambda rows: as_table(rows).to_pandas(types_mapper=pd.ArrowDtype)], ids=["list", "arrow", "pandas"]
)
def test_the_python_client(cluster: Cluster, form: Callable[[Rows], Any]) -> None:
    def send(table: str, rows: Rows) -> str:
        with contextlib.closing(skewproof.Client(cluster.http_urls, patience=PATIENCE).producer(table)) as producer:
            try:
                producer.send(form(rows), visible=True)
            except skewproof.Rejected as refusal:
                return str(refusal)
        return ""

    check(cluster, send)


def in_avro() -> tuple[dict[str, str], Callable[[dict[str, Any]], bytes]]:
    schema = {
        "type": "record",
        "name": "Drawn",
        "fields": [{"name": name, "type": ["null", it[2]]} for name, it in TYPES.items()],
    }

    def encode(row: dict[str, Any]) -> bytes:
        datum = io.BytesIO()
        fastavro.schemaless_writer(datum, schema, row)
        return datum.getvalue()

    return {"schema": json.dumps(schema)}, encode


def in_protobuf() -> tuple[dict[str, str], Callable[[dict[str, Any]], bytes]]:
    types = {name: it[3] for name, it in TYPES.items()}
    kind = message_class(f'name: "drawn.proto" message_type {{ name: "Drawn" {fields(**types)} }}', "Drawn")
    declared = " ".join(f"optional {types[name]} {name} = {number};" for number, name in enumerate(types, 1))
    schema = {"schemaType": "PROTOBUF", "schema": f"syntax = 'proto2'; message Drawn {{ {declared} }}"}
    return schema, lambda row: b"\0" + kind(**quoted(row, non_finite=False)).SerializeToString()


@pytest.mark.parametrize("encoding", ["avro", "protobuf"])
def test_a_topic(cluster: Cluster, kafka: Kafka, encoding: str) -> None:
    schema, encode = in_avro() if encoding == "avro" else in_protobuf()
    with Registry() as registry:
        topic, prefix = Changes(kafka), struct.pack("!bi", 0, registry.add("drawn", schema)["id"])
        topic.send([(None, prefix + encode(row)) for row in ROWS + BAD_ROWS])
        table = topic.table(cluster, COLUMNS, f"encoding = '{encoding}', schema_registry = '{registry.url}'")
        topic.await_copied(cluster, table)
        named = f"""SELECT split_part(error, '"', 2) FROM {table}_rejected ORDER BY kafka_offset"""
        cluster.await_rows(named, [(name,) for name, _ in MISFITS])
        check_stored(cluster, table)
