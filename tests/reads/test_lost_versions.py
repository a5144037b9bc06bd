"""A statement that keeps to one version moves on if that is taken away."""

from concurrent.futures import ThreadPoolExecutor

from support.harness import Cluster


def test_a_statement_that_names_its_version_outlives_a_change_of_on_error(cluster: Cluster) -> None:
    """See journal/bug-transaction-beside-definitions.md."""
    cluster.sql("CREATE STREAM t (k INT); CREATE MATERIALIZED VIEW source AS SELECT k, count(*) AS n FROM t GROUP BY k")
    cluster.sql("CREATE MATERIALIZED VIEW reader AS SELECT max(n) FROM source; INSERT INTO t VALUES (1)")
    with ThreadPoolExecutor(1) as pool:

        def change(to: str) -> None:
            cluster.sql(f"ALTER MATERIALIZED VIEW source SET (on_error = '{to}'); INSERT INTO t VALUES (1)")

        changing = pool.submit(lambda: list(map(change, ["skip", "fail"] * 10)))
        while not changing.done():
            cluster.sql("SELECT current_version(), * FROM reader")
        changing.result()
