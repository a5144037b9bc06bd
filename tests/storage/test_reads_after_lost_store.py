"""A read of a stream fails, rather than leave out the records that a lost store had archived."""

import psycopg
import pytest

from support.harness import Cluster, patiently
from support.suspension import cluster, lose_the_store, trim_the_log  # noqa: F401


@pytest.mark.parametrize("options", ["", "WITH (retention = '1 day')"], ids=["for ever", "a day"])
def test_a_read_that_may_need_lost_records_fails_and_one_of_later_records_does_not(cluster: Cluster, options: str) -> None:
    def assert_refused() -> None:
        for rest in "", "WHERE k > 50":
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="checkpoint store has lost"):
                cluster.sql(f"SELECT count(*) FROM orders {rest}")

    cluster.sql(f"CREATE STREAM orders (k INT) {options}")
    patiently(lambda: cluster.sql("INSERT INTO orders SELECT generate_series(1, 100)"))
    trim_the_log(cluster)
    assert cluster.sql("SELECT count(*) FROM orders") == [(100,)]
    lose_the_store(cluster)
    trim_the_log(cluster)
    assert_refused()
    patiently(lambda: cluster.sql("INSERT INTO orders SELECT generate_series(101, 200)"))
    trim_the_log(cluster)
    assert_refused()
    assert cluster.sql("SELECT count(*) FROM orders WHERE k >= 101") == [(100,)]
    # Records that would have expired anyway are not missed.
    cluster.sql("ALTER STREAM orders SET (retention = '1 second')")
    trim_the_log(cluster)
    cluster.await_rows("SELECT count(*) FROM orders WHERE k <= 100", [(0,)])
