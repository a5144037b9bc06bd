"""A table that has filled its workers' memory can be made smaller, and then takes rows again."""

import itertools

import pytest
from psycopg import errors

from support.harness import CSV, Cluster, eventually, patiently

STEP = 10_000
KINDS = {
    "with a key": "(k BIGINT PRIMARY KEY, v BIGINT)",
    "without one": "(k BIGINT, v BIGINT)",
    "with versions": "(k BIGINT PRIMARY KEY, v BIGINT) WITH (version_column = 'v', remember_deletions = '1 second')",
}


def fill(cluster):
    """Returns how many rows the table took."""
    for first in itertools.count(0, STEP):
        body = "k,v\n" + "".join(f"{k},{k}\n" for k in range(first, first + STEP))

        def settled(first=first, body=body):
            status, answer = cluster.post("t", "filler", first, body, CSV)
            return status if status == 200 or "memory limit" in answer["error"] else None

        if eventually(settled) != 200:
            return first
        cluster.await_rows(f"SELECT k FROM t WHERE k = {first}", [(first,)])


@pytest.mark.parametrize("kind", KINDS)
def test_a_full_table_takes_deletions_and_heals(tmp_path, kind):
    with Cluster(
        tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 16, "--checkpoint-interval-ms", 500, workers=1
    ) as cluster:
        cluster.sql(f"CREATE TABLE t {KINDS[kind]}")
        rows = fill(cluster)
        with pytest.raises(errors.InsufficientResources, match="memory limit"):
            cluster.sql("DELETE FROM t WHERE k = 1; INSERT INTO t VALUES (-1, 0)")
        if kind == "with a key":
            cluster.produce("t", "deleter", 0, "k,_deleted\n5000,true\n", CSV)
            rows -= 1
        patiently(lambda: cluster.sql("DELETE FROM t WHERE k < 100"))
        cluster.await_rows("SELECT count(*) FROM t", [(rows - 100,)])
        patiently(lambda: cluster.sql("TRUNCATE t"))
        patiently(lambda: cluster.sql("INSERT INTO t VALUES (-1, 0)"))
        cluster.await_rows("SELECT * FROM t", [(-1, 0)])
        eventually(lambda: cluster.request("GET", "/readyz")[0] == 200)
