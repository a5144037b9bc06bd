"""Views with `replicas = 2`, whose cells have second copies on other workers."""

import re
import signal
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest

from support.drawn.subscriber import Subscriber
from support.harness import ARROW, Cluster, arrow, eventually

KEYS = 20_000
VIEW = "SELECT k, count(*) AS n FROM events GROUP BY k"
TOTAL = "SELECT count(*), sum(n)::bigint FROM counts"
MIGRATIONS = "SELECT 1 FROM skewproof.migrations WHERE finished_at IS NOT NULL AND reason LIKE %s"


def send(cluster, turn):
    """Sends every key once more."""
    table = pa.table({"k": pa.array(range(KEYS), pa.int64())})
    cluster.produce("events", "feed", turn * KEYS, arrow(table), ARROW)


def copies(cluster):
    """How many cells of the view the workers hold, once none is being built."""
    is_building = cluster.sql("SELECT 1 FROM skewproof.migrations WHERE finished_at IS NULL")
    return None if is_building else sum(cells for (cells,) in cluster.sql("SELECT cells FROM skewproof.workers"))


def workers_given_up(cluster):
    """Those that have been evicted, or have had their copies dropped."""
    said = "".join(Path(node["output"]).read_text() for node in cluster.nodes("coordinator"))
    return set(re.findall(r"(?:evicted|dropped the copies on) (worker-\d+)", said))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_a_view_goes_on_from_its_second_copies_and_makes_them_again(tmp_path, fault):
    with Cluster(tmp_path, "--no-restart", "--partitioning", "hash", workers=4) as cluster:
        cluster.sql("CREATE STREAM events (k BIGINT)")
        cluster.sql(f"CREATE MATERIALIZED VIEW counts WITH (replicas = 2) AS {VIEW}")
        send(cluster, 0)
        cluster.await_rows(TOTAL, [(KEYS, KEYS)])
        dashboard = Subscriber(cluster.connect(), "SELECT k, n FROM counts ORDER BY n DESC, k LIMIT 2")
        eventually(lambda: copies(cluster) == 8)

        with cluster.connect() as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            assert connection.execute(TOTAL).fetchall() == [(KEYS, KEYS)]
            cluster.kill("worker-0", fault)
            send(cluster, 1)
            eventually(lambda: sorted(dashboard.rows_from(0)) == [(0, 2), (1, 2)])
            # With one copy, this transaction's version would have been lost with the worker.
            try:
                assert connection.execute(TOTAL).fetchall() == [(KEYS, KEYS)]
            except psycopg.errors.SerializationFailure:
                assert workers_given_up(cluster) - {"worker-0"}, "only a second fault may cost the version"

        if fault == signal.SIGSTOP:
            cluster.kill("worker-0")
        eventually(lambda: cluster.sql(MIGRATIONS, ["% cells%"]))
        cluster.revive("worker-0")
        eventually(lambda: copies(cluster) == 8)
        cluster.sql("ALTER MATERIALIZED VIEW counts SET (replicas = 1)")
        eventually(lambda: copies(cluster) == 4)
        cluster.await_rows(TOTAL, [(KEYS, 2 * KEYS)])
        dashboard.close()


def test_a_read_that_begins_while_both_copies_are_gone_ends_with_their_eviction(tmp_path: Path) -> None:
    """See journal/bug-gone-copy.md. It used to wait out the minute that a read may take, and then fail."""
    with Cluster(tmp_path, "--no-restart", workers=3) as cluster:
        cluster.sql(f"CREATE STREAM events (k BIGINT); CREATE MATERIALIZED VIEW counts WITH (replicas = 2) AS {VIEW}")
        send(cluster, 0)
        cluster.await_rows(TOTAL, [(KEYS, KEYS)])
        cluster.await_rows("SELECT sum(cells)::int FROM skewproof.workers WHERE view = 'counts'", [(6,)])
        with cluster.connect() as db:
            db.execute("SET statement_timeout = '55s'")
            for name in "worker-0", "worker-1":
                cluster.kill(name)
            assert db.execute("SELECT max(k) FROM counts").fetchall() == [(KEYS - 1,)]
