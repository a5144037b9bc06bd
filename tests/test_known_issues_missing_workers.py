"""A view that needs all its workers. See journal/bug-missing-workers.md."""

import os
import time

from harness import eventually, ndjson
from stalls import known_issue
from test_checkpoints import coordinator_output
from test_missing_workers import five  # noqa: F401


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
