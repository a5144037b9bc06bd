"""A critical shared view must not have input refused for rows that none of its views selects. See journal/bug-critical-shared-view.md."""

import itertools
import time

import pytest

from support.harness import Cluster, eventually, ndjson

BATCH = 5000


def test_critical_views_leave_a_shared_view_that_fills_a_worker(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 2, workers=2) as cluster:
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


@pytest.mark.parametrize(
    "query",
    ["SELECT k, count(*) FROM s JOIN hosts USING (k) WHERE team = {} AND zone = 1 GROUP BY k", "SELECT k, count(*) FROM s WHERE team = {} GROUP BY k"],
    ids=["a join", "equal constants"],
)
def test_those_that_would_each_copy_its_rows_stay(tmp_path, query):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 2, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (team INT, k BIGINT); CREATE STREAM hosts (k BIGINT, zone INT)")
        for at in range(8):
            cluster.sql(f"CREATE MATERIALIZED VIEW t{at} WITH (priority = 'critical') AS {query.format(at if 'JOIN' in query else at % 2)}")
        shared = "SELECT count(shared_view) FROM skewproof.views"
        cluster.await_rows(shared, [(8,)])
        firsts = itertools.count(0, BATCH)

        def is_refused():
            first = next(firsts)
            return cluster.post("s", "p", first, ndjson({"team": 99, "k": first + k} for k in range(BATCH)))[0] == 429

        # Leaving would end the refusals within a few of these.
        for _ in range(20):
            eventually(is_refused)
            time.sleep(0.1)
        assert cluster.sql(shared) == [(8,)]
