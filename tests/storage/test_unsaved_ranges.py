"""A view that is suspended before its first checkpoint keeps the records from the future that it was built from."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta

from support.checkpoints import QUICK, TRIMMED
from support.clocks import clocks  # noqa: F401
from support.harness import Cluster, eventually, ndjson
from support.suspension import resume, suspend, trim_the_log

UNSAVED = ["--checkpoint-interval-ms", 3_600_000, "--input-partitions", 2]
STREAMS = f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM s (at TIMESTAMPTZ) {TRIMMED}"


def test_a_long_range_that_is_suspended_before_its_first_checkpoint_survives_a_record_from_the_future(tmp_path):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql(STREAMS)
        cluster.produce("s", "p", 0, ndjson([{"at": "2001-01-01T00:00:00Z"}]))
        trim_the_log(cluster)
    with Cluster(tmp_path, *UNSAVED, workers=2) as cluster:
        cluster.sql("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM s WHERE at > now() - INTERVAL '1 hour'")
        soon = datetime.now(UTC) + timedelta(seconds=6)
        cluster.produce("s", "p", 1, ndjson([{"at": soon.isoformat()}]))
        suspend(cluster, "recent")
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        eventually(lambda: datetime.now(UTC) > soon + timedelta(seconds=2))
        cluster.produce("s", "p", 2, ndjson([{"at": soon.isoformat()}]))
        trim_the_log(cluster)
        resume(cluster, "recent")
        assert cluster.sql("SELECT * FROM recent") == [(2,)]


def test_it_keeps_one_that_had_been_trimmed_before_it_was_created(tmp_path, clocks):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql(STREAMS)
        at = datetime.now(UTC) + timedelta(hours=3)
        cluster.produce("s", "p", 0, ndjson([{"at": at.isoformat()}]))
        trim_the_log(cluster)

    def after(hours, *flags):
        clocks.shift(time_of_day=hours * 3600)
        later = Cluster(tmp_path, *flags, workers=2)
        clocks.lend(later.start)
        stack = ExitStack()
        stack.push(later)
        return later, stack

    cluster, running = after(2, *UNSAVED)
    with running:
        cluster.await_rows(f"SELECT current_version_time() > '{at - timedelta(minutes=70)}'", [(True,)])
        cluster.sql("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM s WHERE at > now() - INTERVAL '1 hour'")
        assert cluster.sql("SELECT * FROM recent") == [(1,)]
        suspend(cluster, "recent")
    cluster, running = after(3.5, *QUICK)
    with running:
        trim_the_log(cluster)
        trim_the_log(cluster)
        resume(cluster, "recent")
        assert cluster.sql("SELECT * FROM recent") == [(1,)]


def test_a_suspended_view_keeps_up_with_a_producer_whose_clock_is_fast(tmp_path):
    """Its times are numbers, so no copy is kept of the records from the future."""
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM s (ms BIGINT) {TRIMMED}")
        recent = "to_timestamp(ms / 1e3) > now() - INTERVAL '1 second'"
        cluster.sql(f"CREATE MATERIALIZED VIEW recent AS SELECT ms, count(*) FROM s WHERE {recent} GROUP BY ms")
        stop = threading.Event()

        def feed():
            for sequence in itertools.takewhile(lambda _: not stop.wait(0.05), itertools.count()):
                cluster.produce("s", "p", sequence, ndjson([{"ms": int(time.time() * 1000) + 4000}]))

        with ThreadPoolExecutor() as pool:
            feeding = pool.submit(feed)
            try:
                suspend(cluster, "recent")
                for _ in range(3):
                    trim_the_log(cluster)
                resume(cluster, "recent")
            finally:
                stop.set()
            feeding.result()
