"""A read that follows a change of `on_error` sees it, however late the workers hear of it."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait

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
