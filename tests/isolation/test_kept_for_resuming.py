"""Views that read one that is slow or suspended. See journal/bug-lost-by-suspension.md."""

import itertools

from support.checkpoints import checkpoints
from support.harness import Cluster, eventually, ndjson
from support.suspension import (
    cluster,  # noqa: F401
    pass_checkpoints,
    resume,
    rewrite_a_table_many_times,
    state,
    suspend,
)


def test_a_view_that_waits_for_a_slow_one_is_not_suspended_nor_left_behind(cluster):
    cluster.sql(
        """CREATE STREAM a (k INT, x INT); CREATE STREAM b (k INT, g INT, t TEXT) WITH (retention = '1 second');
        CREATE MATERIALIZED VIEW slow AS SELECT p.k, count(*) FROM a p JOIN a q ON p.k = q.k AND (p.x * 7 + q.x) % 11 = 0 GROUP BY 1;
        CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM b;
        CREATE MATERIALIZED VIEW cheap AS SELECT g, max(t) FROM b JOIN slow USING (k) GROUP BY 1"""
    )
    cluster.sql("ALTER MATERIALIZED VIEW slow SET (priority = 'critical')")
    cluster.produce("a", "p", 0, ndjson({"k": 1, "x": x} for x in range(200_000)))
    eventually(lambda: state(cluster, "slow") == "lagging")
    sent = 0
    while sent < 120_000:
        cluster.produce("b", "p", sent, ndjson({"k": 1, "g": g, "t": f"{sent + g:01000}"} for g in range(1000)))
        sent += 1000
        assert state(cluster, "cheap") != "suspended"
    pass_checkpoints(cluster, 10)
    assert state(cluster, "cheap") != "suspended"
    cluster.sql("ALTER MATERIALIZED VIEW slow SET (priority = 'normal'); DROP MATERIALIZED VIEW other FORCE")
    suspend(cluster, "slow")
    before = checkpoints(cluster).get("cheap", (0,))[0]
    cluster.produce("b", "p", sent, ndjson([{"k": 1}]))
    eventually(lambda: checkpoints(cluster).get("cheap", (0,))[0] > before)


def test_a_view_that_is_too_slow_by_itself_is_not_excused_by_a_suspended_source(cluster):
    cluster.sql(
        """CREATE STREAM a (k INT, x INT); CREATE STREAM e (k INT, x INT, t TEXT); CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM e;
        CREATE MATERIALIZED VIEW small AS SELECT k, count(*) FROM chatter GROUP BY k;
        CREATE MATERIALIZED VIEW hog AS SELECT e.k, count(*), max(t) FROM e JOIN a ON e.k = a.k AND (e.x * 7 + a.x) % 11 = 0 JOIN small ON small.k = e.k GROUP BY 1;
        INSERT INTO chatter VALUES (1); INSERT INTO a SELECT 1, generate_series(1, 20000)"""
    )
    suspend(cluster, "small")
    firsts = itertools.count(0, 1000)

    def is_suspended():
        first = next(firsts)
        # The texts recur, so that the view is only too slow, and never too large as well.
        cluster.produce("e", "p", first, ndjson({"k": 1, "x": x, "t": f"{x % 1000:01000}"} for x in range(first, first + 1000)))
        return state(cluster, "hog") == "suspended"

    eventually(is_suspended)
    assert "cannot keep up" in cluster.sql("SELECT reason FROM skewproof.views WHERE view = 'hog'")[0][0]


def test_a_view_that_was_suspended_as_it_left_a_shared_view_can_be_resumed(tmp_path):
    """See journal/bug-suspended-while-leaving.md."""
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (owner TEXT, k INT); CREATE STREAM j (k INT)")
        cluster.sql("INSERT INTO j SELECT g FROM generate_series(1, 1500000) g")
        cluster.produce("s", "p", 0, ndjson([{"owner": "a", "k": 1}]))
        for owner in "abc":
            cluster.sql(f"CREATE MATERIALIZED VIEW of_{owner} AS SELECT k, count(*) AS n FROM s JOIN j USING (k) WHERE owner = '{owner}' GROUP BY k")
        eventually(lambda: cluster.sql("SELECT shared_view FROM skewproof.views WHERE view = 'of_a'") != [(None,)])
        cluster.sql("ALTER MATERIALIZED VIEW of_a SET (memory_limit = '1 MB')")
        eventually(lambda: "its memory_limit is" in (tmp_path / "output/coordinator-0.log").read_text())
        cluster.sql("ALTER MATERIALIZED VIEW of_a SET (memory_limit = 'none'); ALTER MATERIALIZED VIEW of_a RESUME")
        cluster.sql("CREATE MATERIALIZED VIEW below AS SELECT sum(n) FROM of_a")


def test_a_view_that_a_burst_has_left_behind_its_table_is_built_again_and_not_suspended(tmp_path):
    """See journal/bug-slow-catching-up.md."""
    with Cluster(tmp_path, "--suspend-after-ms", 10_000, workers=2) as cluster:
        expected = rewrite_a_table_many_times(cluster)
        eventually(lambda: state(cluster, "sums") != "lagging")
        cluster.await_rows("SELECT DISTINCT x FROM sums", expected)


def test_a_view_below_a_suspended_one_leaves_a_draining_worker(cluster):
    """See journal/bug-readers-of-suspended-views.md."""
    cluster.sql(
        """CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM s;
        CREATE MATERIALIZED VIEW above AS SELECT k, count(*) AS n FROM s GROUP BY k;
        CREATE MATERIALIZED VIEW below AS SELECT n, count(*) FROM above JOIN s USING (k) GROUP BY n;
        INSERT INTO s SELECT generate_series(1, 10000)"""
    )
    suspend(cluster, "above")
    worker = eventually(lambda: cluster.sql("SELECT worker FROM skewproof.workers WHERE view = 'below' AND cells > 0"))[0][0]
    cluster.sql(f"SELECT skewproof.drain('{worker}')")
    cluster.produce("s", "p", 0, ndjson([{"k": 1}]))
    cluster.await_rows(f"SELECT state FROM skewproof.nodes WHERE node = '{worker}'", [("drained",)])
    resume(cluster, "above")
    cluster.await_rows("SELECT * FROM below ORDER BY n", [(1, 9999), (2, 2)])
