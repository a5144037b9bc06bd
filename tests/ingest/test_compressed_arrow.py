"""A compressed Arrow buffer is expanded no further than the length that it claims."""

import struct

import pyarrow as pa

from support.harness import ARROW

LZ4_MAGIC_NUMBER = b"\x04\x22\x4d\x18"


def lz4(table):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema, options=pa.ipc.IpcWriteOptions(compression="lz4")) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def test_a_buffer_that_holds_more_than_it_claims_is_refused(cluster):
    cluster.sql("CREATE STREAM s (n BIGINT)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(n) FROM s")
    # This takes many blocks, and each copies from the one before.
    rows = 100_003
    cluster.produce("s", "p", 0, lz4(pa.table({"n": [n % 1000 for n in range(rows)]})), ARROW)

    # The same body, made to say that it has one row of eight bytes. Only those would be charged for.
    honest = lz4(pa.table({"n": [7] * rows}))
    body = honest.replace(struct.pack("<q", 8 * rows) + LZ4_MAGIC_NUMBER, struct.pack("<q", 8) + LZ4_MAGIC_NUMBER)
    body = body.replace(struct.pack("<q", rows), struct.pack("<q", 1))
    status, answer = cluster.post("s", "p", rows, body, ARROW)
    assert status == 400 and "does not decompress" in answer["error"], answer
    cluster.await_rows("SELECT * FROM v", [(rows, sum(n % 1000 for n in range(rows)))])
