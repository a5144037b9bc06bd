"""One node's clocks are wrong, while the machine's stay right. Nothing may be lost by that."""

import http.client
import signal
import threading
import time
from datetime import datetime, timezone
from urllib.parse import urlsplit

from support.clocks import (
    DAY,
    clocks,  # noqa: F401
)
from support.harness import NDJSON, PATIENCE, Cluster, eventually, ndjson


def version_time(cluster):
    cluster.await_rows("SELECT current_version() > 0", [(True,)])
    return float(cluster.sql("SELECT extract(epoch FROM current_version_time())")[0][0])


def test_versions_keep_true_time_whatever_the_leaders_clock_says(tmp_path, clocks):
    with Cluster(tmp_path, "--no-restart", "--checkpoint-interval-ms", 200, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (at TIMESTAMPTZ) WITH (retention = '2 hours')")
        cluster.sql("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM s WHERE at >= now() - INTERVAL '1 hour'")
        sent = 0

        def check_for_a_second():
            nonlocal sent
            cluster.produce("s", "p", sent, ndjson([{"at": datetime.now(timezone.utc).isoformat()}]))
            sent, until = sent + 1, time.time() + 1
            eventually(lambda: version_time(cluster) > until)
            assert version_time(cluster) < time.time() + 60
            cluster.await_rows("SELECT * FROM recent", [(sent,)])

        check_for_a_second()
        for at_start, later in [(DAY, -DAY), (-DAY, DAY)]:
            clocks.shift(time_of_day=at_start)
            for coordinator in cluster.nodes("coordinator"):
                clocks.restart(cluster, coordinator["id"])
            check_for_a_second()
            clocks.shift(time_of_day=later)
            check_for_a_second()
        cluster.sql("CREATE MATERIALIZED VIEW everything AS SELECT count(*) FROM s")
        assert cluster.sql("SELECT * FROM everything") == [(sent,)]


def test_a_standby_whose_clock_is_ahead_takes_over_at_the_true_time(tmp_path, clocks):
    with Cluster(tmp_path, "--no-restart", "--coordinators", 2, workers=2) as cluster:
        clocks.shift(time_of_day=DAY)
        clocks.restart(cluster, "coordinator-1")
        version_time(cluster)
        cluster.kill("coordinator-0")
        until = time.time() + 1
        eventually(lambda: version_time(cluster) > until)
        assert version_time(cluster) < time.time() + 60


def test_a_coordinator_that_starts_just_after_every_clock_has_jumped_does_not_follow(tmp_path, clocks):
    cluster, is_over = Cluster(tmp_path, "--no-restart", workers=2), threading.Event()

    def keep_jumping():
        """However slow the machine is, no jump lasts long enough to be believed."""
        days = 1
        while not is_over.wait(0.5):
            days += 1
            clocks.shift(time_of_day=days * DAY)

    try:
        clocks.lend(cluster.start)
        version_time(cluster)
        cluster.kill("coordinator-0")
        [(last,)] = cluster.sql("SELECT current_version()")
        clocks.shift(time_of_day=DAY)
        threading.Thread(target=keep_jumping).start()
        clocks.lend(lambda: cluster.revive("coordinator-0"))
        cluster.await_rows(f"SELECT current_version() > {last + 5}", [(True,)])
        assert version_time(cluster) < time.time() + 60
    finally:
        is_over.set()
        cluster.stop()


def test_versions_catch_up_after_an_outage_of_a_day(tmp_path, clocks):
    with Cluster(tmp_path, workers=2) as cluster:
        version_time(cluster)
        cluster.stop()
        clocks.shift(time_of_day=DAY)
        clocks.lend(cluster.start)
        returned = time.time() + DAY
        eventually(lambda: version_time(cluster) > returned)


def test_a_gateway_that_was_suspended_acknowledges_nothing_into_a_dropped_stream(tmp_path, clocks):
    define = "CREATE STREAM s (n INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s"
    with Cluster(tmp_path, "--gateways", 2, "--no-restart", workers=2) as cluster:
        clocks.restart(cluster, "gateway-1")
        cluster.sql(define)
        record, missed = ndjson([{"n": 1}]), 0
        for _ in range(5):
            cluster.produce("s", "before", 0, record, gateway=1)
            connection = http.client.HTTPConnection(urlsplit(cluster.http_urls[1]).netloc, timeout=PATIENCE)
            connection.request("GET", "/healthz")
            connection.getresponse().read()
            cluster.kill("gateway-1", signal.SIGSTOP)
            try:
                cluster.sql("SELECT current_version()")
                suspended = time.monotonic()
                cluster.sql("DROP STREAM s CASCADE;" + define)
                connection.request("POST", "/v1/streams/s/records?producer=after&sequence=0", record, {"Content-Type": NDJSON})
                missed += time.monotonic() - suspended
                clocks.shift(steady=-missed)
            finally:
                cluster.kill("gateway-1", signal.SIGCONT)
            if connection.getresponse().status != 200:
                cluster.produce("s", "after", 0, record, gateway=1)
            connection.close()
            # This follows the first in its partition, so once it is visible, both are.
            cluster.produce("s", "after", 1, record)
            cluster.await_rows("SELECT count(*) FROM skewproof.producers WHERE producer = 'after' AND (next_sequence = 2 OR beyond <> '')", [(1,)])
            assert cluster.sql("SELECT * FROM v") == [(2,)]


def test_recent_records_survive_a_start_with_every_clock_ahead(tmp_path, clocks):
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (at TIMESTAMPTZ)")
        cluster.sql("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM s WHERE at >= now() - INTERVAL '1 hour'")
        cluster.produce("s", "p", 0, ndjson([{"at": datetime.now(timezone.utc).isoformat()}]))
        cluster.await_rows("SELECT * FROM recent", [(1,)])
        cluster.stop()
        clocks.shift(time_of_day=DAY)
        clocks.lend(cluster.start)
        [(first,)] = cluster.sql("SELECT current_version()")
        cluster.await_rows(f"SELECT current_version() > {first + 5}", [(True,)])
        clocks.shift()
        assert cluster.sql("SELECT * FROM recent") == [(1,)]
