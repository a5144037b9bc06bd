"""A worker that keeps joining and dying has no part in checkpoints, and does not stop them."""

import itertools

from support.harness import Cluster, eventually, ndjson


def test_checkpoints_go_on_beside_a_worker_that_keeps_dying(tmp_path):
    # Cells spread their writing over a part of this interval, which is longer than the worker lives.
    with Cluster(tmp_path, "--no-restart", "--checkpoint-interval-ms", 12_000, workers=5) as cluster:
        cluster.kill("worker-4")
        members = "SELECT count(*) FROM skewproof.nodes WHERE role = 'worker' AND state = 'up'"
        cluster.await_rows(members, [(4,)])
        cluster.sql("CREATE STREAM s (k INT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n FROM s GROUP BY k")
        rounds = itertools.count()

        def live_briefly():
            cluster.produce("s", "p", 100 * next(rounds), ndjson({"k": k} for k in range(100)))
            cluster.revive("worker-4")
            cluster.await_rows(members, [(5,)])
            cluster.kill("worker-4")
            cluster.await_rows(members, [(4,)])

        live_briefly()
        [(version,)] = cluster.sql("SELECT current_version()")
        saved = f"SELECT 1 FROM skewproof.checkpoints WHERE view = 'v' AND version > {version}"
        eventually(lambda: live_briefly() or cluster.sql(saved))
        cluster.kill("worker-0")
        cluster.await_rows("SELECT sum(n) FROM v", [(100 * next(rounds),)])
