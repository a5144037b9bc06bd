"""A definition costs its neighbours nothing: other replacements, plain views, subscribers, and the rows of its own view."""

from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest

from support.checkpoints import QUICK
from support.harness import Cluster
from support.suspension import trim_the_log


def test_replacements_with_a_common_reader_take_turns(cluster: Cluster) -> None:
    view = "CREATE OR REPLACE MATERIALIZED VIEW side{} AS SELECT max(k + {}) AS n FROM numbers"
    cluster.sql("CREATE STREAM numbers (k INT); INSERT INTO numbers SELECT generate_series(1, 100000)")
    cluster.sql("; ".join(view.format(side, 0) for side in range(4)))
    cluster.sql("CREATE MATERIALIZED VIEW sides AS SELECT a.n + b.n + c.n + d.n AS n FROM side0 a, side1 b, side2 c, side3 d")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda side: cluster.sql(view.format(side, 1), gateway=side % 2), range(4)))
    assert cluster.sql("SELECT n FROM sides") == [(4 * 100_001,)]


def test_a_sum_may_get_another_scale(cluster: Cluster) -> None:
    view = "CREATE OR REPLACE MATERIALIZED VIEW takings AS SELECT shop, {} AS money FROM sales GROUP BY shop"
    cluster.sql("CREATE TABLE sales (shop INT, price NUMERIC(8, 2)); INSERT INTO sales VALUES (1, 1.55)")
    cluster.sql(view.format("sum(price)"))
    cluster.sql("CREATE VIEW shown AS SELECT money FROM takings")
    subscribe = "COPY (SUBSCRIBE SELECT money FROM takings WHERE money > 1.5 ORDER BY money LIMIT 3) TO STDOUT"
    with cluster.connect() as connection, connection.cursor().copy(subscribe) as copy:
        added = (row[-1] for row in copy.rows() if row[1] == "1")
        assert next(added) == "1.55"
        for money, expected in ("sum(price * 1.1)", "1.705"), ("coalesce(sum(price * 1.11), 0)", "1.7205"):
            cluster.sql(view.format(money))
            assert next(added) == expected
            assert cluster.sql("SELECT * FROM shown") == [(Decimal(expected),)]
        connection.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            list(added)


def test_a_view_that_kept_its_plan_in_order_to_inherit_does_not_skip_too_little(tmp_path: Path) -> None:
    view = "CREATE OR REPLACE MATERIALIZED VIEW {} AS SELECT id, {} AS m, rank() OVER (ORDER BY id) AS n FROM s"
    with Cluster(tmp_path, *QUICK, workers=1) as cluster:
        cluster.sql("CREATE STREAM chatter (k INT) WITH (retention = '1 second')")
        cluster.sql("CREATE STREAM s (id INT, machine TEXT) WITH (retention = '1 second')")
        cluster.sql(view.format("heir", "machine"))
        cluster.sql(view.format("whole", "machine::int"))
        cluster.sql("INSERT INTO s VALUES (1, '1')")
        trim_the_log(cluster)
        cluster.sql(view.format("heir", "machine::int"))
        cluster.sql("ALTER MATERIALIZED VIEW whole SET (on_error = 'skip')")
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="cannot skip failing records"):
            cluster.sql("ALTER MATERIALIZED VIEW heir SET (on_error = 'skip')")


def test_a_copy_joins_its_shared_view_after_an_alter(tmp_path: Path) -> None:
    copy = "CREATE MATERIALIZED VIEW team{0} AS SELECT x, count(*) FROM {1} WHERE k = {0} GROUP BY x"
    with Cluster(tmp_path, *QUICK, workers=1) as cluster:
        cluster.sql("CREATE STREAM chatter (k INT) WITH (retention = '1 second')")
        cluster.sql("CREATE STREAM s (k INT, x INT) WITH (retention = '1 second')")
        for team in range(8):
            cluster.sql(copy.format(team, "s"))
        cluster.sql("INSERT INTO s VALUES (8, 8), (9, 9), (10, 10)")
        trim_the_log(cluster)
        for team, action in (8, "ADD COLUMN note TEXT"), (9, "SET (retention = '1 hour')"), (10, "RENAME TO r"):
            cluster.sql(f"ALTER STREAM s {action}")
            cluster.sql(copy.format(team, "r" if "RENAME" in action else "s"))
            assert cluster.sql(f"SELECT * FROM team{team}") == [(team, 1)]
