"""A NaN is the greatest double, so a descending percentile counts it first."""

from support.harness import Cluster


def test_a_view_counts_a_nan_first(cluster: Cluster) -> None:
    calls = ", ".join(f"percentile_cont({n / 8}) WITHIN GROUP (ORDER BY ms DESC) AS p{n}" for n in (4, 5, 8))
    cluster.sql("CREATE TABLE waits (ms DOUBLE PRECISION)")
    cluster.sql(f"CREATE MATERIALIZED VIEW marks AS SELECT {calls} FROM waits")
    cluster.sql("INSERT INTO waits VALUES (10), (20), (30), (40), ('NaN')")
    assert cluster.sql("SELECT * FROM marks") == [(30, 25, 10)]
