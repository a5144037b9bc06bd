"""Times puts and deletions on a table, which may be larger than its workers' memory, and checks the result.

    python benchmarks/large_table.py target/release/skewproof --rows 40000000 -- --workers 8 --memory-limit-mib 64

What follows `--` goes to `skewproof up`. It needs the packages of tests/requirements.txt.
"""

import argparse
import http.client
import json
import subprocess
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psycopg
import pyarrow as pa
from many_views import cpu_seconds
from numpy.typing import NDArray

BATCH = 50_000
SCATTER = np.int64(0x2545F4914F6CDD1D)


class Table:
    """The cluster's table, beside the value that each key should have, or -1."""

    def __init__(self, cluster: Path, rows: int, has_view: bool) -> None:
        self.cluster, self.has_view = cluster, has_view
        info = json.loads(cluster.read_text())
        self.sql = psycopg.connect(info["sql"][0], autocommit=True)
        self.http = http.client.HTTPConnection(urlsplit(info["http"][0]).netloc)
        self.sql.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, x DOUBLE PRECISION)")
        if has_view:
            self.sql.execute("CREATE MATERIALIZED VIEW sums AS SELECT v % 1000, count(*) AS n, sum(v) FROM t GROUP BY 1")
        self.values = np.full(rows, -1)
        self.dice = np.random.default_rng()
        self.sent = 0

    def post(self, keys: NDArray[np.int64], deleted_share: float, wait: bool) -> None:
        values, deleted = self.dice.integers(0, 1 << 20, len(keys)), self.dice.random(len(keys)) < deleted_share
        self.values[keys] = np.where(deleted, -1, values)
        table, sink = (
            pa.table({"k": keys * SCATTER, "v": values, "x": values / 100, "_deleted": deleted}),
            pa.BufferOutputStream(),
        )
        with pa.ipc.new_stream(sink, table.schema) as writer:
            writer.write_table(table)
        path = f"/v1/streams/t/records?producer=p&sequence={self.sent}" + "&wait=visible" * wait
        body = sink.getvalue().to_pybytes()
        while True:
            self.http.request("POST", path, body, {"Content-Type": "application/vnd.apache.arrow.stream"})
            answer = self.http.getresponse()
            text = answer.read()
            if answer.status == 200:
                break
            assert answer.status in (202, 429, 503, 504), text
            time.sleep(0.02)
        self.sent += len(keys)

    def draw(self, kind: str, number: int) -> NDArray[np.int64]:
        rows = len(self.values)
        if kind == "load":
            return np.arange(number * BATCH, (number + 1) * BATCH) % rows
        if kind == "uniform":
            return self.dice.integers(0, rows, BATCH)
        # Zipf's law with s = 1. The popular keys lie anywhere in the order of loading.
        return (rows ** self.dice.random(BATCH)).astype(np.int64) * 1_000_000_007 % rows

    def time(self, kind: str, records: int) -> None:
        started, batches = time.monotonic(), -(-records // BATCH)
        spent = cpu_seconds(self.cluster)["worker"]
        for number in range(batches):
            self.post(self.draw(kind, number), 0 if kind == "load" else 0.1, wait=number == batches - 1)
        rate = batches * BATCH / (time.monotonic() - started)
        if self.has_view:
            self.sql.execute("SELECT count(*) FROM sums")
        micros = (cpu_seconds(self.cluster)["worker"] - spent) / (batches * BATCH) * 1e6
        sizes = self.sql.execute("SELECT sum(state_bytes) / 1e6, sum(frozen_bytes) / 1e6 FROM skewproof.workers").fetchall()[0]
        speed = f"{rate:,.0f} records/s, {micros:.2f} µs of workers' time each"
        print(f"{kind}: {speed}, {sizes[0]:.0f} MB in memory, {sizes[1]:.0f} MB frozen", flush=True)

    def check(self) -> None:
        held = self.values[self.values >= 0]
        assert self.sql.execute("SELECT count(*), sum(v) FROM t").fetchall() == [(len(held), int(held.sum()))]
        if self.has_view:
            assert self.sql.execute("SELECT sum(n), sum(sum) FROM sums").fetchall() == [(len(held), int(held.sum()))]
        for key in self.dice.integers(0, len(self.values), (300, 1)):
            found = self.sql.execute("SELECT v FROM t WHERE k = %s", (key * SCATTER).tolist()).fetchall()
            assert found == [(value,) for value in self.values[key] if value >= 0]
        print("exact")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--rows", type=int, default=40_000_000)
    parser.add_argument("--changes", type=int, default=10_000_000)
    parser.add_argument("--view", action="store_true", help="keep an aggregate of the table too")
    parser.add_argument("flags", nargs="*")
    args = parser.parse_intermixed_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        subprocess.Popen([args.binary, "up", "--dir", folder, *args.flags], stdout=subprocess.DEVNULL) as up,
    ):
        try:
            while not (cluster := Path(folder) / "cluster.json").exists():
                assert up.poll() is None
                time.sleep(0.1)
            table = Table(cluster, args.rows, args.view)
            for kind, records in [("load", args.rows), ("zipf", args.changes), ("uniform", args.changes // 5)]:
                table.time(kind, records)
            table.check()
        finally:
            up.terminate()


if __name__ == "__main__":
    main()
