"""Measures what reads cost: point reads beside PostgreSQL's, an export, and the rows of subscriptions.

    SKEWPROOF_BIN=target/release/skewproof PYTHONPATH=tests target/venv/bin/python benchmarks/reads.py [points] [export] [rows]

Costs are the CPU time of all the servers' processes, and leave out the clients'. It needs `pgbench` and `psql`.
"""

import contextlib
import io
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pyarrow as pa

from support.harness import ARROW, Cluster, arrow
from support.postgres import PROGRAMS, Postgres

ROWS, CLIENTS, SECONDS, SUBSCRIBERS = 2_000_000, 32, 8, 20
Processes = dict[str, list[int]]


def cpu_seconds(pids: list[int]) -> float:
    """Those of the processes, and of the children that they have waited for."""
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(ticks) for stat in fields for ticks in stat[11:15]) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def cost(name: str, processes: Processes) -> Iterator[list[int]]:
    """Prints the cost of each of the things that the block counts in the list that it is given."""
    counts: list[int] = []
    started, before = time.monotonic(), {role: cpu_seconds(pids) for role, pids in processes.items()}
    yield counts
    each = {role: (cpu_seconds(pids) - before[role]) * 1e6 / sum(counts) for role, pids in processes.items()}
    shares = ", ".join(f"{role} {micros:.2f}" for role, micros in each.items())
    rate = sum(counts) / (time.monotonic() - started)
    print(f"{name}: {rate:,.0f} a second, {sum(each.values()):.2f} µs of CPU each ({shares})", flush=True)


def point_reads(name: str, url: str, processes: Processes) -> None:
    script = f"\\set k random(0, {ROWS - 1})\nSELECT k, n, most FROM v WHERE k = :k;\n"
    for mode in ["simple", "prepared"]:
        with cost(f"{name}, {mode} point reads", processes) as counts:
            command = [f"{PROGRAMS}/pgbench", "-n", "-f-", f"-M{mode}", f"-c{CLIENTS}", "-j2", f"-T{SECONDS}", url]
            report = subprocess.run(command, input=script, capture_output=True, text=True, check=True).stdout
            counts.append(number_after("actually processed:", report))
            time.sleep(0.2)


def postgres_point_reads(port: int) -> None:
    url = f"postgresql://postgres@127.0.0.1:{port}/compared"
    with Postgres("shared_buffers=512MB", port=port) as server:
        with server.connect() as db:
            db.execute("CREATE TABLE v (k BIGINT PRIMARY KEY, n BIGINT, most FLOAT8)")
            db.execute(f"INSERT INTO v SELECT k, 1, k / 7.0 FROM generate_series(0, {ROWS - 1}) k")
            db.execute("VACUUM ANALYZE v")
            parent = number_after("PPid:", Path(f"/proc/{db.info.backend_pid}/status").read_text())
        time.sleep(1)
        point_reads("PostgreSQL", url, {"server": [parent]})


def peak_mib(pid: int) -> int:
    return number_after("VmHWM:", Path(f"/proc/{pid}/status").read_text()) >> 10


def number_after(label: str, text: str) -> int:
    return int(re.findall(rf"{label}\s+(\d+)", text)[0])


def copy_out(url: str, query: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(["psql", url, "-c", f"COPY ({query}) TO STDOUT"], stdout=subprocess.PIPE)


def export(url: str, processes: Processes) -> None:
    before = peak_mib(processes["gateway"][0])
    with cost("exported rows", processes) as counts, copy_out(url, "SELECT * FROM v") as client:
        started = time.monotonic()
        assert isinstance(client.stdout, io.BufferedReader)
        client.stdout.peek()
        first = time.monotonic() - started
        counts.extend(chunk.count(b"\n") for chunk in iter(client.stdout.read1, b""))
    growth = peak_mib(processes["gateway"][0]) - before
    print(f"  the first came {first * 1000:.0f} ms after psql started, and the gateway's peak grew by {growth} MiB")


def delivered_rows(cluster: Cluster, processes: Processes) -> None:
    """Each subscriber has a twentieth of a view's rows, and all of them change in each round."""
    groups, rounds = 20_000, 50
    cluster.sql("CREATE STREAM t (g BIGINT, k BIGINT, x FLOAT8)")
    cluster.sql("CREATE MATERIALIZED VIEW w AS SELECT g, k, count(*) AS n, max(x) AS most FROM t GROUP BY g, k")
    keys = range(groups)
    body = arrow(pa.table({"g": [k % SUBSCRIBERS for k in keys], "k": keys, "x": [k / 7 for k in keys]}))

    def change(producer: str) -> None:
        for turn in range(rounds):
            path = f"/v1/streams/t/records?producer={producer}&sequence={turn * groups}&wait=visible"
            assert cluster.request("POST", path, body, {"Content-Type": ARROW})[0] == 200
            time.sleep(0.1)

    with cost("the same changes without subscribers", processes) as counts:
        change("alone")
        counts.append(2 * groups * rounds)
    clients = [copy_out(cluster.sql_urls[0], f"SUBSCRIBE (SELECT * FROM w WHERE g = {g})") for g in range(SUBSCRIBERS)]
    counters = [subprocess.Popen(["wc", "-l"], stdin=client.stdout, stdout=subprocess.PIPE) for client in clients]
    time.sleep(2)
    with cost("delivered rows", processes) as counts:
        change("watched")
        for client in clients:
            client.kill()
        counts.extend(int(counter.communicate()[0]) - groups // SUBSCRIBERS for counter in counters)


def main(parts: list[str]) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, Cluster(Path(directory), workers=4) as cluster:
        roles = sorted({node["role"] for node in cluster.nodes()})
        processes = {role: [node["pid"] for node in cluster.nodes(role)] for role in roles}
        if "rows" in parts:
            delivered_rows(cluster, processes)
        if parts == ["rows"]:
            return
        cluster.sql("CREATE STREAM s (k BIGINT, x FLOAT8)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n, max(x) AS most FROM s GROUP BY k")
        for first in range(0, ROWS, 100_000):
            keys = range(first, first + 100_000)
            cluster.produce("s", "p", first, arrow(pa.table({"k": keys, "x": [k / 7 for k in keys]})), ARROW)
        cluster.await_rows("SELECT count(*) FROM v", [(ROWS,)])
        if "export" in parts:
            for _ in range(3):
                export(cluster.sql_urls[0], processes)
        if "points" in parts:
            point_reads("Skewproof", cluster.sql_urls[0], processes)
    if "points" in parts:
        postgres_point_reads(urlsplit(cluster.sql_urls[0]).port)


main(sys.argv[1:] or ["points", "export", "rows"])
