"""A view has no order, so a window function that only sorts is accepted if it is valid."""

import pytest
from psycopg import errors

from support.harness import patiently


def test_a_view_ignores_a_window_in_its_order_by(cluster):
    patiently(lambda: cluster.sql("CREATE STREAM s (a INT)"))
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT a FROM s ORDER BY lag(a) OVER (ORDER BY -a) DESC NULLS LAST")
    cluster.sql("INSERT INTO s VALUES (2), (1), (1)")
    cluster.await_rows("SELECT a FROM v ORDER BY a", [(1,), (1,), (2,)])
    with pytest.raises(errors.UndefinedColumn):
        cluster.sql("CREATE MATERIALIZED VIEW refused AS SELECT a FROM s ORDER BY lag(b) OVER ()")
    for name, query, rows in [
        ("limited", "SELECT a FROM s ORDER BY lead(a) OVER (ORDER BY a) DESC LIMIT 1", [(2,)]),
        ("firsts", "SELECT DISTINCT ON (a) a FROM s ORDER BY a, lag(a) OVER ()", [(1,), (2,)]),
        ("total", "SELECT 1 FROM s ORDER BY lag(sum(a)) OVER ()", [(1,)]),
    ]:
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        cluster.await_rows(f"SELECT * FROM {name} ORDER BY 1", rows)
