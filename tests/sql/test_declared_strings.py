"""Strings beside other types, and the names of relations, compared with PostgreSQL.

See journal/bug-string-parameters.md, journal/bug-mixed-types.md and journal/bug-search-path.md.
"""

import psycopg
import pytest

from support.differential.compare import Failure, run, run_when_live
from support.harness import patiently
from support.postgres import Postgres

TABLES = """
CREATE TABLE one (id INT PRIMARY KEY, c CHAR(4), x TEXT, d DECIMAL(10, 2), i BIGINT, j JSONB);
CREATE TABLE workers (id INT PRIMARY KEY);
CREATE VIEW plain AS SELECT id FROM one;
INSERT INTO one VALUES (1, 'a b', 'z', 0.1, 16777217, '{"k": 1}')
"""
UNSPECIFIED, TEXT, VARCHAR = 0, 25, 1043


@pytest.fixture(scope="module")
def postgres(cluster):
    for statement in TABLES.split(";"):
        patiently(lambda: cluster.sql(statement))
    with Postgres() as server:
        with server.connect() as connection:
            connection.execute(TABLES)
        yield server


@pytest.fixture
def ours(cluster, postgres):
    with cluster.connect() as connection:
        yield connection


@pytest.fixture
def theirs(postgres):
    with postgres.connect() as connection:
        yield connection


def with_parameter(connection, query, oid, value):
    """The sorted values of the first column, or the error's code."""
    result = connection.pgconn.exec_params(query.encode(), [value], [oid])
    code = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
    return code or sorted((result.get_value(row, 0) for row in range(result.ntuples)), key=repr)


def test_nullif_of_a_char_and_a_text_parameter_is_a_text(cluster):
    assert cluster.sql("SELECT nullif('a b'::char(4), %b)", ["a"]) == [("a b",)]


@pytest.mark.parametrize("oid", [TEXT, VARCHAR])
@pytest.mark.parametrize(
    "query, may_refuse",
    [
        ("SELECT nullif(c, $1) FROM one", False),
        ("SELECT coalesce($1, c) FROM one", False),
        ("SELECT coalesce(NULL, ($1), c) FROM one", False),
        ("SELECT least($1, c) FROM one", False),
        ("SELECT $1 UNION ALL SELECT c FROM one", False),
        ("SELECT * FROM (VALUES ($1), ('a'::char(4))) AS v", False),
        ("SELECT $1 IN ('x'::char(4), 'abcd ')", False),
        ("SELECT $1 IN (c, x) FROM one", False),
        ("SELECT id FROM one WHERE c = $1 OR x = $1", False),
        ("SELECT j || $1 FROM one", True),
        ("SELECT ARRAY[x] || $1 FROM one", True),
        ("SELECT nullif($1, c) FROM one", True),
        ("SELECT coalesce(c, $1) FROM one", True),
        ("SELECT CASE WHEN id = 1 THEN c ELSE $1 END FROM one", True),
    ],
)
def test_a_parameter_that_is_declared_as_a_string_stays_one(ours, theirs, query, may_refuse, oid):
    for value in [b"abcd", b"a b", b"a b ", b"x ", b"{}", None]:
        found, expected = (with_parameter(it, query, oid, value) for it in (ours, theirs))
        assert found == expected or (may_refuse and found in (b"0A000", b"42883")), value


def test_a_parameter_that_was_inferred_as_a_text_stays_one(ours, theirs):
    query = "SELECT concat(length($1), nullif(c, $1), '|') FROM one"
    assert with_parameter(ours, query, UNSPECIFIED, b"a") == with_parameter(theirs, query, UNSPECIFIED, b"a")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM one UNION ALL SELECT $1",
        "SELECT $1, $2 EXCEPT SELECT i, x FROM one",
        "SELECT 1.5 UNION (SELECT $1) UNION SELECT $2",
        "SELECT $1 UNION SELECT $2",
    ],
)
def test_a_set_operation_types_its_parameters(ours, theirs, query):
    def described(connection):
        connection.pgconn.prepare(b"", query.encode())
        result = connection.pgconn.describe_prepared(b"")
        return [result.param_type(at) for at in range(result.nparams)], [result.ftype(at) for at in range(result.nfields)]

    assert described(ours) == described(theirs)


@pytest.mark.parametrize(
    "expression",
    [
        "d IN (0.1::real, 0.2::real)",
        "d NOT IN (0.1, 0.2::real, NULL)",
        "i IN (16777216::real, 0.2::real)",
        "i IN (16777217, 0.2::real)",
        "id IN (1::real, 0.2::real)",
        "nullif(c, x)",
        "nullif(c, 'a b'::text)",
        "nullif(c, 'a b '::text)",
        "nullif('q', c)",
        "nullif('q ', c) = 'q'",
        "nullif('a b', c)",
    ],
)
def test_a_read_answers_what_only_an_earlier_build_let_a_view_have(ours, theirs, expression):
    query = f"SELECT {expression} FROM one"
    assert run_when_live(ours, query) == run(theirs, query)


@pytest.mark.parametrize("path", ["pg_catalog", "''", "information_schema", "pg_catalog, public", "nowhere, public"])
def test_a_read_follows_the_search_path(ours, theirs, path):
    def outcome(connection, query):
        found = run_when_live(connection, query)
        return found.code if isinstance(found, Failure) else found.rows

    for connection in ours, theirs:
        connection.execute(f"SET search_path = {path}")
    for query in [
        "SELECT id FROM one",
        "SELECT id FROM public.plain",
        "WITH one AS (SELECT 7) SELECT * FROM one",
        "SELECT count(*) FROM schemata WHERE schema_name = 'public'",
        "SELECT current_schema(), current_schemas(true), current_schemas(false)",
        "SELECT oid::regclass::text, pg_table_is_visible(oid) FROM pg_class WHERE relname = 'one'",
    ]:
        assert outcome(ours, query) == outcome(theirs, query), query


@pytest.mark.parametrize("path", ["pg_catalog", "skewproof, public"])
def test_nothing_is_done_to_a_relation_that_the_search_path_hides(ours, path):
    ours.execute(f"SET search_path = {path}")
    for statement in ["DELETE FROM workers", "INSERT INTO workers VALUES (1)", "TRUNCATE workers", "UPDATE workers SET id = 2", "DROP TABLE workers", "COPY workers FROM STDIN", "COPY (SUBSCRIBE (SELECT * FROM workers)) TO STDOUT"]:
        result = ours.pgconn.exec_(statement.encode())
        assert b"search_path" in result.error_message, statement
    assert patiently(lambda: ours.execute("UPDATE public.one SET id = 1")).rowcount == 1


def test_the_first_schema_of_the_search_path_wins(ours):
    ours.execute("SET search_path = skewproof, public")
    assert ours.execute("SELECT EXISTS (SELECT 1 FROM workers), count(*) FROM public.workers").fetchall() == [(True, 0)]
