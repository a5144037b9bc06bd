"""A gateway says that it is ready only while records can reach its readers."""

import pytest

from support.harness import Cluster, eventually, ndjson


@pytest.mark.parametrize("node, words", [("log-0", b"control log"), ("router-0", b"no router")])
def test_a_gateway_is_not_ready_until_a_node_without_a_stand_in_is_back(tmp_path, node, words):
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster:
        cluster.kill(node)

        def is_refused():
            status, reason = cluster.request("GET", "/readyz")
            return status == 503 and words in reason

        eventually(is_refused)
        cluster.revive(node)
        eventually(lambda: cluster.request("GET", "/readyz")[0] == 200)


def test_a_gateway_is_ready_beside_a_view_that_reads_a_suspended_one(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT)")
        cluster.sql("CREATE MATERIALIZED VIEW source AS SELECT k, count(*) AS n FROM s GROUP BY k")
        cluster.sql("CREATE MATERIALIZED VIEW dependent AS SELECT max(n) FROM source")
        cluster.produce("s", "p", 0, b'{"k": 1}')
        cluster.sql("ALTER MATERIALIZED VIEW source SET (memory_limit = '1 B')")
        cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'source'", [("suspended",)])
        eventually(lambda: cluster.request("GET", "/readyz")[0] == 200)


def test_a_gateway_stays_ready_while_a_view_resyncs_with_its_source(tmp_path):
    """See journal/bug-unready-in-a-resync.md."""
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW above AS SELECT k, count(*) AS n FROM s GROUP BY k")
        cluster.produce("s", "p", 0, ndjson({"k": k} for k in range(200_000)))
        cluster.sql("CREATE MATERIALIZED VIEW below AS SELECT k, max(n) FROM above GROUP BY k")

        def has_resynced():
            assert b"lost cells" not in cluster.request("GET", "/readyz")[1]
            return cluster.sql("SELECT state FROM skewproof.views WHERE view = 'below'") == [("live",)]

        for policy in "skip", "fail", "skip":
            cluster.sql(f"ALTER MATERIALIZED VIEW above SET (on_error = '{policy}')")
            eventually(has_resynced)
