"""A value that a format's reader would change is stored exactly, or refused."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skewproof
from support.harness import PATIENCE, Cluster


def test_a_decimal_beyond_its_own_precision_is_read_as_a_time(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE timed (at TIMESTAMP) WITH (epoch = 's')")
    times = pa.Array.from_buffers(pa.decimal128(2, 3), 1, [None, pa.py_buffer((1234).to_bytes(16, "little"))])
    producer = skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("timed")
    producer.send(pa.table({"at": times}), visible=True)
    producer.close()
    assert cluster.sql("SELECT at::text FROM timed") == [("1970-01-01 00:00:01.234",)]


@pytest.mark.parametrize(
    "name, values",
    [
        ("variants", pa.array([{"metadata": b"\1\0\0", "value": b"\4"}])),
        ("endless", pa.array([[2**31 - 1]], pa.list_(pa.date32()))),
    ],
)
def test_a_parquet_value_that_has_no_faithful_json_is_refused(cluster: Cluster, name: str, values: pa.Array) -> None:
    cluster.sql(f"CREATE STREAM {name} (v JSONB)")
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table({"v": values}), sink)
    status, answer = cluster.post(name, "p", 0, sink.getvalue().to_pybytes(), "application/vnd.apache.parquet")
    assert (status, answer.get("column")) == (400, "v")


def test_a_row_of_spaced_separators_is_not_taken_for_nulls(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM spaced (a INT, b INT)")
    status, answer = cluster.post("spaced", "p", 0, b"a, b\n1, 2\n, \n", "text/csv")
    assert status == 400 and "empty_rows" in answer["error"]
