"""Broken promises that checking docs/promises.md has found. Each test is expected to fail until its bug is fixed."""

from contextlib import suppress

import pytest
from psycopg import errors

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


@pytest.mark.xfail(reason="ALTER does not reach a view's inner views", strict=False)
def test_a_view_with_an_outer_join_resumes_once_its_memory_limit_is_lifted(cluster):
    write(cluster, "CREATE TABLE pairs (id INT PRIMARY KEY, other INT)", "INSERT INTO pairs VALUES (1, 2), (2, 3)")
    query = "SELECT a.id, b.other FROM pairs a LEFT JOIN pairs b ON b.id = a.other"
    with suppress(errors.ObjectNotInPrerequisiteState):
        write(cluster, f"CREATE MATERIALIZED VIEW joined WITH (memory_limit = '1 kB') AS {query}")
    suspended = "SELECT view FROM skewproof.views WHERE view LIKE 'joined#%' AND state = 'suspended'"
    eventually(lambda: read(cluster, suspended), seconds=20)
    write(cluster, "ALTER MATERIALIZED VIEW joined SET (memory_limit = 'none')", "ALTER MATERIALIZED VIEW joined RESUME")
    assert read(cluster, "SELECT * FROM joined ORDER BY id") == [(1, 3), (2, None)]
