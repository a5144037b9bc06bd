"""Corners in which an answer could differ from PostgreSQL's. See journal/bug-small-differences.md."""

import psycopg
import pytest


@pytest.fixture(scope="module")
def tables(cluster):
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (0)")
    cluster.sql("CREATE TABLE d (k DECIMAL(5, 2)); INSERT INTO d VALUES (0)")
    cluster.sql("CREATE TABLE n (k NUMERIC); INSERT INTO n VALUES (0.0)")
    return cluster


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT '2024-03-31T-00:30'::timestamptz::text", "2024-03-30 23:30:00+00"),
        ("SELECT '2024-03-31 -00:30'::timestamptz::text", "2024-03-31 00:30:00+00"),
        ("SELECT '2024-03-31T00:00-00:30'::timestamptz::text", "2024-03-31 00:30:00+00"),
        ("SELECT ('{\va}'::text[])[1]", "a"),
        ("SELECT (ARRAY['\va']::text::text[])[1]", "\va"),
        ("SELECT '\v1\v'::int", 1),
        ("""SELECT '7'::"char"::int4""", 55),
        ("""SELECT ''::"char"::int4""", 0),
        ("""SELECT '7'::"char"::text::int4""", 7),
    ],
)
def test_a_value_is_as_in_postgresql(tables, query, expected):
    assert tables.sql(query) == [(expected,)]


@pytest.mark.parametrize(
    ("query", "code"),
    [
        ("SELECT '2024-03-31T+00:30'::timestamptz", "22007"),
        ("""SELECT '7'::"char"::int8""", "42846"),
        ("""SELECT c::int4 FROM (SELECT '7'::"char" AS c) AS one""", "0A000"),
    ],
)
def test_what_would_be_misread_is_refused(tables, query, code):
    with pytest.raises(psycopg.Error) as refusal:
        tables.sql(query)
    assert refusal.value.sqlstate == code


@pytest.mark.parametrize(
    ("join", "expected"),
    [
        ("t JOIN d", "0"),
        ("d JOIN t", "0.00"),
        ("t JOIN n", "0.0"),
        ("d JOIN n", "0.0"),
        ("t JOIN (SELECT k FROM d) AS e", "0"),
        ("t JOIN (SELECT k + 0 AS k FROM d) AS e", "0.00"),
    ],
)
def test_a_using_column_has_postgresqls_scale(tables, join, expected):
    query = f"SELECT k::text FROM {join} USING (k)"
    assert tables.sql(query) == [(expected,)]
    tables.sql(f'CREATE MATERIALIZED VIEW "{join}" AS {query}')
    assert tables.sql(f'SELECT * FROM "{join}"') == [(expected,)]


@pytest.mark.parametrize("statement", ["DELETE FROM d WHERE _row < 0", "UPDATE d SET k = d._row"])
def test_a_change_cannot_name_the_hidden_key(tables, statement):
    with pytest.raises(psycopg.errors.UndefinedColumn):
        tables.sql(statement)


def test_a_view_mixes_types_as_a_read_does(cluster):
    cluster.sql("CREATE TABLE mixed (c CHAR(4), x TEXT, d DECIMAL(10, 2))")
    cluster.sql("INSERT INTO mixed VALUES ('a b', 'z', 0.1)")
    query = "SELECT nullif(c, x) AS a, nullif('q', c) AS b, d IN (0.1::real, 0.2::real) FROM mixed"
    cluster.sql(f"CREATE MATERIALIZED VIEW mixing AS {query}")
    assert cluster.sql("SELECT * FROM mixing") == cluster.sql(query) == [("a b", "q", False)]
