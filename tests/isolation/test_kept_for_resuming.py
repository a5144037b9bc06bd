"""Views that are the only record of their input, beside one that is slow or suspended. See journal/bug-lost-by-suspension.md."""

import datetime
import itertools

import psycopg
import pyarrow as pa
import pytest

from support.checkpoints import QUICK, checkpoints
from support.harness import ARROW, Cluster, arrow, eventually, ndjson
from support.secured import Credentials, SecuredCluster
from support.suspension import (
    await_trimming,
    cluster,  # noqa: F401
    pass_checkpoints,
    rewrite_a_table_many_times,
    state,
    suspend,
)


def test_another_streams_retention_does_not_cost_a_suspended_view_its_input(cluster):
    cluster.sql("CREATE STREAM orders (k INT) WITH (retention = '1 second'); CREATE STREAM day (k INT) WITH (retention = '1 day')")
    cluster.sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) FROM day GROUP BY k")
    cluster.produce("day", "p", 0, ndjson([{"k": 1}]))
    eventually(lambda: pass_checkpoints(cluster, 3) or checkpoints(cluster)["totals"][0])
    suspend(cluster, "totals")
    cluster.produce("orders", "p", 0, ndjson([{"k": 1}]))
    pass_checkpoints(cluster, 25)
    # Nothing since the view's checkpoint has been trimmed, so it needs none of its older input.
    cluster.sql("CREATE MATERIALIZED VIEW probe AS SELECT count(*) FROM orders; DROP MATERIALIZED VIEW probe FORCE")
    cluster.sql("ALTER MATERIALIZED VIEW totals RESUME")
    assert cluster.sql("SELECT * FROM totals") == [(1, 1)]
    await_trimming(cluster, "orders")


def test_nor_does_that_of_a_stream_that_is_created_after_the_suspension(tmp_path):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql("CREATE STREAM day (k INT) WITH (retention = '1 day'); CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) FROM day GROUP BY k")
        cluster.produce("day", "p", 0, ndjson([{"k": 1}]))
        eventually(lambda: checkpoints(cluster).get("totals", (0,))[0])
        suspend(cluster, "totals")
        cluster.sql("CREATE STREAM chatter (k INT) WITH (retention = '1 second')")
        pass_checkpoints(cluster, 25)
        cluster.sql("CREATE MATERIALIZED VIEW probe AS SELECT count(*) FROM chatter")


def test_nor_is_a_view_lost_that_its_owners_quota_suspended(tmp_path):
    (tmp_path / "credentials").mkdir()
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("small", "--create-views", "--max-view-memory-mib", "4")
    with SecuredCluster(tmp_path / "cluster", credentials, *QUICK, workers=2) as cluster:
        cluster.sql("CREATE STREAM chatter (k INT) WITH (retention = '1 second'); CREATE STREAM day (k BIGINT) WITH (retention = '1 day')")
        with cluster.connect(user="small") as small:
            small.execute("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) FROM day GROUP BY k")
        cluster.produce("day", "p", 0, ndjson([{"k": 1}]))
        eventually(lambda: pass_checkpoints(cluster, 3) or checkpoints(cluster)["totals"][0])
        cluster.produce("day", "p", 1, arrow(pa.table({"k": range(400_000)})), ARROW)
        eventually(lambda: state(cluster, "totals") == "suspended")
        cluster.sql("CREATE STREAM orders (k INT) WITH (retention = '1 second')")
        cluster.produce("orders", "p", 0, ndjson([{"k": 1}]))
        pass_checkpoints(cluster, 25)
        cluster.sql("CREATE MATERIALIZED VIEW probe AS SELECT count(*) FROM orders")


def test_a_resume_that_is_refused_leaves_the_views_below_as_they_were(cluster):
    cluster.sql(
        """CREATE STREAM beats (k INT, at TIMESTAMPTZ) WITH (retention = '1 second'); CREATE STREAM orders (k INT) WITH (retention = '1 second');
        CREATE MATERIALIZED VIEW alive AS SELECT k FROM beats WHERE at > now() - INTERVAL '1 second' GROUP BY k;
        CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) FROM orders JOIN alive USING (k) GROUP BY k"""
    )
    tomorrow = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=1)
    cluster.produce("beats", "p", 0, ndjson([{"k": 1, "at": tomorrow.isoformat()}]))
    cluster.produce("orders", "p", 0, ndjson([{"k": 1}]))
    cluster.await_rows("SELECT * FROM totals", [(1, 1)])
    suspend(cluster, "alive")
    cluster.produce("orders", "p", 1, ndjson([{"k": 1}]))
    cluster.sql("CREATE STREAM later (k INT) WITH (retention = '1 second')")
    cluster.produce("later", "p", 0, ndjson([{"k": 1}]))
    await_trimming(cluster, "later")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="trimmed"):
        cluster.sql("ALTER MATERIALIZED VIEW alive RESUME")
    pass_checkpoints(cluster, 3)
    assert state(cluster, "totals") == "lagging" and checkpoints(cluster)["totals"][0]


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


def test_a_view_below_outlives_a_refused_resume_although_it_could_be_built_again(cluster):
    """See journal/bug-readers-of-suspended-views.md."""
    cluster.sql(
        """CREATE STREAM beats (k INT, at TIMESTAMPTZ) WITH (retention = '1 second');
        CREATE MATERIALIZED VIEW alive AS SELECT k FROM beats WHERE at > now() - INTERVAL '1 second' GROUP BY k;
        CREATE MATERIALIZED VIEW below AS SELECT count(*) FROM alive"""
    )
    tomorrow = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=1)
    cluster.produce("beats", "p", 0, ndjson([{"k": 1, "at": tomorrow.isoformat()}]))
    cluster.await_rows("SELECT * FROM below", [(1,)])
    suspend(cluster, "alive")
    cluster.sql("CREATE STREAM later (k INT) WITH (retention = '1 second')")
    cluster.produce("later", "p", 0, ndjson([{"k": 1}]))
    await_trimming(cluster, "later")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="trimmed"):
        cluster.sql("ALTER MATERIALIZED VIEW alive RESUME")
    assert state(cluster, "below") == "lagging"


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
    cluster.sql("ALTER MATERIALIZED VIEW above RESUME")
    cluster.await_rows("SELECT * FROM below ORDER BY n", [(1, 9999), (2, 2)])
