"""Broken promises that checking docs/promises.md has found. Each test is expected to fail until its bug is fixed."""

import pytest

from harness import Cluster, eventually, patiently


def write(cluster, *statements):
    for statement in statements:
        patiently(lambda: cluster.sql(statement))


def read(cluster, query):
    return patiently(lambda: cluster.sql(query))


@pytest.mark.xfail(reason="a statement is saved in parts of 12 MiB, which enter different versions", strict=False)
def test_a_statement_of_60_megabytes_enters_one_version(cluster):
    rows = 6000
    write(cluster, "CREATE STREAM bulky (t TEXT)", "CREATE MATERIALIZED VIEW bulk AS SELECT count(*) AS n FROM bulky")
    with cluster.connect(1) as connection:
        with connection.cursor().copy("COPY (SUBSCRIBE (SELECT n FROM bulk)) TO STDOUT") as changes:
            counts = (int(n) for _, diff, n in changes.rows() if diff == "1")
            assert next(counts) == 0
            write(cluster, f"INSERT INTO bulky SELECT lpad(i::text, 10000) FROM generate_series(1, {rows}) i")
            first = next(counts)
            connection.close()
            assert first == rows
