"""Metrics, by remote write and OTLP. Each batch is sent until it is saved, and often again with lesser values."""

import contextlib
import itertools
import random
import struct
import threading
import time
from collections import Counter
from collections.abc import Iterator

import psycopg
import pyarrow as pa

from . import web
from .journal import Journal
from .readers import connect

SERIES, TIMEOUT = 40, 3
SCHEMA = [
    "CREATE STREAM gauges WITH (metrics = '1 hour')",
    """CREATE MATERIALIZED VIEW by_batch AS SELECT name, (labels ->> 'batch')::int AS batch,
        count(*) AS samples, sum(value) AS total FROM gauges GROUP BY 1, 2""",
]
PATHS = {"remote_write": "api/v1/write", "otlp": "v1/metrics"}


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _varint(number >> 7)


def _field(number: int, *contents: bytes | str) -> bytes:
    content = b"".join(it.encode() if isinstance(it, str) else it for it in contents)
    return bytes([number << 3 | 2]) + _varint(len(content)) + content


def encode(protocol: str, batch: int, millis: int, less: int) -> bytes:
    """Series n has the value n, unless `less` is taken off."""
    parts = []
    for n in range(SERIES):
        labels, value = {"batch": str(batch), "series": str(n)}, struct.pack("<d", n - less)
        if protocol == "otlp":
            pairs = [_field(7, _field(1, key), _field(2, _field(1, text))) for key, text in labels.items()]
            parts.append(_field(1, *pairs, b"\x19", struct.pack("<Q", millis * 10**6), b"\x21", value))
        else:
            pairs = [_field(1, _field(1, key), _field(2, text)) for key, text in ({"__name__": protocol} | labels).items()]
            parts.append(_field(1, *pairs, _field(2, b"\x09", value, b"\x10", _varint(millis))))
    if protocol == "otlp":
        return _field(1, _field(2, _field(2, _field(1, protocol), _field(5, *parts))))
    return pa.compress(b"".join(parts), "snappy", asbytes=True)


def _post(url: str, protocol: str, body: bytes) -> int | None:
    """OTLP's partial success counts as 400."""
    headers = {"Content-Type": "application/x-protobuf"} | ({} if protocol == "otlp" else {"Content-Encoding": "snappy"})
    with contextlib.suppress(*web.FAILURES), contextlib.closing(web.connect(url, TIMEOUT)) as connection:
        connection.request("POST", f"/v1/streams/gauges/{PATHS[protocol]}", body, headers)
        answer = connection.getresponse()
        return 400 if answer.status == 200 and answer.read() else 200 if answer.status == 204 else answer.status
    return None


def keep_sending(journal: Journal, urls: list[str], protocol: str, stopping: threading.Event) -> None:
    for batch in itertools.takewhile(lambda _: not stopping.wait(0.3), itertools.count()):
        millis = int(time.time() * 1000)
        for less in (0, *random.sample([0, 1], random.randrange(3))):
            while (status := _post(random.choice(urls), protocol, encode(protocol, batch, millis, less))) != 200:
                journal.write("samples", protocol=protocol, batch=batch, status=status)
                time.sleep(0.2)
            journal.write("samples", protocol=protocol, batch=batch, status=status)


def count(journal: Journal, url: str, is_final: bool = False) -> None:
    with contextlib.closing(connect(url)) as connection:
        try:
            journal.write("batches", is_final=is_final, rows=connection.execute("SELECT * FROM by_batch").fetchall())
        except psycopg.Error as error:
            journal.write("error", client="metrics", sqlstate=error.sqlstate, message=str(error))


def violations(posts: list[dict], counts: list[dict], figures: Counter) -> Iterator[tuple[str, str]]:
    """Yields (promise, what happened)."""
    saved = {(post["protocol"], post["batch"]) for post in posts if post["status"] == 200}
    figures.update(f"requests of metrics with status {post['status']}" for post in posts)
    for read in counts:
        figures["reads of metrics"] += 1
        # Two gateways write to two partitions, so a version may have a repeat and lack its original.
        right = [[SERIES, sum(range(SERIES)) - less * SERIES] for less in ((0,) if read["is_final"] else (0, 1))]
        if wrong := [row for row in read["rows"] if row[2:] not in right]:
            yield "once", f"at {read['ended']:.1f} s, batches of metrics were {wrong[:3]}"
        if read["is_final"] and (lost := saved - {tuple(row[:2]) for row in read["rows"]}):
            yield "saved", f"{len(lost)} batches of metrics are missing, such as {sorted(lost)[:3]}"
    if posts and not any(read["is_final"] for read in counts):
        yield "converges", "the metrics could not be read at the end"
