"""What a build holds for a while gets no view suspended. See journal/bug-passing-memory.md."""

import pyarrow as pa

from support.harness import ARROW, Cluster, arrow, eventually
from support.suspension import state

KEYS = 1_500_000


def fill_to_most_of_a_limit(cluster, query):
    """Leaves the view `v` at 70% of its memory_limit."""
    cluster.sql(
        f"""CREATE STREAM s (k BIGINT); CREATE MATERIALIZED VIEW above AS SELECT k, count(*) AS n FROM s GROUP BY k;
        CREATE MATERIALIZED VIEW v AS {query}"""
    )
    for first in range(0, KEYS, 100_000):
        cluster.produce("s", "p", first, arrow(pa.table({"k": range(first, first + 100_000)})), ARROW)
        cluster.await_rows("SELECT count(*) FROM v", [(first + 100_000,)])
    ((version,),) = cluster.sql("SELECT current_version()")
    # The size is that of the workers' last reports.
    cluster.await_rows(f"SELECT version >= {version} FROM skewproof.views WHERE view = 'v'", [(True,)])
    ((size,),) = cluster.sql("SELECT state_bytes FROM skewproof.views WHERE view = 'v'")
    cluster.sql(f"ALTER MATERIALIZED VIEW v SET (memory_limit = '{size * 10 // 7 >> 10} kB')")


def check_still_live(cluster):
    eventually(lambda: state(cluster, "v") in ("live", "suspended"))
    cluster.sql("INSERT INTO s VALUES (-1)")
    assert state(cluster, "v") != "suspended"
    cluster.await_rows("SELECT count(*) FROM v", [(KEYS + 1,)])


def test_a_view_that_moves_to_other_workers_is_not_counted_twice(tmp_path):
    with Cluster(tmp_path, "--no-restart", workers=4) as cluster:
        cluster.kill("worker-2")
        cluster.kill("worker-3")
        fill_to_most_of_a_limit(cluster, "SELECT k, max(k) FROM s GROUP BY k")
        cluster.revive("worker-2")
        cluster.revive("worker-3")
        nodes = "SELECT count(*) FROM skewproof.nodes WHERE role = 'worker' AND state = '%s'"
        cluster.await_rows(nodes % "up", [(4,)])
        cluster.sql("SELECT skewproof.drain('worker-0'); SELECT skewproof.drain('worker-1')")
        cluster.await_rows(nodes % "drained", [(2,)])
        check_still_live(cluster)


def test_nor_is_one_that_resyncs(tmp_path):
    with Cluster(tmp_path, workers=2) as cluster:
        fill_to_most_of_a_limit(cluster, "SELECT k, n FROM above")
        cluster.sql("ALTER MATERIALIZED VIEW above SET (on_error = 'skip')")
        check_still_live(cluster)
