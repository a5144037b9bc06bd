"""Writes and definitions that still undo or change what they should not."""

import contextlib

import pytest
from psycopg import errors


@pytest.mark.xfail(reason="a commit does not check that the rows it read are unchanged", strict=False)
def test_concurrent_updates_of_other_columns_both_count(cluster):
    cluster.sql("CREATE TABLE pair (k INT PRIMARY KEY, a INT, b INT); INSERT INTO pair VALUES (1, 0, 0)")
    with cluster.connect() as session:
        session.execute("BEGIN; UPDATE pair SET a = 1")
        cluster.sql("UPDATE pair SET b = 1")
        with contextlib.suppress(errors.SerializationFailure):
            session.execute("COMMIT")
    assert cluster.sql("SELECT b FROM pair") == [(1,)]


@pytest.mark.xfail(reason="a list of aliases names a table's columns by position", strict=False)
def test_a_dropped_column_does_not_shift_a_plain_view(cluster):
    cluster.sql("CREATE TABLE hosts (host INT PRIMARY KEY, cpu INT, memory INT); INSERT INTO hosts VALUES (1, 10, 200)")
    cluster.sql("CREATE VIEW loads AS SELECT load FROM hosts AS h (host, load)")
    with contextlib.suppress(errors.DependentObjectsStillExist):
        cluster.sql("ALTER TABLE hosts DROP COLUMN cpu")
    assert cluster.sql("SELECT * FROM loads") == [(10,)]
