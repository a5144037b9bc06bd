"""Second copies on workers that are over two thirds full. See journal/bug-copies-that-do-not-fit.md."""

import os
import time

from support.checkpoints import coordinator_output
from support.harness import eventually, ndjson
from support.missing_workers import five  # noqa: F401


def fill(cluster, views, rows, workers):
    cluster.sql("CREATE STREAM t (k INT, x TEXT); CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM t")
    for view in views:
        cluster.sql(f"CREATE MATERIALIZED VIEW {view} WITH (replicas = 2) AS SELECT k, x FROM t")
    for first in range(0, rows, 500):
        cluster.produce("t", "p", first, ndjson({"k": first + k, "x": os.urandom(1500).hex()} for k in range(500)))
        for view in views:
            cluster.await_rows(f"SELECT count(*) FROM {view}", [(first + 500,)])
    await_all_copies(cluster, views, workers)


def await_all_copies(cluster, views, workers):
    for view in views:
        eventually(lambda: cluster.sql("SELECT cells FROM skewproof.workers WHERE view = %s", [view]) == [(2,)] * workers)


def test_a_view_with_two_copies_keeps_its_cells_when_a_full_cluster_loses_a_worker(five):
    fill(five, ["big"], 12_000, 5)
    five.kill("worker-0")
    time.sleep(8)
    assert "reached its memory limit" not in coordinator_output(five)
    five.revive("worker-0")
    await_all_copies(five, ["big"], 5)
    five.await_rows("SELECT count(*) FROM big", [(12_000,)])
    assert "reached its memory limit" not in coordinator_output(five)
