#!/usr/bin/env python3
"""Nexmark (q0 to q22) and TPC-H (h1 to h22), each query as a view on a new cluster, with a subscriber to all its rows.

    target/venv/bin/python benchmarks/suites.py [--events N] [--seed N] [nexmark | tpch | QUERY]...

Input is posted as Arrow, as fast as the cluster takes it. A query's rate is its events for each second of CPU time that
the whole cluster spends until the subscriber has the last version. The changes that the subscriber got are then added
up, and compared with DuckDB's answer. The exit code says whether all were equal.
"""

import argparse
import os
import re
import statistics
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
from suite_data import Suite, for_duckdb, nexmark, tpch

ROOT = Path(__file__).resolve().parents[1]
os.environ.setdefault("SKEWPROOF_BIN", str(ROOT / "target/release/skewproof"))
sys.path.append(str(ROOT / "tests"))

from support.harness import ARROW, Cluster, arrow, eventually  # noqa: E402

PRODUCERS = 3
BLOCK_EVENTS = 10_000
PATIENCE_SECONDS = 600

# A stream, the number of its first record, and a body.
Request = tuple[str, int, bytes]


def requests_of(tables: dict[str, pa.Table], producer: int) -> list[Request]:
    """Every table is cut into the same number of blocks, so that all arrive side by side."""
    blocks, sent, requests = 1 + sum(map(len, tables.values())) // BLOCK_EVENTS, dict.fromkeys(tables, 0), []
    for block in range(producer, blocks, PRODUCERS):
        for name, table in tables.items():
            if rows := table[len(table) * block // blocks : len(table) * (block + 1) // blocks]:
                requests.append((name, sent[name], arrow(rows)))
                sent[name] += len(rows)
    return requests


def cpu_seconds(cluster: Cluster) -> float:
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in cluster.nodes()]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


class Subscriber:
    """Writes the changes of the view `v` to a file, until the cluster stops."""

    version = -1

    def follow(self, cluster: Cluster, changes: Path) -> None:
        statement = "COPY (SUBSCRIBE (SELECT * FROM v)) TO STDOUT"
        with changes.open("wb") as file, cluster.connect() as connection, connection.cursor().copy(statement) as lines:
            for line in lines:
                version, diff, _ = bytes(line).split(b"\t", 2)
                if diff == b"0":
                    file.flush()
                    self.version = int(version)
                else:
                    file.write(line)


def measure(suite: Suite, query: str, tables: dict[str, pa.Table], folder: Path) -> float:
    """The CPU time that `tables` cost. The view's changes are left in the folder."""
    requests, subscriber = [requests_of(tables, producer) for producer in range(PRODUCERS)], Subscriber()
    with ThreadPoolExecutor() as threads, Cluster(folder / "cluster", "--no-restart") as cluster:
        for name, table in suite.tables.items():
            columns = zip(table.column_names, duckdb.from_arrow(table).types, strict=True)
            cluster.sql(f"CREATE STREAM {name} ({', '.join(f'{column} {kind}' for column, kind in columns)})")
        for statement in [*suite.setup, f"CREATE MATERIALIZED VIEW v AS {query}"]:
            cluster.sql(statement)
        following = threads.submit(subscriber.follow, cluster, folder / "changes")

        def await_version(version: int) -> None:
            eventually(lambda: subscriber.version >= version or following.done() and following.result(), PATIENCE_SECONDS)

        def produce(producer: int) -> None:
            for stream, sequence, body in requests[producer]:
                cluster.produce(stream, f"p{producer}", sequence, body, ARROW)

        await_version(0)
        before = cpu_seconds(cluster)
        list(threads.map(produce, range(PRODUCERS)))
        whole = f"""SELECT current_version() FROM skewproof.producers WHERE producer LIKE 'p_'
            HAVING sum(next_sequence) = {sum(map(len, tables.values()))}"""
        await_version(eventually(lambda: cluster.sql(whole), PATIENCE_SECONDS)[0][0])
        return cpu_seconds(cluster) - before


def is_exact(suite: Suite, query: str, changes: Path) -> bool:
    """Where DuckDB computes in doubles, eleven digits must agree."""
    with duckdb.connect(config={"temp_directory": str(changes.with_name("spill"))}) as database:
        for name, table in suite.tables.items():
            database.register(name, table)
        database.execute(";".join(suite.setup))
        kinds = [re.sub(r"DECIMAL.*|HUGEINT", "DECIMAL(38, 12)", str(it)) for it in database.sql(for_duckdb(query)).types]
        types = {f"c{at}": kind for at, kind in enumerate(kinds)}
        declared, names = ", ".join(map(" ".join, types.items())), ", ".join(sorted(types, key=lambda it: types[it] == "DOUBLE"))
        database.execute(f"CREATE TABLE wanted ({declared}); CREATE TABLE changes (version BIGINT, diff INT, {declared})")
        database.execute(f"INSERT INTO wanted {for_duckdb(query)}")
        if changes.stat().st_size:
            database.execute(f"COPY changes FROM '{changes}' (DELIMITER '\t', NULL '\\N', QUOTE '', AUTO_DETECT false)")
        database.execute(f"CREATE TABLE ours AS SELECT {names}, sum(diff) AS copies FROM changes GROUP BY ALL HAVING copies <> 0")
        database.execute(f"CREATE TABLE theirs AS SELECT {names}, count(*) AS copies FROM wanted GROUP BY ALL")
        tests = [
            f"(a.{name} IS NOT DISTINCT FROM b.{name}"
            + (f" OR abs(a.{name} / b.{name} - 1) < 1e-11)" if kind == "DOUBLE" else ")")
            for name, kind in [*types.items(), ("copies", "")]
        ]
        pairs = f"(FROM ours ORDER BY {names}) a POSITIONAL JOIN (FROM theirs ORDER BY {names}) b"
        return not database.sql(f"FROM {pairs} WHERE ({' AND '.join(tests)}) IS NOT TRUE LIMIT 1").fetchall()


def report(suite: Suite, names: list[str]) -> bool:
    rates, all_exact = {}, True
    for name in names:
        query = suite.queries[name]
        read = query.replace("revenue0", "lineitem")
        tables = {table: rows for table, rows in suite.tables.items() if name[0] == "q" or re.search(rf"\b{table}\b", read)}
        with tempfile.TemporaryDirectory() as folder:
            try:
                rates[name] = sum(map(len, tables.values())) / measure(suite, query, tables, Path(folder))
                verdict = "exact" if is_exact(suite, query, Path(folder, "changes")) else "WRONG"
            except psycopg.Error as error:
                verdict = f"FAILED: {error}"
        all_exact &= verdict == "exact"
        print(f"{name:4} {rates.get(name, 0):12,.0f} events for each CPU-second, {verdict}", flush=True)
    if rates:
        print(f"geometric mean {statistics.geometric_mean(rates.values()):,.0f}, least {min(rates.values()):,.0f}")
    return all_exact


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("queries", nargs="*", default=["nexmark", "tpch"])
    parser.add_argument("--events", type=int, default=5_000_000, help="for TPC-H, the rows of all its tables")
    parser.add_argument("--seed", type=int, default=1)
    args, verdicts = parser.parse_args(), []
    for title, letter in [("nexmark", "q"), ("tpch", "h")]:
        if title in args.queries or any(name[0] == letter for name in args.queries):
            suite = nexmark(args.events, args.seed) if title == "nexmark" else tpch(args.events)
            verdicts.append(report(suite, [name for name in suite.queries if {name, title} & set(args.queries)]))
    return 0 if verdicts and all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
