"""Sequences in which a commit that stops between its steps has removed rows before saving their copy."""

from pathlib import Path

import pytest
from psycopg import errors

from support.harness import Cluster, patiently
from support.suspension import suspend


@pytest.mark.xfail(reason="all of a table's records are saved in one step", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    "script",
    [
        "INSERT INTO kept SELECT * FROM t; TRUNCATE t; {}; UPDATE kept SET v = lower(v)",
        "INSERT INTO t VALUES (2, 'b'); {}; INSERT INTO kept SELECT * FROM t; INSERT INTO t VALUES (1, 'c')",
    ],
    ids=["the copy is updated", "the original is overwritten"],
)
def test_a_commit_that_stops_leaves_the_original_or_its_copy(tmp_path: Path, script: str) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, v TEXT); CREATE TABLE kept (k INT PRIMARY KEY, v TEXT)")
        cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW tight AS SELECT k FROM s")
        patiently(lambda: cluster.sql("INSERT INTO t VALUES (1, 'a')"))
        patiently(lambda: cluster.sql("INSERT INTO s SELECT generate_series FROM generate_series(1, 1000)"))
        suspend(cluster, "tight")
        failing_step = "CREATE MATERIALIZED VIEW reader AS SELECT count(*) FROM tight"
        with pytest.raises(errors.TransactionResolutionUnknown):
            patiently(lambda: cluster.sql(script.format(failing_step)))
        assert ("a",) in patiently(lambda: cluster.sql("SELECT v FROM t UNION SELECT v FROM kept"))
