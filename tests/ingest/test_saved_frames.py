"""Parquet and Arrow as pandas and warehouses save them: with an index in the metadata, or with decimals."""

import io
import subprocess
from decimal import Decimal
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet
import pytest

from support.harness import ARROW, BINARY, PATIENCE, Cluster, arrow

PARQUET = "application/vnd.apache.parquet"
FRAME = pd.DataFrame({"name": ["a", "b", "c"]}, index=pd.RangeIndex(30, 0, -10, name="id"))
TABLE = pa.Table.from_pandas(FRAME)
ROWS = [(30, "a"), (20, "b"), (10, "c")]


def parquet(table: pa.Table) -> bytes:
    out = io.BytesIO()
    pyarrow.parquet.write_table(table, out, row_group_size=2)
    return out.getvalue()


def feather(table: pa.Table) -> bytes:
    out = io.BytesIO()
    pyarrow.feather.write_feather(table, out)
    return out.getvalue()


WRITERS = {ARROW: arrow, PARQUET: parquet}
FILES = {"a.parquet": parquet, "a.feather": feather, "a.arrows": arrow}


@pytest.fixture
def parts(cluster: Cluster) -> Cluster:
    cluster.sql("DROP TABLE IF EXISTS parts; CREATE TABLE parts (id INT, name TEXT)")
    return cluster


@pytest.mark.parametrize("kind", WRITERS)
def test_a_named_range_is_a_column_and_is_refused_for_a_slice(parts: Cluster, kind: str) -> None:
    assert TABLE.column_names == ["name"]
    status, answer = parts.post("parts", "p", 0, WRITERS[kind](TABLE.slice(1)), kind)
    assert (status, "reset_index" in answer["error"]) == (400, True)
    parts.produce("parts", "p", 0, WRITERS[kind](TABLE), kind)
    parts.produce("parts", "p", 3, WRITERS[kind](pa.Table.from_pandas(pd.DataFrame({"name": ["d"]}))), kind)
    parts.await_rows("SELECT * FROM parts ORDER BY name", [*ROWS, (None, "d")])


@pytest.mark.parametrize("name", FILES)
def test_load_saves_a_named_range(parts: Cluster, tmp_path: Path, name: str) -> None:
    (tmp_path / name).write_bytes(FILES[name](TABLE))
    command = [BINARY, "load", "parts", tmp_path / name, "--cluster", parts.directory / "cluster.json"]
    subprocess.run(command, check=True, timeout=PATIENCE)
    parts.await_rows("SELECT * FROM parts ORDER BY name", ROWS)


@pytest.mark.parametrize("kind", WRITERS)
def test_a_decimal_fills_a_float_as_its_digits_would(cluster: Cluster, kind: str) -> None:
    cluster.sql("DROP TABLE IF EXISTS loads; CREATE TABLE loads (d DOUBLE PRECISION, r REAL)")
    values = pa.array(map(Decimal, ["-0.10", "12.00", "12.50"]), pa.decimal128(9, 2))
    cluster.produce("loads", "p", 0, WRITERS[kind](pa.table({"d": values, "r": values})), kind)
    cluster.await_rows("SELECT d::text, r::text FROM loads ORDER BY loads.d", [(it, it) for it in ["-0.1", "12", "12.5"]])
