"""A view that is too large for a survivor to take a dead worker's cell whole is spread over all the survivors."""

import os

from support.harness import Cluster, eventually, ndjson

LIMIT_MIB = 20
WORKERS = 5
# These take a little over half of each worker's limit.
ROWS = 18_000
BATCH = 500


def test_a_workers_death_does_not_suspend_a_view_that_the_others_have_room_for(tmp_path):
    with Cluster(tmp_path, "--no-restart", "--frozen-limit-mib=0", "--memory-limit-mib", LIMIT_MIB, workers=WORKERS) as cluster:
        cluster.sql("CREATE STREAM t (k INT, x TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW big AS SELECT k, x FROM t")
        # A second view lets the first be suspended.
        cluster.sql("CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM t")
        for first in range(0, ROWS, BATCH):
            cluster.produce("t", "p", first, ndjson({"k": first + k, "x": os.urandom(1500).hex()} for k in range(BATCH)))
            cluster.await_rows("SELECT count(*) FROM big", [(first + BATCH,)])

        def is_spread_over(workers):
            assert cluster.sql("SELECT state FROM skewproof.views WHERE view = 'big'") != [("suspended",)]
            sizes = [size for (size,) in cluster.sql("SELECT state_bytes FROM skewproof.workers WHERE view = 'big' AND cells = 1")]
            return len(sizes) == workers and sum(sizes) > WORKERS * (LIMIT_MIB << 20) / 2

        eventually(lambda: is_spread_over(WORKERS))
        cluster.kill("worker-1")
        eventually(lambda: is_spread_over(WORKERS - 1))
        cluster.await_rows("SELECT count(*) FROM big", [(ROWS,)])
