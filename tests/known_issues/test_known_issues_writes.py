"""Writes and definitions that still undo or change what they should not."""

import contextlib

import pytest
from psycopg import errors


@pytest.mark.xfail(reason="a list of aliases names a table's columns by position", strict=False)
def test_a_dropped_column_does_not_shift_a_plain_view(cluster):
    cluster.sql("CREATE TABLE hosts (host INT PRIMARY KEY, cpu INT, memory INT); INSERT INTO hosts VALUES (1, 10, 200)")
    cluster.sql("CREATE VIEW loads AS SELECT load FROM hosts AS h (host, load)")
    with contextlib.suppress(errors.DependentObjectsStillExist):
        cluster.sql("ALTER TABLE hosts DROP COLUMN cpu")
    assert cluster.sql("SELECT * FROM loads") == [(10,)]
