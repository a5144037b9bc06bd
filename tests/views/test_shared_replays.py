"""Views that are built at the same time share their reading of the archive and the log."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.checkpoints import QUICK
from support.harness import CSV, Cluster
from support.stalls import csv
from support.suspension import trim_the_log

BATCH, VIEWS = 20_000, 60


def test_a_burst_of_views_gets_each_archived_logged_and_repeated_record_once(tmp_path: Path) -> None:
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql("CREATE STREAM chatter (k INT) WITH (retention = '1 second'); CREATE STREAM s (k INT, x INT)")

        def send(batch: int) -> None:
            """Half of it has been sent before."""
            numbers = range(max(0, batch - 1) * BATCH, (batch + 1) * BATCH)
            cluster.produce("s", "p", numbers[0], csv("k,x", (f"{n % 7},{n % 1000}" for n in numbers)), CSV)

        def create(n: int) -> None:
            query = f"SELECT k, count(*) FROM s WHERE x BETWEEN {n} AND {16 * n} GROUP BY k"
            cluster.sql(f"CREATE MATERIALIZED VIEW v{n} AS {query}")

        for batch in range(8):
            send(batch)
        # Records are archived only if most of the log can then go.
        for batch in range(20):
            cluster.produce("chatter", "p", batch * 100_000, csv("k", range(0, 2 * 10**9, 20_000)), CSV)
        trim_the_log(cluster)
        with ThreadPoolExecutor(VIEWS // 2) as pool:
            creations = pool.map(create, range(VIEWS))
            for batch in range(8, 16):
                send(batch)
            list(creations)
        records = Counter((n % 7, n % 1000) for n in range(16 * BATCH))
        for n in range(VIEWS):
            expected = [(k, sum(records[k, x] for x in range(n, 16 * n + 1))) for k in range(7)]
            cluster.await_rows(f"SELECT * FROM v{n} ORDER BY k", expected)
