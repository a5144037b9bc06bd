"""A large shared view comes to keep only the rows that its views select, and no answer shows that."""

from pathlib import Path

import psycopg
import pytest

from support.checkpoints import QUICK
from support.drawn.subscriber import Subscriber
from support.harness import Cluster, eventually, patiently
from support.suspension import trim_the_log

QUERY = "SELECT k % 2, count(*), max(12 / k) FROM s WHERE team = {} GROUP BY 1"
NARROW = "SELECT count(*), count(DISTINCT shared_view) FROM skewproof.views WHERE shared_view LIKE '%narrow'"


def test_rows_and_errors_pass_from_a_wide_shared_view_to_a_narrow_one_and_to_a_view_that_leaves(tmp_path: Path) -> None:
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql("CREATE STREAM chatter (k INT) WITH (retention = '1 second'); CREATE STREAM s (team INT, k INT)")
        for team in range(8):
            cluster.sql(f"CREATE MATERIALIZED VIEW t{team} AS {QUERY.format(team)}")
        cluster.await_rows("SELECT count(shared_view) FROM skewproof.views", [(8,)])
        subscriber = Subscriber(cluster.connect(), "SELECT * FROM t1")
        patiently(lambda: cluster.sql("INSERT INTO s VALUES (1, 3), (1, 5), (2, 0), (3, 4), (20, 0), (21, 6)"))
        trim_the_log(cluster)
        patiently(lambda: cluster.sql("INSERT INTO s SELECT n, 1 FROM generate_series(100, 1100000) n"))
        cluster.await_rows(NARROW, [(8, 1)])
        eventually(lambda: cluster.sql("SELECT max(state_bytes) FROM skewproof.views")[0][0] < 1 << 20)

        patiently(lambda: cluster.sql("INSERT INTO s VALUES (1, 1)"))
        eventually(lambda: subscriber.rows_from(0) == [(1, 3, 12)])
        for name, team in ("listed", 3), ("unlisted", 21):
            cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {QUERY.format(team)}")
        assert cluster.sql(NARROW) == [(9, 1)]

        def check() -> None:
            for view, row in ("t1", (1, 3, 12)), ("listed", (0, 1, 3)), ("unlisted", (0, 1, 2)):
                cluster.await_rows(f"SELECT * FROM {view}", [row])
            with pytest.raises(psycopg.errors.DivisionByZero):
                patiently(lambda: cluster.sql("SELECT * FROM t2"))

        check()
        for view in "t1", "t2":
            cluster.sql(f"ALTER MATERIALIZED VIEW {view} SET (memory_limit = '1 GB')")
        cluster.await_rows(NARROW, [(7, 1)])
        cluster.kill("worker-0")
        check()
