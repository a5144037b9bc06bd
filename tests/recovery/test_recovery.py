"""Dashboards whose searches are costly to open must not keep workers from rebuilding lost cells."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa

from support.drawn.subscriber import Subscriber
from support.harness import ARROW, Cluster, arrow, eventually

GROUPS, BATCH, DASHBOARDS = 600_000, 100_000, 16
VIEW = "SELECT k, count(DISTINCT v) AS n FROM events GROUP BY k"


def send(cluster, sequence, keys, values):
    table = pa.table({"k": pa.array(keys, pa.int64()), "v": pa.array(values, pa.int64())})
    cluster.produce("events", "feed", sequence, arrow(table), ARROW)


def test_dashboards_are_exact_again_after_workers_are_lost_one_after_another(tmp_path):
    with Cluster(tmp_path, "--no-restart", workers=5) as cluster:
        cluster.sql("CREATE STREAM events (k BIGINT, v BIGINT)")
        cluster.sql(f"CREATE MATERIALIZED VIEW counts AS {VIEW}")
        for first in range(0, GROUPS, BATCH):
            send(cluster, first, range(first, first + BATCH), [0] * BATCH)
        cluster.await_rows(f"SELECT n FROM counts WHERE k = {GROUPS - 1}", [(1,)])

        def subscribe(rows):
            return Subscriber(cluster.connect(), f"SELECT k, n FROM counts ORDER BY n DESC, k LIMIT {rows}")

        with ThreadPoolExecutor(4) as pool:
            dashboards = list(pool.map(subscribe, range(1, DASHBOARDS + 1)))
        for dashboard in dashboards:
            dashboard.rows_from(0)

        cluster.kill("worker-0")
        eventually(lambda: cluster.sql("SELECT 1 FROM skewproof.migrations WHERE reason LIKE 'recovering%%'"))
        cluster.kill("worker-4")

        # These keys take the lead, and lie in kept cells and in rebuilt ones.
        leaders = range(1000, 1000 + DASHBOARDS)
        send(cluster, GROUPS, leaders, [1] * DASHBOARDS)
        for rows, dashboard in enumerate(dashboards, start=1):
            expected = [(key, 2) for key in leaders[:rows]]
            eventually(lambda: sorted(dashboard.rows_from(0)) == expected)
            dashboard.close()
