"""Requests of Prometheus's remote write, made by hand."""

import struct

import pyarrow as pa

from support.harness import Cluster

PROTOBUF = {"Content-Type": "application/x-protobuf"}


def field(number: int, content: bytes) -> bytes:
    return bytes([number << 3 | 2]) + varint(len(content)) + content


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def series(labels: dict[bytes, bytes], *samples: tuple[float, float], more: bytes = b"") -> bytes:
    pairs = [field(1, field(1, name) + field(2, value)) for name, value in labels.items()]
    points = [field(2, b"\x09" + struct.pack("<d", value) + b"\x10" + varint(round(at * 1000))) for at, value in samples]
    return field(1, b"".join([*pairs, *points, more]))


def write(cluster: Cluster, stream: str, request: bytes, **options: object) -> tuple[int, bytes]:
    body, headers = pa.compress(request, "snappy", asbytes=True), {**PROTOBUF, "Content-Encoding": "snappy"}
    return cluster.request("POST", f"/v1/streams/{stream}/api/v1/write", body, headers, **options)
