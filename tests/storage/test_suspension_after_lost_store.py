"""Once the store has been lost, a view that was saved again is the only record of what was archived.

See journal/review-of-losses.md.
"""

import psycopg
import pytest

from support.checkpoints import QUICK, TRIMMED
from support.harness import CSV, Cluster, eventually, patiently
from support.suspension import cluster, lose_the_store, resume, state, suspend, trim_the_log  # noqa: F401


def send(cluster):
    patiently(lambda: cluster.sql("INSERT INTO orders SELECT k, now() FROM generate_series(1, 100) AS keys (k)"))


def test_a_view_of_a_stream_that_is_kept_for_ever_outlasts_a_suspension(cluster):
    cluster.sql("CREATE STREAM orders (k INT, at TIMESTAMPTZ)")
    cluster.sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) AS n FROM orders GROUP BY k")
    send(cluster)
    trim_the_log(cluster)
    lose_the_store(cluster)
    trim_the_log(cluster)
    suspend(cluster, "totals")
    send(cluster)
    trim_the_log(cluster)
    resume(cluster, "totals")
    assert cluster.sql("SELECT count(*), sum(n) FROM totals") == [(100, 200)]


def test_held_records_are_archived_though_the_start_of_the_log_was_lost(tmp_path):
    # Nothing moves the start of the log between the loss and the suspension.
    retention = "WITH (retention = '1 day')"
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {retention}; CREATE STREAM orders (k INT, at TIMESTAMPTZ) {retention}")
        cluster.sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) AS n FROM orders GROUP BY k")
        send(cluster)
        trim_the_log(cluster)
        lose_the_store(cluster)
        suspend(cluster, "totals")
        send(cluster)
        trim_the_log(cluster)
        resume(cluster, "totals")
        assert cluster.sql("SELECT count(*), sum(n) FROM totals") == [(100, 200)]


def test_a_range_can_be_defined_once_the_lost_records_have_left_it(cluster):
    cluster.sql("CREATE STREAM orders (k INT, at TIMESTAMPTZ) WITH (retention = '1 day')")
    patiently(lambda: cluster.sql("INSERT INTO orders VALUES (0, now() - INTERVAL '2 hours')"))
    trim_the_log(cluster)
    lose_the_store(cluster)
    trim_the_log(cluster)
    send(cluster)
    trim_the_log(cluster)
    view = "CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM orders WHERE at > now() - INTERVAL '{} hours'"
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        cluster.sql(view.format(3))
    cluster.sql(view.format(1))
    assert cluster.sql("SELECT * FROM recent") == [(100,)]


def test_views_that_could_not_be_built_keep_their_rows_when_they_leave_a_shared_view(tmp_path):
    with Cluster(tmp_path, *QUICK, "--frozen-limit-mib=0", "--memory-limit-mib", 8, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM orders (k INT, shop INT)")
        for shop in range(8):
            cluster.sql(f"CREATE MATERIALIZED VIEW v{shop} AS SELECT k, count(*) FROM orders WHERE shop = {shop} GROUP BY k")
        cluster.await_rows("SELECT count(shared_view) FROM skewproof.views", [(8,)])
        patiently(lambda: cluster.sql("INSERT INTO orders VALUES (5, 1)"))
        trim_the_log(cluster)
        lose_the_store(cluster)
        cluster.produce("orders", "p", 0, "k,shop\n" + "".join(f"{k},99\n" for k in range(600_000)), CSV)
        # The shared view outgrows the worker, and no view could be built from the log.
        cluster.await_rows("SELECT count(shared_view) FROM skewproof.views", [(0,)])
        eventually(lambda: state(cluster, "v1") == "live")
        cluster.await_rows("SELECT * FROM v1", [(5, 1)])
        trim_the_log(cluster)
    with Cluster(tmp_path, *QUICK, workers=1) as cluster:
        cluster.await_rows("SELECT * FROM v1", [(5, 1)])
