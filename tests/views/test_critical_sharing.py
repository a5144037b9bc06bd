"""A critical shared view must not have input refused for rows that none of its views selects. See journal/bug-critical-shared-view.md."""

import pytest

from support.harness import Cluster, eventually, ndjson

BATCH = 5000
SMALL = ["--frozen-limit-mib=0", "--memory-limit-mib", 2]
SHARED = "SELECT count(shared_view) FROM skewproof.views"
QUERIES = {
    "one stream": "SELECT k, count(*) FROM s WHERE team = {n} GROUP BY k",
    "a join": "SELECT k, count(*) FROM s JOIN hosts USING (zone) WHERE team = {n} AND up = 1 GROUP BY k",
    "equal constants": "SELECT k, count(*) FROM s WHERE team = {parity} GROUP BY k",
}


@pytest.mark.parametrize("query", QUERIES.values(), ids=QUERIES)
def test_a_critical_shared_view_that_fills_a_worker_drops_the_rows_that_none_selects(tmp_path, query):
    with Cluster(tmp_path, *SMALL, workers=2) as cluster:
        # Under a retention, it starts with every team's rows.
        cluster.sql("CREATE STREAM s (team INT, zone INT, k BIGINT) WITH (retention = '1 day')")
        cluster.sql("CREATE STREAM hosts (zone INT, up INT); INSERT INTO hosts VALUES (1, 1)")
        for n in range(8):
            cluster.sql(f"CREATE MATERIALIZED VIEW t{n} WITH (priority = 'critical') AS {query.format(n=n, parity=n % 2)}")
        cluster.await_rows(SHARED, [(8,)])
        for first in range(0, 60 * BATCH, BATCH):
            cluster.produce("s", "p", first, ndjson({"team": 99 if k else 1, "zone": 1, "k": first + k} for k in range(BATCH)))
            cluster.await_rows("SELECT count(*) FROM t1", [(first // BATCH + 1,)])
        eventually(lambda: "narrow" in str(cluster.sql("SELECT shared_view FROM skewproof.views")))
        assert cluster.sql(SHARED) == [(8,)]


def test_critical_joins_are_not_stopped_by_rows_that_none_selects(tmp_path):
    with Cluster(tmp_path, *SMALL, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (team INT, k BIGINT); CREATE STREAM u (k BIGINT)")
        for team in range(3):
            query = f"SELECT k, count(*) FROM s JOIN u USING (k) WHERE team = {team} GROUP BY k"
            cluster.sql(f"CREATE MATERIALIZED VIEW t{team} WITH (priority = 'critical') AS {query}")
        cluster.await_rows(SHARED, [(3,)])
        for first in range(0, 1_000_000, BATCH):
            assert cluster.post("s", "p", first, ndjson({"team": 99, "k": first + k} for k in range(BATCH)))[0] == 200
