"""A view never drops an order that decides which rows it keeps. See journal/bug-inner-order.md."""

import psycopg
import pytest

SORTED = "(SELECT * FROM loads ORDER BY job, cpu DESC) s"


@pytest.fixture(scope="module", autouse=True)
def loads(cluster):
    cluster.sql(
        """CREATE STREAM loads (job INT, cpu INT); INSERT INTO loads VALUES (1, 10), (1, 30), (2, 90), (2, 20);
        CREATE VIEW busiest AS SELECT job, max(cpu) AS peak FROM loads GROUP BY job ORDER BY peak DESC"""
    )


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM busiest LIMIT 1",
        "SELECT * FROM busiest LEFT JOIN loads USING (job) LIMIT 1",
        "SELECT * FROM busiest UNION ALL SELECT * FROM loads LIMIT 1",
        "WITH s AS (SELECT * FROM loads ORDER BY cpu DESC LIMIT 3) SELECT * FROM s LIMIT 1",
        f"SELECT * FROM (SELECT cpu FROM {SORTED} WHERE job = 1) t LIMIT 1",
        f"SELECT DISTINCT ON (job) * FROM {SORTED}",
        f"SELECT DISTINCT ON (job) * FROM {SORTED} ORDER BY job",
        f"SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY job) AS n FROM {SORTED}) r WHERE n = 1",
        "SELECT * FROM loads WHERE job = (SELECT job FROM busiest LIMIT 1)",
        "SELECT job FROM loads UNION ALL (SELECT job FROM busiest LIMIT 1)",
    ],
)
def test_an_order_that_only_a_subquery_has_is_refused(cluster, query):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="no ORDER BY of its own"):
        cluster.sql(f"CREATE MATERIALIZED VIEW refused AS {query}")


@pytest.mark.parametrize(
    "query, rows",
    [
        ("SELECT * FROM busiest ORDER BY peak DESC LIMIT 1", [(2, 90)]),
        ("SELECT * FROM busiest WHERE job = 1", [(1, 30)]),
        ("SELECT count(*) FROM busiest LIMIT 1", [(2,)]),
        (f"SELECT DISTINCT ON (job) * FROM {SORTED} WHERE job = 2 ORDER BY job, cpu DESC", [(2, 90)]),
    ],
)
def test_one_that_decides_nothing_is_accepted(cluster, query, rows):
    cluster.sql(f"CREATE MATERIALIZED VIEW accepted AS {query}")
    assert cluster.sql("SELECT * FROM accepted") == rows
    cluster.sql("DROP MATERIALIZED VIEW accepted")
