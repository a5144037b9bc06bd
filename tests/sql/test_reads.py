"""Joins, subqueries, windows and set operations in reads, compared with a real PostgreSQL."""

import random
import re
from collections import Counter
from pathlib import Path

import psycopg
import pytest

from support.drawn.relations import COLUMNS, TABLES, Reads, draw_rows
from support.postgres import Postgres

WRITTEN = [line for line in Path(__file__).with_name("reads.sql").read_text().splitlines() if line and line[0] != "-"]
DRAWS_PER_SEED = 500


@pytest.fixture(scope="module")
def both(cluster):
    """Connections to Skewproof and to PostgreSQL, with the same rows."""
    rng, columns = random.Random(1), ", ".join(f"{name} {kind}" for name, kind in COLUMNS.items())
    with Postgres() as postgres, cluster.connect() as ours, postgres.connect() as theirs:
        for table in TABLES:
            ours.execute(f"CREATE STREAM {table}_in ({columns})")
            ours.execute(f"CREATE MATERIALIZED VIEW {table} AS SELECT * FROM {table}_in")
            theirs.execute(f"CREATE TABLE {table} ({columns})")
            if rows := draw_rows(rng, table):
                ours.execute(f"INSERT INTO {table}_in VALUES {rows}")
                theirs.execute(f"INSERT INTO {table} VALUES {rows}")
        theirs.execute("ANALYZE")
        yield ours, theirs


def outcome(connection, sql, comparable):
    """The columns and rows of a read, or its SQLSTATE."""
    try:
        cursor = connection.execute(sql)
    except psycopg.DatabaseError as error:
        return error.sqlstate, error
    rows = [tuple(map(comparable, row)) for row in cursor]
    is_ordered = re.search(r"ORDER BY [^()]*$", sql)
    return [(column.name, column.type_code) for column in cursor.description], rows if is_ordered else Counter(rows)


def up_to_equality(value):
    """Of equal values, such as 0 and -0, SQL does not say which stands for a group."""
    return "NaN" if value != value else value


@pytest.mark.parametrize("sql", WRITTEN)
def test_a_written_read_gives_what_postgresql_does(both, sql):
    ours, theirs = (outcome(connection, sql, repr) for connection in both)
    assert ours[0] == theirs[0], (ours, theirs)
    assert isinstance(theirs[0], str) or ours == theirs


@pytest.mark.parametrize("seed", range(4))
def test_drawn_reads_give_what_postgresql_does(both, seed):
    reads, with_rows = Reads(random.Random(seed)), 0
    for _ in range(DRAWS_PER_SEED):
        sql = reads.query(reads.types(), [], depth=2)
        ours, theirs = (outcome(connection, sql, up_to_equality) for connection in both)
        # PostgreSQL cannot plan a full join that is left with no equality.
        if "FULL JOIN is only supported" not in str(theirs[1]):
            assert ours == theirs, sql
            with_rows += bool(ours[1])
    assert with_rows > DRAWS_PER_SEED / 2


@pytest.mark.parametrize(
    "sql, named",
    [
        ("WITH RECURSIVE r AS (SELECT 1 UNION SELECT 1 FROM r) SELECT * FROM r", "RECURSIVE"),
        ("SELECT * FROM few GROUP BY ROLLUP (k)", "grouping sets"),
        ("SELECT k FROM few GROUP BY CUBE (k, k, k, k, k, k, k)", "64 grouping sets"),
        ("SELECT k FROM few ORDER BY k FETCH FIRST 1 ROW WITH TIES", "WITH TIES"),
        ("SELECT k FROM few TABLESAMPLE SYSTEM (50)", "TABLESAMPLE"),
        ("SELECT k FROM few FOR UPDATE", "FOR UPDATE"),
        ("SELECT few FROM few", "whole row"),
        ("SELECT (SELECT max(few.k)) FROM few", "enclosing"),
        ("SELECT (SELECT n FROM many LIMIT few.k) FROM few", "LIMIT"),
        ("SELECT count(DISTINCT k) OVER () FROM few", "DISTINCT"),
        ("SELECT * FROM few ANTI JOIN many USING (k)", "ANTI"),
        ("SELECT k FROM few QUALIFY rank() OVER () = 1", "QUALIFY"),
        ("SELECT k FROM few GROUP BY DISTINCT k", "GROUP BY DISTINCT"),
        ("SELECT generate_series(1, 2) g FROM few GROUP BY g", "set in GROUP BY"),
        ("SELECT", "SELECT with nothing"),
        (r"SELECT E'\xC3\xA9'", "escape"),
        (r"SELECT 'é', e'it''s \303\251'", "escape"),
        (r"SELECT E'\uD83D\uDE00'", "escape"),
        (r"SELECT E'\0'", "escape"),
        ("SELECT '0x10'::float8", "hexadecimal"),
        ("SELECT 1234.5::numeric(3,-1)", "scale"),
        ("SELECT 0.012::numeric(2,3)", "scale"),
        (r"SELECT '{a\,b}'::text[]", "backslash"),
        ("SELECT 'a' LIKE 'a' ESCAPE NULL", "ESCAPE NULL"),
        ("SELECT min(ARRAY[k]) FROM few", "min of arrays"),
        ("SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY t - t) FROM many", "intervals"),
    ],
)
def test_what_is_not_implemented_is_refused_by_name(both, sql, named):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=named):
        both[0].execute(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM {0} a JOIN {0} b USING (x)",
        "SELECT count(*) FROM {0} a, {0} b, {0} c WHERE a.x = c.x AND b.x = c.x",
        "SELECT count(*) FROM {0} a FULL JOIN {0} b USING (x)",
        "SELECT count(*) FROM {0} a WHERE x IN (SELECT x FROM {0} b)",
        "SELECT count(*) FROM {0} a WHERE EXISTS (SELECT FROM {0} b WHERE b.x = a.x)",
        "SELECT sum((SELECT count(*) FROM {0} b WHERE b.x = a.x)) FROM {0} a",
        "SELECT max(n) FROM (SELECT count(*) OVER (ORDER BY x) AS n FROM {0} a) b",
        "SELECT max(n) FROM (SELECT count(*) OVER (ROWS BETWEEN 0 PRECEDING AND UNBOUNDED FOLLOWING) AS n FROM {0} a) b",
    ],
)
def test_work_is_not_quadratic(both, sql):
    """Forty billion pairs would pass the time limit of a query."""
    large = "(SELECT x FROM generate_series(1, 200000) x)"
    assert both[0].execute(sql.format(large)).fetchall() == [(200_000,)]
