"""Creates many different views of empty streams, half of them with a subquery, and measures what they cost while idle.

    python benchmarks/many_views.py target/release/skewproof --views 4000 -- --workers 8

What follows `--` goes to `skewproof up`. It needs the packages of tests/requirements.txt.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

CREATORS = 64
SCHEMA = "CREATE STREAM readings (k INT, x INT); CREATE STREAM alarms (k INT, level INT)"


def query(number: int) -> str:
    """With the records that `check` sends, each gives the one row (1, number + 1)."""
    subquery = [
        "",
        f"AND k IN (SELECT k FROM alarms WHERE level > {number})",
        "",
        f"AND NOT EXISTS (SELECT 1 FROM alarms a WHERE a.k = r.k AND level < {-number})",
    ][number % 4]
    return f"SELECT k, count(*) + {number} AS n FROM readings r WHERE x > {number} {subquery} GROUP BY k"


def cpu_seconds(cluster: Path) -> dict[str, float]:
    """The time that each role's processes have used."""
    seconds: dict[str, float] = defaultdict(float)
    for node in json.loads(cluster.read_text())["nodes"]:
        fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
        seconds[node["role"]] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return seconds


def describe(by_role: dict[str, float]) -> str:
    return f"{sum(by_role.values()):.2f} ({', '.join(f'{role} {amount:.2f}' for role, amount in by_role.items())})"


def create(url: str, numbers: range) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        for number in numbers:
            connection.execute(f"CREATE MATERIALIZED VIEW v{number} AS {query(number)}".encode())


def check(url: str, views: int) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("INSERT INTO alarms VALUES (1, %s)", [views])
        connection.execute("INSERT INTO readings VALUES (1, %s)", [views])
        for number in range(views):
            assert connection.execute(f"SELECT * FROM v{number}".encode()).fetchall() == [(1, number + 1)]
    print("exact")


def measure(cluster: Path, views: int, seconds: int) -> None:
    url, started = json.loads(cluster.read_text())["sql"][0], time.monotonic()
    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor(CREATORS) as pool:
        connection.execute(SCHEMA)
        list(pool.map(lambda first: create(url, range(first, views, CREATORS)), range(CREATORS)))
    print(f"created in {time.monotonic() - started:.1f} s, CPU-seconds: {describe(cpu_seconds(cluster))}", flush=True)
    before = cpu_seconds(cluster)
    time.sleep(seconds)
    cores = {role: (after - before[role]) / seconds for role, after in cpu_seconds(cluster).items()}
    print(f"idle cores: {describe(cores)}", flush=True)
    check(url, views)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--views", type=int, default=4000)
    parser.add_argument("--seconds", type=int, default=30)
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
            measure(cluster, args.views, args.seconds)
        finally:
            up.terminate()


if __name__ == "__main__":
    main()
