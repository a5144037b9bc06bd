"""CREATE OR REPLACE changes a view at one version, and DROP asks before it loses something."""

from contextlib import closing

import psycopg
import pytest

from support.harness import Cluster, eventually

Unavailable = psycopg.errors.ObjectNotInPrerequisiteState
REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW"


def updates(copy):
    """Each version of a subscription, with the rows that it then has."""
    rows = set()
    for version, diff, *row in copy.rows():
        if diff == "0":
            yield int(version), set(rows)
        else:
            rows ^= {tuple(row)}


def test_readers_of_a_replaced_view_see_the_old_one_and_then_the_new_one(cluster):
    cluster.sql("CREATE STREAM sales (shop INT, amount INT)")
    cluster.sql(f"{REPLACE} takings AS SELECT shop, sum(amount) AS total, count(*) AS n FROM sales GROUP BY 1")
    cluster.sql("INSERT INTO sales VALUES (1, 10), (1, -3), (2, 5)")
    subscribe = "COPY (SUBSCRIBE (SELECT {} FROM takings)) TO STDOUT"
    old, new = {("1", "7"), ("2", "5")}, {("1", "10"), ("2", "5")}
    held, kept, broken = (cluster.connect(gateway) for gateway in (0, 1, 1))
    held.execute("BEGIN READ ONLY")
    held.execute("SELECT current_version()")
    with pytest.raises(psycopg.errors.UndefinedColumn, match='replaced, and has no column "n"'):
        with (
            kept.cursor().copy(subscribe.format("shop, total")) as of_totals,
            broken.cursor().copy(subscribe.format("n")) as of_counts,
        ):
            totals = updates(of_totals)
            assert next(totals)[1] == old
            next(updates(of_counts))

            cluster.sql(f"{REPLACE} takings AS SELECT sum(amount) AS total, shop FROM sales WHERE amount > 0 GROUP BY 2")
            assert cluster.sql("SELECT * FROM takings ORDER BY shop", gateway=1) == [(10, 1), (5, 2)]
            assert next(rows for _, rows in totals if rows != old) == new
            cluster.sql("INSERT INTO sales VALUES (3, 1)")
            assert next(rows for _, rows in totals if rows != new) == new | {("3", "1")}
            assert held.execute("SELECT * FROM takings ORDER BY shop").fetchall() == [(1, 7, 2), (2, 5, 1)]
            list(of_counts.rows())
    for connection in held, kept, broken:
        connection.close()
    cluster.await_rows("SELECT count(*) = count(DISTINCT worker) FROM skewproof.workers WHERE view = 'takings'", [(True,)])


def test_a_replaced_view_keeps_its_inner_views_for_as_long_as_it_is_read(cluster: Cluster) -> None:
    groups = f"{REPLACE} ranked AS SELECT k, count(*) AS n FROM hits GROUP BY k"
    cluster.sql(f"CREATE STREAM hits (k INT); {groups} ORDER BY n DESC, k LIMIT 1")
    cluster.sql("INSERT INTO hits VALUES (1), (1), (2)")
    with cluster.connect() as held, closing(cluster.connect()) as reader:
        held.execute("BEGIN READ ONLY")
        held.execute("SELECT current_version()")
        with pytest.raises(psycopg.errors.UndefinedTable), reader.cursor().copy("COPY (SUBSCRIBE ranked) TO STDOUT") as copy:
            versions = updates(copy)
            assert next(versions)[1] == {("1", "2")}
            cluster.sql(groups)
            cluster.sql("INSERT INTO hits VALUES (2)")
            next(rows for _, rows in versions if rows == {("1", "2"), ("2", "2")})
            assert cluster.sql("SELECT count(*) > 0 FROM skewproof.workers WHERE view = 'ranked#1'") == [(True,)]
            assert held.execute("SELECT * FROM ranked").fetchall() == [(1, 2)]
            cluster.sql("DROP MATERIALIZED VIEW ranked")
            list(versions)


def test_the_views_that_read_a_replaced_view_change_with_it(cluster):
    cluster.sql("CREATE STREAM visits (page INT)")
    cluster.sql("CREATE MATERIALIZED VIEW pages AS SELECT page, count(*) AS n FROM visits GROUP BY 1")
    cluster.sql("CREATE MATERIALIZED VIEW busiest AS SELECT max(n) FROM pages")
    cluster.sql("INSERT INTO visits VALUES (1), (1), (1), (2), (2)")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist, match="busiest"):
        cluster.sql(f"{REPLACE} pages AS SELECT page, count(*) AS renamed FROM visits GROUP BY 1")
    with cluster.connect() as held:
        held.execute("BEGIN READ ONLY")
        held.execute("SELECT current_version()")
        cluster.sql(f"{REPLACE} pages AS SELECT page, count(*) AS n FROM visits WHERE page > 1 GROUP BY 1")
        assert cluster.sql("SELECT * FROM busiest") == [(2,)]
        assert held.execute("SELECT * FROM busiest").fetchall() == [(3,)]
    cluster.sql("INSERT INTO visits VALUES (2), (2)")
    assert cluster.sql("SELECT * FROM busiest") == [(4,)]


def test_a_replacement_that_cannot_be_built_leaves_the_old_view(cluster):
    cluster.sql("CREATE STREAM readings (n INT)")
    cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM readings")
    cluster.sql("INSERT INTO readings VALUES (1)")
    with pytest.raises(psycopg.errors.UndefinedColumn):
        cluster.sql(f"{REPLACE} total AS SELECT sum(m) FROM readings")
    with pytest.raises(psycopg.errors.UndefinedTable):
        cluster.sql(f"{REPLACE} total AS SELECT count(*) FROM total")
    with pytest.raises(psycopg.errors.WrongObjectType):
        cluster.sql(f"{REPLACE} readings AS SELECT count(*) FROM readings")
    assert cluster.sql("SELECT * FROM total") == [(1,)]


def test_a_view_whose_input_is_trimmed_is_not_replaced_and_is_dropped_only_by_force(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 100, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (n BIGINT) WITH (retention = '100 ms')")
        cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM s")

        def is_trimmed():
            for _ in range(4):
                [(version,)] = cluster.sql("SELECT current_version()")
                cluster.sql("INSERT INTO s VALUES (1)")
                saved = f"SELECT version > {version} FROM skewproof.checkpoints WHERE view = 'total'"
                cluster.await_rows(saved, [(True,)])
            try:
                cluster.sql(f"{REPLACE} total AS SELECT count(*) FROM s WHERE n <> -{version}")
            except Unavailable as error:
                return "not replaced" in str(error) and "trimmed" in str(error)
            return False

        eventually(is_trimmed)
        with pytest.raises(Unavailable, match="could not be built again.*FORCE"):
            cluster.sql("DROP MATERIALIZED VIEW total")
        assert cluster.sql("SELECT * FROM total")[0][0] >= 4
        cluster.sql("DROP MATERIALIZED VIEW total FORCE")
