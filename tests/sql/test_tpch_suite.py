"""All 22 queries of TPC-H, as views, equal PostgreSQL's answers while orders are inserted and deleted.

SKEWPROOF_TPCH_SCALE=1 runs another scale factor, and SKEWPROOF_TPCH_QUERIES=13,21 only some queries.
"""

import os
import subprocess
import sys
from pathlib import Path

from support.differential.compare import Answer, run, run_when_live
from support.harness import Cluster
from support.postgres import Postgres
from support.tpch import MONEY, TABLES

SCALE = float(os.environ.get("SKEWPROOF_TPCH_SCALE", 0.01))
REVENUE, *QUERIES = Path(__file__).with_name("tpch.sql").read_text().strip("\n;").split(";")
NUMBERS = [int(number) for number in os.environ.get("SKEWPROOF_TPCH_QUERIES", "").split(",") if number] or range(1, 23)
COPY_LINES = 20_000

COLUMNS = TABLES | {
    "part": f"""p_partkey BIGINT, p_name TEXT, p_mfgr TEXT, p_brand TEXT, p_type TEXT, p_size INT,
        p_container TEXT, p_retailprice {MONEY}, p_comment TEXT""",
    "partsupp": f"ps_partkey BIGINT, ps_suppkey BIGINT, ps_availqty INT, ps_supplycost {MONEY}, ps_comment TEXT",
}
# The relations whose rows change, with their primary keys. The others are streams.
KEYS = {"orders": "o_orderkey", "lineitem": "l_orderkey, l_linenumber"}
INDEXES = ["lineitem (l_partkey, l_suppkey)", "orders (o_custkey)", "partsupp (ps_partkey)"]


def copy(connections, table, lines):
    for connection in connections:
        for start in range(0, len(lines), COPY_LINES):
            with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as rows:
                rows.write(b"".join(lines[start : start + COPY_LINES]))


def test_every_query_is_exact_while_orders_come_and_go(tmp_path):
    generator = Path(sys.executable).with_name("tpchgen-cli")
    subprocess.run([generator, "csv", "-s", str(SCALE), "--output-dir", tmp_path], check=True)
    lines = {table: (tmp_path / f"{table}.csv").read_bytes().splitlines(keepends=True)[1:] for table in COLUMNS}
    # The greatest order's key is about four times the number of orders.
    tenth = 4 * len(lines["orders"]) // 10

    flags = ["--routers", 2, "--no-restart", "--suspend-after-ms", 600_000]
    with Cluster(tmp_path / "cluster", *flags) as cluster, Postgres() as postgres:
        both = ours, theirs = cluster.connect(), postgres.connect()

        def insert_orders(first, end):
            for table in KEYS:
                copy(both, table, [line for line in lines[table] if first <= int(line.partition(b",")[0]) < end])

        def delete_orders(condition):
            for connection in both:
                for table in KEYS:
                    connection.execute(f"DELETE FROM {table} WHERE {table[0]}_orderkey {condition}")

        def create(numbers):
            for number in numbers:
                ours.execute(f"CREATE MATERIALIZED VIEW q{number} AS {QUERIES[number - 1]}")

        def compare():
            theirs.execute("ANALYZE")
            for number in NUMBERS:
                expected = run(theirs, QUERIES[number - 1])
                assert isinstance(expected, Answer)
                assert run_when_live(ours, f"SELECT * FROM q{number}") == expected, f"Q{number}"

        for table, columns in COLUMNS.items():
            columns += f", PRIMARY KEY ({KEYS[table]})" if table in KEYS else ""
            ours.execute(f"CREATE {'TABLE' if table in KEYS else 'STREAM'} {table} ({columns})")
            theirs.execute(f"CREATE TABLE {table} ({columns})")
        for index in INDEXES:
            theirs.execute(f"CREATE INDEX ON {index}")
        for connection in both:
            connection.execute(REVENUE)
        create(NUMBERS[::2])
        for table in COLUMNS.keys() - KEYS:
            copy(both, table, lines[table])
        insert_orders(0, 8 * tenth)
        create(NUMBERS[1::2])
        compare()
        insert_orders(8 * tenth, 11 * tenth)
        compare()
        delete_orders(f"< {tenth}")
        delete_orders("% 23 = 0")
        compare()
