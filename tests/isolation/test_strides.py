"""Ordinary views take several versions at once beside a critical view, and every answer stays exact."""

import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import duckdb

from support.harness import CSV, Cluster, eventually
from support.stalls import csv, starved

QUERIES = [
    "SELECT k, count(*), max(x) FROM s WHERE k IN ({n}, {n} + 3) GROUP BY k",
    "SELECT k, sum(x) FROM s WHERE x BETWEEN {n} AND {n} + 9 GROUP BY k",
    "SELECT tag, count(*) FROM s WHERE tag = 't{n}' OR tag = 't1' GROUP BY tag",
    "SELECT k, n FROM main WHERE n > {n}",
    "SELECT k, low FROM main WHERE low > 10 * {n} AND k IN (1, 2, 3, 5, 8, 13, 21, {n})",
    "SELECT k FROM t WHERE NOT EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND x > 900 + {n})",
]


class Fleet:
    """A stream, a table, a critical view and ordinary ones, with a copy in DuckDB."""

    def __init__(self, cluster: Cluster, views: int) -> None:
        self.cluster, self.random, self.copy = cluster, Random(3), duckdb.connect()
        main = "SELECT k, count(*) AS n, min(x) AS low FROM s GROUP BY k"
        cluster.sql("CREATE STREAM s (k INT, x INT, tag TEXT); CREATE TABLE t (k INT)")
        cluster.sql(f"CREATE MATERIALIZED VIEW main WITH (priority = 'critical') AS {main}")
        self.copy.execute(f"CREATE TABLE s (k INT, x INT, tag TEXT); CREATE TABLE t (k INT); CREATE VIEW main AS {main}")
        self.queries = [QUERIES[n % len(QUERIES)].format(n=n // len(QUERIES)) for n in range(views)]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(cluster.sql, [f"CREATE MATERIALIZED VIEW v{n} AS {it}" for n, it in enumerate(self.queries)]))

    def feed(self) -> None:
        draw = self.random.randrange
        rows = ", ".join(f"({draw(40)}, {draw(1000)}, 't{draw(30)}')" for _ in range(200))
        for sql in f"INSERT INTO t VALUES ({draw(40)})", f"INSERT INTO s VALUES {rows}":
            self.cluster.sql(sql)
            self.copy.execute(sql)

    def check(self) -> bool:
        with self.cluster.connect() as connection, connection.transaction():
            for n, query in enumerate(self.queries):
                rows = connection.execute(f"SELECT * FROM v{n}").fetchall()
                assert Counter(rows) == Counter(self.copy.execute(query).fetchall()), query
        return True


def test_a_read_after_a_write_sees_it_although_its_view_skips_versions(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--stride-ms", 400, workers=2) as cluster:
        fleet = Fleet(cluster, 12)
        for _ in range(4):
            fleet.feed()
            assert Counter(cluster.sql("SELECT * FROM v0")) == Counter(fleet.copy.execute(fleet.queries[0]).fetchall())
            fleet.check()


def test_very_many_views_are_exact_and_keep_their_cells_when_a_router_is_lost(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--routers", 2, workers=2) as cluster:
        fleet = Fleet(cluster, 130)
        fleet.feed()
        fleet.check()
        fleet.feed()
        cluster.kill("router-0", signal.SIGKILL)
        fleet.feed()
        eventually(lambda: cluster.sql("SELECT DISTINCT state FROM skewproof.views") == [("live",)])
        fleet.check()


def test_views_for_which_a_router_has_no_time_keep_their_cells_and_catch_up(tmp_path: Path) -> None:
    views, batch, batches = 200, 100_000, 6
    with Cluster(tmp_path, "--no-restart", workers=2) as cluster:
        cluster.sql("CREATE STREAM s (x INT)")
        cluster.sql("CREATE MATERIALIZED VIEW main WITH (priority = 'critical') AS SELECT count(*) FROM s")
        query = "SELECT count(*), min((x + {0}) % 1000003 - {0}) < 1 FROM s"
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(cluster.sql, [f"CREATE MATERIALIZED VIEW v{n} AS {query.format(n)}" for n in range(views)]))
        with starved(cluster, 0.1):
            for number in range(batches):
                cluster.produce("s", "p", number * batch, csv("x", range(10**6, 10**6 + batch)), CSV)
                cluster.await_rows("SELECT * FROM main", [((number + 1) * batch,)])
            eventually(lambda: cluster.sql("SELECT view FROM skewproof.views WHERE reason LIKE '%on a router'"))
        for n in range(views):
            cluster.await_rows(f"SELECT * FROM v{n}", [(batches * batch, True)])
        assert "could not keep up" not in Path(cluster.node("coordinator-0")["output"]).read_text()
