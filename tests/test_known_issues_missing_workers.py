"""A view that needs all its workers. See journal/bug-missing-workers.md."""

import os
import time

from harness import eventually, ndjson
from stalls import known_issue
from test_checkpoints import coordinator_output
from test_missing_workers import await_spread, filled, five  # noqa: F401


@known_issue("only the leader that saw a worker go remembers it for long")
def test_a_new_leader_knows_that_a_worker_is_missing(filled):
    cluster = filled.cluster
    cluster.kill("worker-3")
    await_spread(cluster, "big", 3, filled.rows)
    filled.await_checkpoints(4, "big")
    filled.await_checkpoints(4)
    cluster.kill("coordinator-0")
    cluster.revive("coordinator-0")
    filled.check()
    while filled.state() != "suspended":
        filled.send(100)
        filled.await_checkpoints(1)
    assert "lost workers" in cluster.sql("SELECT reason FROM skewproof.views WHERE view = 'big'")[0][0]


@known_issue("lost second copies are made again whether or not they fit")
def test_a_view_with_two_copies_keeps_its_cells_when_a_full_cluster_loses_a_worker(five):
    """See journal/bug-copies-that-do-not-fit.md."""
    five.sql("CREATE STREAM t (k INT, x TEXT); CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM t")
    five.sql("CREATE MATERIALIZED VIEW big WITH (replicas = 2) AS SELECT k, x FROM t")
    for first in range(0, 12_000, 500):
        five.produce("t", "p", first, ndjson({"k": first + k, "x": os.urandom(1500).hex()} for k in range(500)))
        five.await_rows("SELECT count(*) FROM big", [(first + 500,)])
    cells = lambda: five.sql("SELECT cells FROM skewproof.workers WHERE view = 'big'")
    eventually(lambda: cells() == [(2,)] * 5)
    five.kill("worker-0")
    time.sleep(8)
    assert "reached its memory limit" not in coordinator_output(five)
