"""A reply that is not as PostgreSQL's. See journal/bug-suspended-create-stays.md."""

import psycopg
import pytest


@pytest.mark.xfail(reason="a CREATE that fails because of a suspension leaves its view", strict=False)
def test_a_create_that_fails_leaves_no_view(cluster):
    cluster.sql("CREATE STREAM s (k INT)")
    cluster.sql("CREATE MATERIALIZED VIEW tight WITH (memory_limit = '1 kB') AS SELECT k, count(*) FROM s GROUP BY k")
    cluster.sql("INSERT INTO s SELECT i FROM generate_series(1, 10000) i")
    cluster.await_rows("SELECT state FROM skewproof.views", [("suspended",)])
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        cluster.sql("CREATE MATERIALIZED VIEW reader AS SELECT count(*) FROM tight")
    assert cluster.sql("SELECT matviewname FROM pg_matviews") == [("tight",)]
