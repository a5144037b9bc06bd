"""A critical shared view must not have input refused for rows that none of its views selects. See journal/bug-critical-shared-view.md."""

from harness import Cluster, eventually, ndjson

BATCH = 5000


def test_critical_views_leave_a_shared_view_that_fills_a_worker(tmp_path):
    with Cluster(tmp_path, "--memory-limit-mib", 2, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (team INT, k BIGINT)")
        for team in range(8):
            query = f"SELECT k, count(*) FROM s WHERE team = {team} GROUP BY k"
            cluster.sql(f"CREATE MATERIALIZED VIEW t{team} WITH (priority = 'critical') AS {query}")
        eventually(lambda: "shared" in str(cluster.sql("EXPLAIN t1")))
        for first in range(0, 60 * BATCH, BATCH):
            cluster.produce("s", "p", first, ndjson({"team": 99 if k else 1, "k": first + k} for k in range(BATCH)))
            cluster.await_rows("SELECT count(*) FROM t1", [(first // BATCH + 1,)])
        eventually(lambda: "shared" not in str(cluster.sql("EXPLAIN t1")))
        cluster.produce("s", "q", 0, ndjson([{"team": 1, "k": -1}]))
        cluster.await_rows("SELECT count(*) FROM t1", [(61,)])
