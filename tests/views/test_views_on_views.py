"""Views that read views and tables give PostgreSQL's answers, through changes of plan and failures."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.beside_postgres import VIEWS, Both
from support.harness import Cluster, eventually
from support.postgres import Postgres


def test_chains_agree_with_postgresql_through_plans_losses_and_a_restart(tmp_path):
    flags = ["--routers", 2, "--no-restart", "--shuffle-plans-ms", 300]
    with Cluster(tmp_path, *flags, workers=5) as cluster, Postgres() as postgres:
        both, names = Both(cluster, postgres), list(VIEWS)

        def change_and_compare(times):
            for _ in range(times):
                both.change()
                both.compare()

        both.create(names[:7])
        both.compare()
        change_and_compare(3)
        both.create(names[7:])
        change_and_compare(4)
        for victim in ["worker-1", "router-0"]:
            both.change()
            cluster.kill(victim)
            both.compare()
            change_and_compare(2)
        # Shuffling soon pushes a resync out of `skewproof.migrations`.
        assert "resyncing" in (tmp_path / "output" / "coordinator-0.log").read_text()
        cluster.crash()
        cluster.start()
        both.compare()
        change_and_compare(2)


def test_a_transaction_never_sees_a_view_and_its_source_disagree(shuffling_cluster):
    cluster = shuffling_cluster
    cluster.sql("CREATE STREAM clicks (page INT, visitor INT)")
    cluster.sql("CREATE MATERIALIZED VIEW pages AS SELECT page, count(*) AS n FROM clicks GROUP BY page")
    cluster.sql("CREATE MATERIALIZED VIEW site AS SELECT count(*) AS pages, sum(n) AS n, max(n) AS most FROM pages")

    def click():
        for step in range(40):
            cluster.sql(f"INSERT INTO clicks VALUES ({step % 7}, 1), ({step}, 2)", gateway=1)

    with ThreadPoolExecutor(1) as pool, cluster.connect() as connection:
        clicking, is_last = pool.submit(click), False
        while not is_last:
            is_last = clicking.done()
            connection.execute("BEGIN READ ONLY")
            below = connection.execute("SELECT * FROM site").fetchall()
            assert below == connection.execute("SELECT count(*), sum(n), max(n) FROM pages").fetchall()
            connection.execute("COMMIT")
        clicking.result()
    assert below == [(40, 80, 7)]


def test_an_error_reaches_the_views_below_for_as_long_as_its_group_has_it(cluster):
    cluster.sql("CREATE STREAM votes (k INT)")
    cluster.sql("CREATE MATERIALIZED VIEW ratios AS SELECT k, 12 / (count(*) - 2) AS ratio FROM votes GROUP BY k")
    cluster.sql("CREATE MATERIALIZED VIEW keys AS SELECT k FROM ratios")
    cluster.sql("CREATE MATERIALIZED VIEW number AS SELECT count(*) AS n FROM keys")

    def assert_fails(query):
        with pytest.raises(psycopg.errors.DivisionByZero, match=r"group \(k = 1\) in view ratios"):
            cluster.sql(query)

    cluster.sql("INSERT INTO votes VALUES (1), (1), (2), (3), (4), (5)")
    for query in ["SELECT * FROM number", *(f"SELECT * FROM keys WHERE k = {k}" for k in range(2, 6))]:
        assert_fails(query)
    assert cluster.sql("SELECT count FROM skewproof.errors WHERE view = 'keys'") == [(1,)]

    for view in ["keys", "ratios"]:
        cluster.sql(f"ALTER MATERIALIZED VIEW {view} SET (on_error = 'skip')")
        assert cluster.sql("SELECT * FROM number") == [(4,)]
        cluster.sql(f"ALTER MATERIALIZED VIEW {view} SET (on_error = 'fail')")
        assert_fails("SELECT * FROM number")

    cluster.sql("INSERT INTO votes VALUES (1)")
    assert cluster.sql("SELECT * FROM number") == [(5,)]


def test_a_column_that_is_not_read_costs_the_view_below_nothing(cluster):
    cluster.sql("CREATE STREAM loads (k INT, cpu INT)")
    cluster.sql("CREATE MATERIALIZED VIEW tops AS SELECT k, max(cpu) AS top, count(*) AS n FROM loads GROUP BY k")
    cluster.sql("CREATE MATERIALIZED VIEW highest AS SELECT k % 2 AS half, max(top) AS top FROM tops GROUP BY 1")
    cluster.sql("CREATE MATERIALIZED VIEW most AS SELECT k % 2 AS half, max(n) AS n FROM tops GROUP BY 1")

    def received(view):
        return cluster.sql(f"SELECT sum(records_received) FROM skewproof.workers WHERE view = '{view}'")[0][0]

    for cpu in range(20, 0, -1):
        cluster.sql(f"INSERT INTO loads VALUES (0, {cpu}), (1, {cpu})")
    eventually(lambda: received("most") >= 40)
    assert received("highest") <= 4

    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        cluster.sql("DROP MATERIALIZED VIEW tops")
    cluster.sql("DROP MATERIALIZED VIEW tops CASCADE")
    assert not cluster.sql("SELECT 1 FROM skewproof.views WHERE view IN ('highest', 'most')")
