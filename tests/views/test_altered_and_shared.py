"""Views stay shared when their table gains or loses a column. See journal/everything-together.md."""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import NoneType

import pytest
from psycopg import errors

from support.checkpoints import QUICK
from support.drawn.subscriber import Subscriber
from support.harness import Cluster, eventually, patiently
from support.receivers import Webhook, webhook  # noqa: F401
from support.suspension import trim_the_log

SHARED = "SELECT count(shared_view), count(DISTINCT shared_view) FROM skewproof.views"
SCHEMA = """CREATE STREAM chatter (k INT) WITH (retention = '1 second'); CREATE STREAM s (job INT, x INT);
    CREATE TABLE jobs (job INT PRIMARY KEY, spare INT, team INT, size INT)"""


def create(cluster: Cluster, team: int, value: str = "max(x)") -> None:
    query = f"SELECT job, {value} FROM s JOIN jobs USING (job) WHERE team = {team} GROUP BY job"
    cluster.sql(f"CREATE MATERIALIZED VIEW t{team} AS {query}")


def fill(cluster: Cluster) -> None:
    """Each job has the team of its number, and a reading of ten times that."""
    patiently(lambda: cluster.sql("INSERT INTO jobs SELECT n, 9, n, 1 FROM generate_series(0, 5) n"))
    patiently(lambda: cluster.sql("INSERT INTO s SELECT n, 10 * n FROM generate_series(0, 5) n"))


def test_rows_subscribers_and_sinks_pass_to_the_new_shared_view(tmp_path: Path, webhook: Webhook) -> None:  # noqa: F811
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql(SCHEMA)
        for team in range(4):
            create(cluster, team)
        fill(cluster)
        cluster.await_rows(SHARED, [(4, 1)])
        subscriber = Subscriber(cluster.connect(), "SELECT * FROM t1")
        cluster.sql(f"CREATE SINK copy FROM t1 {webhook.options}")
        trim_the_log(cluster)

        rows = [(1, 10)]
        for job, change in (4, "ADD COLUMN note TEXT"), (5, "DROP COLUMN spare"):
            cluster.sql(f"ALTER TABLE jobs {change}")
            assert cluster.sql(SHARED) == [(4, 1)]
            patiently(lambda: cluster.sql(f"UPDATE jobs SET team = 1 WHERE job = {job}"))  # noqa: B023
            rows.append((job, 10 * job))
            eventually(lambda: subscriber.rows_from(0) == webhook.rows() == rows)
        assert not webhook.gaps()

        create(cluster, 7)
        assert cluster.sql(SHARED) == [(5, 1)]
        cluster.sql("ALTER MATERIALIZED VIEW t2 SET (memory_limit = '1 GB')")
        cluster.await_rows(SHARED, [(4, 1)])
        cluster.crash()
        cluster.start()
        for team, expected in (0, [(0, 0)]), (1, rows), (2, [(2, 20)]), (7, []):
            cluster.await_rows(f"SELECT * FROM t{team} ORDER BY job", expected)


def test_a_column_that_only_a_dropped_view_used_can_be_dropped(tmp_path: Path) -> None:
    with Cluster(tmp_path, *QUICK, workers=1) as cluster:
        cluster.sql(SCHEMA)
        create(cluster, 4, "max(size)")
        for team in range(3):
            create(cluster, team)
        fill(cluster)
        cluster.await_rows(SHARED, [(4, 1)])
        trim_the_log(cluster)
        cluster.sql("DROP MATERIALIZED VIEW t4 FORCE; ALTER TABLE jobs DROP COLUMN size")
        assert [cluster.sql(f"SELECT * FROM t{team}") for team in range(3)] == [[(0, 0)], [(1, 10)], [(2, 20)]]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_view_leaves_or_is_dropped_while_the_table_is_altered(tmp_path: Path, is_cancelled: bool) -> None:
    def is_being_altered() -> bool:
        try:
            cluster.sql("ALTER TABLE jobs DROP COLUMN IF EXISTS nothing")
        except errors.ObjectInUse:
            return True
        return False

    with Cluster(tmp_path, *QUICK, workers=1) as cluster, ThreadPoolExecutor() as pool:
        cluster.sql(SCHEMA)
        for team in range(4):
            create(cluster, team)
        fill(cluster)
        cluster.await_rows(SHARED, [(4, 1)])
        trim_the_log(cluster)

        cluster.kill("worker-0", signal.SIGSTOP)
        altering = pool.submit(cluster.sql, "ALTER TABLE jobs ADD COLUMN note TEXT")
        eventually(is_being_altered)
        leave = "ALTER MATERIALIZED VIEW t0 SET (memory_limit = '1 GB')"
        meanwhile = pool.submit(cluster.sql, "DROP MATERIALIZED VIEW t0 FORCE" if is_cancelled else leave)
        cluster.await_rows("SELECT count(*) FROM skewproof.views WHERE view = 't0' AND memory_limit IS NULL", [(0,)])
        cluster.kill("worker-0", signal.SIGCONT)
        meanwhile.result()

        assert isinstance(altering.exception(), errors.ObjectNotInPrerequisiteState if is_cancelled else NoneType)
        cluster.await_rows(SHARED, [(3, 1)])
        for team in range(is_cancelled, 4):
            cluster.await_rows(f"SELECT * FROM t{team}", [(team, 10 * team)])
