"""A view is not suspended for the old versions that it keeps for others. See journal/bug-blamed-for-old-versions.md."""

import signal
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest

from support.harness import ARROW, Cluster, arrow, eventually
from support.suspension import state

KEYS = 50_000


class Busy:
    """The view `busy` never gains a row, but every batch changes them all."""

    def __init__(self, cluster):
        self.cluster, self.batches = cluster, 0
        cluster.sql(
            """CREATE STREAM s (k BIGINT); CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM s;
            CREATE MATERIALIZED VIEW busy AS SELECT k, count(*) AS n FROM s GROUP BY k"""
        )

    def change(self, times):
        for _ in range(times):
            self.cluster.produce("s", "p", self.batches * KEYS, arrow(pa.table({"k": range(KEYS)})), ARROW)
            self.batches += 1
            assert state(self.cluster, "busy") != "suspended"
            self.cluster.await_rows("SELECT n FROM busy WHERE k = 0", [(self.batches,)])


@pytest.mark.parametrize("flags, limit", [([], "20 MB"), (["--frozen-limit-mib=0", "--memory-limit-mib", 20], "none")], ids=["its own limit", "the workers' limit"])
def test_a_silent_gateway_gets_no_view_suspended(tmp_path, flags, limit):
    with Cluster(tmp_path, "--gateways", 2, "--no-restart", *flags, workers=2) as cluster:
        busy = Busy(cluster)
        cluster.sql(f"ALTER MATERIALIZED VIEW busy SET (memory_limit = '{limit}')")
        busy.change(1)
        cluster.kill("gateway-1", signal.SIGKILL)
        busy.change(120)


def test_a_slow_reader_is_set_back_and_not_the_view_that_it_reads(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 40, workers=2) as cluster:
        busy = Busy(cluster)
        cluster.sql("CREATE TABLE weights (w INT PRIMARY KEY); INSERT INTO weights SELECT generate_series(1, 3000)")
        cluster.sql("CREATE MATERIALIZED VIEW slow AS SELECT max(k * w + n) FROM busy, weights")
        cluster.sql("ALTER MATERIALIZED VIEW busy SET (memory_limit = '20 MB')")
        reason = lambda: cluster.sql("SELECT reason FROM skewproof.views WHERE view = 'slow'")[0][0] or ""
        eventually(lambda: busy.change(1) or "bytes of input were waiting" in reason())
        busy.change(1)


@pytest.mark.parametrize("flags", [[], ["--stride-ms", 100]], ids=["by default", "in strides"])
def test_each_of_many_late_readers_is_set_back_though_none_holds_much(tmp_path, flags):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 60, *flags, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k BIGINT); CREATE STREAM z (k BIGINT); CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM s")
        cluster.sql("CREATE MATERIALIZED VIEW slow WITH (priority = 'critical') AS SELECT max(a.k * b.k + a.k) AS m FROM z a, z b")
        for at in range(12):
            cluster.sql(f"CREATE MATERIALIZED VIEW busy_{at} AS SELECT k, count(*) + {at} AS n FROM s GROUP BY k")
            cluster.sql(f"CREATE MATERIALIZED VIEW reader_{at} AS SELECT max(n + m) FROM busy_{at}, slow")
        cluster.produce("z", "p", 0, arrow(pa.table({"k": range(200_000)})), ARROW)
        reasons = "SELECT count(*) FROM skewproof.views WHERE view LIKE 'reader%' AND reason LIKE '%bytes of input were waiting%'"
        for batch in range(400):
            cluster.produce("s", "p", batch * 5000, arrow(pa.table({"k": range(5000)})), ARROW)
            cluster.await_rows("SELECT n FROM busy_0 WHERE k = 0", [(batch + 1,)])
            if cluster.sql(reasons) != [(0,)]:
                return
        pytest.fail("no reader was set back")


def test_an_export_whose_version_is_given_up_says_so(tmp_path: Path) -> None:
    """See journal/bug-read-restarted.md."""
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 8, workers=1) as cluster, cluster.connect() as db:
        cluster.sql("CREATE STREAM s (k BIGINT); CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n, repeat('a', 2000) || count(*) FROM s GROUP BY k")
        change = "INSERT INTO s SELECT generate_series(1, 120000)"
        cluster.sql(change)
        db.execute("SET keep_reads = off")
        rows = db.cursor().stream("SELECT * FROM v")
        next(rows)
        with cluster.connect() as witness:
            witness.execute("BEGIN READ ONLY; SELECT n FROM v WHERE k = 1")
            cluster.sql(change)
            # The export's version is no newer than this transaction's.
            with pytest.raises(psycopg.errors.SnapshotTooOld):
                eventually(lambda: not witness.execute("SELECT sum(n) FROM v").fetchall())
        with pytest.raises(psycopg.errors.SnapshotTooOld):
            sum(1 for _ in rows)
