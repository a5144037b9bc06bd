"""TPC-H Q3, Q5 and Q10, as views without ORDER BY, equal DuckDB's answers on the standard data."""

import subprocess
import sys
from pathlib import Path

import duckdb
import pytest

from support.drawn.reference import assert_same
from support.harness import CSV
from support.tpch import TABLES

SCALE = "0.02"
BATCH_LINES = 10_000


QUERIES = {
    "q3": """
        SELECT l_orderkey, sum(l_extendedprice * (1 - l_discount)) AS revenue, o_orderdate,
            o_shippriority
        FROM customer, orders, lineitem
        WHERE c_mktsegment = 'BUILDING' AND c_custkey = o_custkey AND l_orderkey = o_orderkey
            AND o_orderdate < DATE '1995-03-15' AND l_shipdate > DATE '1995-03-15'
        GROUP BY l_orderkey, o_orderdate, o_shippriority""",
    "q5": """
        SELECT n_name, sum(l_extendedprice * (1 - l_discount)) AS revenue
        FROM customer, orders, lineitem, supplier, nation, region
        WHERE c_custkey = o_custkey AND l_orderkey = o_orderkey AND l_suppkey = s_suppkey
            AND c_nationkey = s_nationkey AND s_nationkey = n_nationkey
            AND n_regionkey = r_regionkey AND r_name = 'ASIA' AND o_orderdate >= DATE '1994-01-01'
            AND o_orderdate < DATE '1994-01-01' + INTERVAL '1' YEAR
        GROUP BY n_name""",
    "q10": """
        SELECT c_custkey, c_name, sum(l_extendedprice * (1 - l_discount)) AS revenue, c_acctbal,
            n_name, c_address, c_phone, c_comment
        FROM customer, orders, lineitem, nation
        WHERE c_custkey = o_custkey AND l_orderkey = o_orderkey
            AND o_orderdate >= DATE '1993-10-01'
            AND o_orderdate < DATE '1993-10-01' + INTERVAL '3' MONTH
            AND l_returnflag = 'R' AND c_nationkey = n_nationkey
        GROUP BY c_custkey, c_name, c_acctbal, c_phone, n_name, c_address, c_comment""",
}


def post_csv(cluster, table, path):
    header, *lines = path.read_bytes().splitlines(keepends=True)
    for start in range(0, len(lines), BATCH_LINES):
        body = header + b"".join(lines[start : start + BATCH_LINES])
        cluster.produce(table, "tpch", start, body, CSV)
    return len(lines)


@pytest.fixture(scope="module")
def engines(shuffling_cluster, tmp_path_factory):
    """Both engines, loaded. Each query is a view from before the data, and another from after."""
    files = tmp_path_factory.mktemp("tpch")
    generator = Path(sys.executable).with_name("tpchgen-cli")
    subprocess.run([generator, "csv", "-s", SCALE, "--output-dir", files], check=True)
    reference = duckdb.connect()
    with shuffling_cluster.connect() as db:
        for table, columns in TABLES.items():
            db.execute(f"CREATE STREAM {table} ({columns})")
            reference.execute(f"CREATE TABLE {table} ({columns})")
            reference.execute(f"COPY {table} FROM '{files / table}.csv' (HEADER)")
        for name, query in QUERIES.items():
            db.execute(f"CREATE MATERIALIZED VIEW early_{name} AS {query}")
        sent = sum(post_csv(shuffling_cluster, t, files / f"{t}.csv") for t in TABLES)
        held = "SELECT sum(next_sequence) FROM skewproof.producers WHERE producer = 'tpch'"
        shuffling_cluster.await_rows(held, [(sent,)])
        for name, query in QUERIES.items():
            db.execute(f"CREATE MATERIALIZED VIEW late_{name} AS {query}")
        yield db, reference
        for table in TABLES:
            db.execute(f"DROP STREAM {table} CASCADE")


@pytest.mark.parametrize("created", ["early", "late"])
@pytest.mark.parametrize("name", QUERIES)
def test_a_view_equals_the_reference(engines, name, created):
    db, reference = engines
    expected = reference.execute(QUERIES[name]).fetchall()
    assert expected
    assert_same(db.execute(f"SELECT * FROM {created}_{name}").fetchall(), expected, name)
    top = db.execute(f"SELECT revenue FROM {created}_{name} ORDER BY revenue DESC LIMIT 10")
    best = f"SELECT revenue FROM ({QUERIES[name]}) ORDER BY revenue DESC LIMIT 10"
    assert top.fetchall() == reference.execute(best).fetchall()
