"""Answers that differ from PostgreSQL's without an error. See journal/review-of-caveats-and-tests.md."""

import pytest

from support.stalls import known_issue


@pytest.fixture(scope="module")
def tables(cluster):
    cluster.sql("CREATE TABLE t (k INT); INSERT INTO t VALUES (0)")
    cluster.sql("CREATE TABLE d (k DECIMAL(5, 2), f DOUBLE PRECISION); INSERT INTO d VALUES (0, '-0')")
    return cluster


@known_issue("a view's rows have one zero")
def test_an_outer_join_keeps_the_sign_of_zero(tables):
    tables.sql("CREATE MATERIALIZED VIEW signs AS SELECT atan2(f, -1) < 0 FROM t LEFT JOIN d USING (k)")
    assert tables.sql("SELECT * FROM signs") == [(True,)]
