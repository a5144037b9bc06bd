"""A value that a format's reader would change is stored exactly, or refused."""

import pyarrow as pa

import skewproof
from support.harness import PATIENCE, Cluster


def test_a_decimal_beyond_its_own_precision_is_read_as_a_time(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE timed (at TIMESTAMP) WITH (epoch = 's')")
    times = pa.Array.from_buffers(pa.decimal128(2, 3), 1, [None, pa.py_buffer((1234).to_bytes(16, "little"))])
    producer = skewproof.Client(cluster.http_urls, patience=PATIENCE).producer("timed")
    producer.send(pa.table({"at": times}), visible=True)
    producer.close()
    assert cluster.sql("SELECT at::text FROM timed") == [("1970-01-01 00:00:01.234",)]
