"""What a sample costs that comes by remote write or by OTLP: CPU time in each role, and memory.

    python benchmarks/metrics_cost.py CLUSTER_JSON [SERIES] [SCRAPES]

It needs psycopg and pyarrow, and an otherwise idle cluster from `skewproof up`. Requests have 2,000 samples.
"""

import gzip
import json
import struct
import sys
import time
from collections.abc import Callable
from pathlib import Path
from urllib.request import Request, urlopen

import psycopg
import pyarrow as pa

IN_REQUEST = 2000
NAME = b"http_server_requests_total"


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, content: bytes) -> bytes:
    return bytes([number << 3 | 2]) + varint(len(content)) + content


def labels(series: int) -> list[tuple[bytes, bytes]]:
    host, route = divmod(series, 100)
    return [
        (b"instance", b"host-%05d.example:9100" % host),
        (b"job", b"frontend"),
        (b"route", b"/api/v1/items/%d" % route),
        (b"status", b"200"),
    ]


def remote_write(series: range, ms: int) -> tuple[str, str, bytes]:
    def one(number: int) -> bytes:
        pairs = [field(1, field(1, name) + field(2, value)) for name, value in [(b"__name__", NAME), *labels(number)]]
        return field(1, b"".join(pairs) + field(2, b"\x09" + struct.pack("<d", ms % 9973 + number) + b"\x10" + varint(ms)))

    return "api/v1/write", "snappy", pa.compress(b"".join(map(one, series)), "snappy", asbytes=True)


def otlp(series: range, ms: int) -> tuple[str, str, bytes]:
    def one(number: int) -> bytes:
        pairs = [field(7, field(1, name) + field(2, field(1, value))) for name, value in labels(number)]
        return field(1, b"".join(pairs) + struct.pack("<BQBd", 0x19, ms * 10**6, 0x21, ms % 9973 + number))

    metric = field(1, NAME) + field(5, b"".join(map(one, series)))
    return "v1/metrics", "gzip", gzip.compress(field(1, field(2, field(2, metric))))


def measure(cluster: dict, encode: Callable[[range, int], tuple[str, str, bytes]], series: int, scrapes: int) -> None:
    name, start = encode.__name__, int(time.time() * 1000)
    times, parts = range(start - 15_000 * scrapes, start, 15_000), range(0, series, IN_REQUEST)
    requests = [encode(range(series)[at : at + IN_REQUEST], ms) for ms in times for at in parts]
    with psycopg.connect(cluster["sql"][0], autocommit=True) as sql:

        def cpu_seconds() -> dict[str, float]:
            time.sleep(2)  # The figures come with heartbeats.
            return dict(sql.execute("SELECT role, sum(cpu_seconds) FROM skewproof.nodes GROUP BY 1").fetchall())

        sql.execute(f"CREATE STREAM {name} WITH (metrics = '1 hour')")
        before, count = cpu_seconds(), series * scrapes
        for path, encoding, body in requests:
            headers = {"Content-Type": "application/x-protobuf", "Content-Encoding": encoding}
            urlopen(Request(f"{cluster['http'][0]}/v1/streams/{name}/{path}", body, headers)).close()
        costs = {role: round((spent - before[role]) / count * 1e6, 2) for role, spent in cpu_seconds().items()}
        [(held,)] = sql.execute("SELECT state_bytes FROM skewproof.views WHERE view = %s", [name]).fetchall()
        assert sql.execute(f"SELECT count(*) FROM {name}").fetchall() == [(count,)]
        print(f"{name}: microseconds of CPU a sample {costs}, and {held // count} bytes of memory")
        sql.execute(f"DROP STREAM {name}_sent CASCADE")


if __name__ == "__main__":
    counts = [*map(int, sys.argv[2:]), *[50_000, 20][len(sys.argv) - 2 :]]
    for protocol in (remote_write, otlp):
        measure(json.loads(Path(sys.argv[1]).read_text()), protocol, *counts)
