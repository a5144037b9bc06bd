"""Views that keep the first rows of each group, or use windows or statistics, give PostgreSQL's answers.

SKEWPROOF_SEEDS=0-50 runs that many batches of random views.
"""

import os
import random
import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.differential.compare import Answer, run, run_when_live
from support.drawn import rankings
from support.harness import Cluster, patiently
from support.postgres import Postgres

SEEDS = range(*map(int, os.environ.get("SKEWPROOF_SEEDS", "0-1").split("-")))
VIEWS_IN_A_BATCH = 10


@pytest.fixture(scope="module")
def postgres():
    with Postgres() as server, server.connect() as connection:
        connection.execute(rankings.COARSE)
        yield connection


@pytest.fixture(scope="module")
def shuffling_cluster(tmp_path_factory):
    """Smaller than the usual one, since each view here has several inner views."""
    flags = ["--routers", 2, "--no-restart", "--shuffle-plans-ms", 300]
    with Cluster(tmp_path_factory.mktemp("shuffling"), *flags, workers=4) as running:
        yield running


def answer(connection, query):
    outcome = run_when_live(connection, query)
    assert isinstance(outcome, Answer), query
    return outcome._replace(rows=sorted(outcome.rows, key=repr))


@pytest.mark.parametrize("seed", SEEDS)
def test_random_views_agree_with_postgresql_through_changes_of_plan(shuffling_cluster, postgres, seed):
    rng, views = random.Random(seed), {}

    def read(name):
        with shuffling_cluster.connect() as connection:
            return answer(connection, f"SELECT * FROM {name}")

    with shuffling_cluster.connect() as ours, ThreadPoolExecutor(VIEWS_IN_A_BATCH) as pool:

        def execute(statement, twin=None):
            patiently(lambda: ours.execute(statement))
            postgres.execute(twin or statement)

        execute("DROP STREAM IF EXISTS arrivals CASCADE", "DROP TABLE IF EXISTS arrivals")
        execute("DROP TABLE IF EXISTS stock CASCADE")
        execute(f"CREATE STREAM arrivals ({rankings.COLUMNS})", f"CREATE TABLE arrivals ({rankings.COLUMNS})")
        execute(f"CREATE TABLE stock ({rankings.COLUMNS})")
        for step in range(5):
            for _ in range(VIEWS_IN_A_BATCH // 2 if step in (0, 2) else 0):
                name = f"ranking_{seed}_{len(views)}"
                before, views[name] = rng.getstate(), rankings.view(rng)
                created = run(ours, f"CREATE MATERIALIZED VIEW {name} AS {views[name].ours}")
                # Over a sorted subquery, PostgreSQL breaks ties by that order, so the view must say otherwise.
                if not isinstance(created, Answer) and "no ORDER BY of its own" in created.message:
                    assert re.search(r"FROM \(SELECT .* ORDER BY .*\) s\b", views[name].ours), views[name].ours
                    assert seed != 0 or name == "ranking_0_9", "only one of the first batch relies on an inner order"
                    rng.setstate(before)
                    views[name] = rankings.view(rng, spells_out_ties=True)
                    created = run(ours, f"CREATE MATERIALIZED VIEW {name} AS {views[name].ours}")
                assert isinstance(created, Answer), views[name].ours
            for table in ("arrivals", "stock"):
                execute(f"INSERT INTO {table} VALUES {', '.join(f'({rankings.row(rng)})' for _ in range(25))}")
            execute(f"DELETE FROM stock WHERE {rng.choice(['n > 0', 'd > 100', 'k = 0', 'price < 2', 'g IS NULL', 'TRUE'])}")
            for view, rows in zip(views.values(), pool.map(read, views)):
                assert rows == answer(postgres, view.theirs), view.ours


def test_a_subscriber_sees_the_next_row_take_the_place_of_one_that_leaves(cluster):
    cluster.sql("CREATE TABLE scores (player TEXT PRIMARY KEY, points INT)")
    cluster.sql("CREATE MATERIALIZED VIEW podium AS SELECT player FROM scores ORDER BY points DESC LIMIT 2")
    patiently(lambda: cluster.sql("INSERT INTO scores VALUES ('a', 3), ('b', 2), ('d', 1), ('c', 1)"))
    with cluster.connect() as connection, connection.cursor() as cursor:
        with cursor.copy("COPY (SUBSCRIBE (SELECT * FROM podium)) TO STDOUT") as copy:

            def changes(count):
                return sorted(tuple(row[1:]) for _, row in zip(range(count), (it for it in iter(copy.read_row, None) if it[1] != "0")))

            assert changes(2) == [("1", "a"), ("1", "b")]
            patiently(lambda: cluster.sql("DELETE FROM scores WHERE player = 'a'"))
            assert changes(2) == [("-1", "a"), ("1", "c")]
            connection.cancel()
            with pytest.raises(psycopg.errors.QueryCanceled):
                changes(1)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="ranks rows for another view"):
        cluster.sql('SELECT * FROM "podium#1"')


def test_reads_and_views_compute_the_same_statistics(cluster, postgres):
    rng = random.Random(1)
    rows = ", ".join(f"({at % 3}, {at}, {1e9 + rng.lognormvariate(0, 3)}, {rng.lognormvariate(0, 8) * rng.choice([1, 1, -1])})" for at in range(900))
    for connection in (cluster.connect(), postgres):
        connection.execute("CREATE TABLE samples (k INT, id INT, near DOUBLE PRECISION, wide DOUBLE PRECISION)")
        connection.execute(f"INSERT INTO samples VALUES {rows}")
    fractions = [0, 0.2, 0.5, 0.99, 1]
    percentiles = ", ".join(f"approx_percentile(wide, {it}) AS p{at}" for at, it in enumerate(fractions))
    query = f"SELECT k, stddev(near), arg_max(id, wide), {percentiles} FROM samples GROUP BY k"
    cluster.sql(f"CREATE MATERIALIZED VIEW statistics AS {query}")
    answer = cluster.sql("SELECT * FROM statistics ORDER BY k")
    assert answer == cluster.sql(f"{query} ORDER BY k")
    assert cluster.sql("SELECT k FROM statistics ORDER BY p3 DESC LIMIT 1") == [max(answer, key=lambda row: row[6])[:1]]

    exact = f"stddev(near), (array_agg(id ORDER BY wide DESC))[1], percentile_disc(ARRAY{fractions}) WITHIN GROUP (ORDER BY wide)"
    for ours, theirs in zip(answer, postgres.execute(f"SELECT k, {exact} FROM samples GROUP BY k ORDER BY k").fetchall()):
        assert ours[:3] == pytest.approx(theirs[:3], rel=1e-6)
        assert list(ours[3:]) == pytest.approx(theirs[3], rel=0.01, abs=0)
