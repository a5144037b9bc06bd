"""A view that has long been a little behind is not suspended for an outage that comes next."""

import itertools
import re
import signal
import time

import pytest

from support.harness import Cluster, ndjson, patiently

LIMIT_SECONDS, BATCH = 12, 120
SCHEMA = [
    "CREATE STREAM s (k INT, batch INT, at INT)",
    "CREATE TABLE t (k INT PRIMARY KEY)",
    "INSERT INTO t VALUES (1)",
    "CREATE MATERIALIZED VIEW quick AS SELECT count(*) FROM s",
    """CREATE MATERIALIZED VIEW slow AS SELECT a.batch, count(*) FROM s a JOIN t USING (k)
        JOIN s b ON b.batch = a.batch AND b.at > a.at JOIN s c ON c.batch = a.batch AND c.at > b.at GROUP BY 1""",
]


def slow_view(cluster):
    """Its lag in seconds, and whether it is suspended. The metrics can be read without a router."""
    metrics = cluster.request("GET", "/metrics")[1].decode()
    figures = dict(re.findall(r'(?m)^skewproof_view_(\w+){view="slow"} (\S+)', metrics))
    return float(figures.get("lag_seconds", 0)), figures["suspended"] == "1"


def keep_behind(cluster, seconds):
    """Keeps as many batches waiting for the view as it has applied in the last two and a half seconds, and one more."""
    batches, waiting, applied_at, end = itertools.count(), [], [], time.monotonic() + seconds
    with cluster.connect() as connection:
        # The lag swings, so this goes on a little if it is high.
        while (now := time.monotonic()) < end or (now < end + 10 and slow_view(cluster)[0] > 3.5):
            [(applied,)] = connection.execute("SELECT coalesce(version, 0) FROM skewproof.views WHERE view = 'slow'")
            applied_at += [now for version in waiting if version <= applied]
            waiting = [version for version in waiting if version > applied]
            if len(waiting) <= sum(at > now - 2.5 for at in applied_at):
                batch = next(batches)
                cluster.produce("s", "p", batch * BATCH, ndjson({"k": 1, "batch": batch, "at": at} for at in range(BATCH)))
                waiting.append(connection.execute("SELECT current_version()").fetchone()[0])
            time.sleep(0.01)


def test_lag_that_a_view_has_made_up_for_does_not_count_in_a_later_outage(tmp_path):
    with Cluster(tmp_path, "--no-restart", "--suspend-after-ms", LIMIT_SECONDS * 1000, workers=1) as cluster:
        for statement in SCHEMA:
            patiently(lambda: cluster.sql(statement))
        keep_behind(cluster, LIMIT_SECONDS + 6)
        # While a worker is paused, the router sends a version's records but cannot yet send its changes.
        cluster.kill("worker-0", signal.SIGSTOP)
        time.sleep(0.4)
        cluster.kill("router-0")
        cluster.kill("worker-0", signal.SIGCONT)
        lag, is_suspended = slow_view(cluster)
        if is_suspended or lag > LIMIT_SECONDS / 3:
            pytest.skip("the machine is too busy to keep the view only a little behind")
        time.sleep(LIMIT_SECONDS + 3)  # This is the length of the fault.
        _, is_suspended = slow_view(cluster)
        assert not is_suspended
