"""Answers that are still not what they should be. Each test is expected to fail."""

import pytest

RECORDS = "VALUES (1, 6, 3), (2, 6, 0)"


@pytest.mark.xfail(reason="over one table or view, a listed value that fails still fails every read", strict=False)
def test_a_value_that_fails_spoils_no_other_row_of_a_view_of_a_view(cluster):
    cluster.sql(f"CREATE STREAM pairs (k INT, a INT, b INT); INSERT INTO pairs {RECORDS}")
    cluster.sql("CREATE MATERIALIZED VIEW listed AS SELECT * FROM pairs")
    cluster.sql("CREATE MATERIALIZED VIEW below AS SELECT k, a / b FROM listed")
    assert cluster.sql("SELECT * FROM below WHERE k = 1") == [(1, 2)]
