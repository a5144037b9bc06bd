"""Reads and subscriptions that follow a change of `on_error` see it, however late or soon the workers hear of it."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait

from support.drawn.subscriber import Subscriber
from support.harness import Cluster, patiently


def test_a_view_below_does_not_answer_under_the_old_setting(tmp_path):
    with Cluster(tmp_path, workers=2) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.sql("CREATE STREAM votes (k INT)")
        cluster.sql("CREATE MATERIALIZED VIEW ratios AS SELECT k, 12 / (count(*) - 2) AS ratio FROM votes GROUP BY k")
        cluster.sql("CREATE MATERIALIZED VIEW number AS SELECT count(*) AS n FROM ratios")
        patiently(lambda: cluster.sql("INSERT INTO votes VALUES (1), (1), (2)"))
        # Workers hear of a change from the coordinator, and the gateway from the log.
        cluster.kill("coordinator-0", signal.SIGSTOP)
        try:
            cluster.sql("ALTER MATERIALIZED VIEW ratios SET (on_error = 'skip')")
            reading = pool.submit(patiently, lambda: cluster.sql("SELECT * FROM number"))
            wait([reading], timeout=0.5)
        finally:
            cluster.kill("coordinator-0", signal.SIGCONT)
        assert reading.result() == [(1,)]


def test_subscribers_hear_of_a_resync_that_fits_between_two_versions(tmp_path):
    with Cluster(tmp_path, "--cut-interval-ms", 1000, workers=2) as cluster:
        cluster.sql("CREATE STREAM t (k INT)")
        joined = "t" + "".join(f" JOIN t t{n} USING (k)" for n in range(5))
        cluster.sql(f"CREATE MATERIALIZED VIEW sizes AS SELECT k, 2 * count(*) AS twice FROM {joined} GROUP BY k")
        cluster.sql("CREATE MATERIALIZED VIEW highest AS SELECT max(k) AS k FROM sizes")
        cluster.sql("CREATE MATERIALIZED VIEW below AS SELECT k FROM highest")
        # The count of group 9 overflows. That fails no view below, but 'skip' leaves the group out.
        patiently(lambda: cluster.sql("INSERT INTO t VALUES (2)" + ", (9)" * 2800))
        assert patiently(lambda: cluster.sql("SELECT * FROM below")) == [(9,)]
        subscribers = [Subscriber(cluster.connect(), f"SELECT * FROM {view}") for view in ("highest", "below")]
        for on_error, k in [("skip", 2), ("fail", 9)] * 3:
            cluster.sql(f"ALTER MATERIALIZED VIEW sizes SET (on_error = '{on_error}')")
            [(version,)] = cluster.sql("SELECT current_version()")
            assert [subscriber.rows_from(version + 1) for subscriber in subscribers] == [[(k,)]] * 2
        for subscriber in subscribers:
            subscriber.close()
