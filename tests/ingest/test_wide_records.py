"""Text that packs into almost nothing is bounded by what it decodes to, in versions and in replays."""

import re
from pathlib import Path

import pyarrow as pa

from support.harness import ARROW, Cluster

TEXT_BYTES, TEXTS_A_REQUEST = 1 << 20, 20


def send(cluster, requests):
    """Sends distinct texts, 20 MiB to a request, and returns their number."""
    for first in range(0, requests * TEXTS_A_REQUEST, TEXTS_A_REQUEST):
        texts = [f"{n:08}".ljust(TEXT_BYTES, "x") for n in range(first, first + TEXTS_A_REQUEST)]
        table, sink = pa.table({"line": texts}), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
            writer.write_table(table)
        cluster.produce("logs", "p", first, sink.getvalue().to_pybytes(), ARROW)
    return requests * TEXTS_A_REQUEST


def peak_mib(cluster, node):
    status = Path(f"/proc/{cluster.node(node)['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def test_a_backlog_of_wide_records_is_divided_among_versions(tmp_path):
    # Cuts are so rare that the records queue for them.
    with Cluster(tmp_path, "--cut-interval-ms", 2000, workers=1) as cluster:
        cluster.sql("CREATE STREAM logs (line TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW lines AS SELECT count(*) FROM logs")
        [(before,)] = cluster.sql("SELECT current_version()")
        sent = send(cluster, 32)
        cluster.await_rows("SELECT * FROM lines", [(sent,)])
        [(after,)] = cluster.sql("SELECT current_version()")
        # A version takes no further entry after 64 MiB, so it has at most four of these requests.
        assert after - before >= 32 / 4


def test_a_replay_of_wide_records_takes_less_memory_than_they_do(tmp_path):
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster:
        cluster.sql("CREATE STREAM logs (line TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW lines AS SELECT count(*) FROM logs")
        sent = send(cluster, 50)
        cluster.await_rows("SELECT * FROM lines", [(sent,)])
        cluster.sql("CREATE MATERIALIZED VIEW newest AS SELECT count(*) AS n, max(line) AS line FROM logs")
        cluster.await_rows("SELECT n, left(line, 8) FROM newest", [(sent, f"{sent - 1:08}")])
        assert peak_mib(cluster, "router-0") < sent * 3 / 4


def test_many_views_of_one_wide_request_all_get_it(tmp_path):
    # Their rows would fill a frame with more than the 1 GiB that a worker accepts.
    views = range(54)
    with Cluster(tmp_path, "--no-restart", "--suspend-after-ms", 600_000, workers=1) as cluster:
        cluster.sql("CREATE STREAM logs (line TEXT, n INT)")
        for view in views:
            # The limit keeps them out of a shared view.
            query = f"SELECT count(DISTINCT line) FROM logs WHERE n IS DISTINCT FROM {view}"
            cluster.sql(f"CREATE MATERIALIZED VIEW v{view} WITH (memory_limit = '1 GB') AS {query}")
        sent = send(cluster, 1)
        for view in views:
            cluster.await_rows(f"SELECT * FROM v{view}", [(sent,)])
