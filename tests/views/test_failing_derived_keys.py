"""In a view of one table or one view, a key that fails spoils only its group. Kept reads are such views."""

import pytest
from psycopg import errors

from support.harness import eventually, patiently

FAILS = errors.DivisionByZero.sqlstate
GOOD = "(1, 6, 3), (3, 8, 2), (4, NULL, 1)"
VIEWS = {
    "SELECT k, a / b AS q FROM source": [(1, 2), (3, 4), (4, None)],
    "SELECT k, a / b AS q FROM source GROUP BY 1, 2 HAVING a / b > 2": [(3, 4)],
    "SELECT k, count(DISTINCT a / b) AS q FROM source GROUP BY 1": [(1, 1), (3, 1), (4, 0)],
}


def run(connection, statement):
    """Its rows, or the SQLSTATE of a division by zero."""
    try:
        cursor = patiently(lambda: connection.execute(statement))
    except errors.DivisionByZero as error:
        return error.sqlstate
    return cursor.description and cursor.fetchall()


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        run(connection, "CREATE TABLE t (k INT PRIMARY KEY, a INT, b INT)")
        run(connection, "CREATE MATERIALIZED VIEW listed AS SELECT * FROM t")
        run(connection, f"INSERT INTO t VALUES {GOOD}")
        yield connection
        run(connection, "DROP TABLE t CASCADE")


@pytest.mark.parametrize("source", ["t", "listed"])
def test_a_value_that_fails_spoils_no_other_row_until_its_own_row_goes(connection, source):
    views = {f"v{number}": rows for number, rows in enumerate(VIEWS.values())}
    for view, query in zip(views, VIEWS):
        run(connection, f"CREATE MATERIALIZED VIEW {view} AS {query.replace('source', source)}")
    run(connection, f"CREATE MATERIALIZED VIEW best AS SELECT k, a / b AS q FROM {source} ORDER BY 2 LIMIT 2")
    run(connection, "INSERT INTO t VALUES (2, 6, 0)")
    for view, rows in views.items():
        assert run(connection, f"SELECT * FROM {view} WHERE k <> 2 ORDER BY k") == rows
        for rest in ["", "WHERE k = 2", "WHERE q > 0", "WHERE q = 4", "ORDER BY q LIMIT 1", "ORDER BY q DESC LIMIT 1"]:
            assert run(connection, f"SELECT * FROM {view} {rest}") == FAILS, (view, rest)
        assert run(connection, f"SELECT count(*) FROM {view}") == FAILS
        assert run(connection, f"SELECT count FROM skewproof.errors WHERE view = '{view}'") == [(1,)]
    assert run(connection, "SELECT * FROM best") == FAILS
    run(connection, "DELETE FROM t WHERE k = 2")
    for view, rows in views.items():
        assert run(connection, f"SELECT * FROM {view} ORDER BY k") == rows
    assert run(connection, "SELECT * FROM best ORDER BY q") == [(1, 2), (3, 4)]


def test_a_kept_read_fails_just_where_a_plain_one_does(cluster, connection):
    grouped = "SELECT a / b, count(*) FROM listed {} GROUP BY 1 {}"
    reads = [
        grouped.format("", "ORDER BY 1"),
        grouped.format("", "ORDER BY 1 LIMIT 1"),
        grouped.format("", "ORDER BY 2 DESC, 1 LIMIT 1"),
        grouped.format("", "HAVING a / b > 2 ORDER BY 1"),
        grouped.format("WHERE a / b > 2", "ORDER BY 1"),
        grouped.format("WHERE a / b = 4", ""),
        grouped.format("WHERE k = 1", ""),
        grouped.format("WHERE k = 2", ""),
        "SELECT k, count(DISTINCT a / b) FROM listed GROUP BY 1 ORDER BY 1 LIMIT 1",
        "SELECT k, a / b, count(*) FROM listed GROUP BY 1, 2 ORDER BY 1 LIMIT 1",
    ]

    def is_kept(read):
        run(connection, read)
        return any(line.startswith("kept ") and "(live)" in line for (line,) in run(connection, f"EXPLAIN {read}"))

    run(connection, "SET keep_reads = 0")
    for read in reads:
        eventually(lambda: is_kept(read))
    with cluster.connect() as plain:
        run(plain, "SET keep_reads = off")
        for change in ["INSERT INTO t VALUES (2, 6, 0)", "UPDATE t SET b = 1 WHERE k = 2"]:
            run(plain, change)
            assert {read: run(connection, read) for read in reads} == {read: run(plain, read) for read in reads}
