"""Corners of SQL that once had another answer than in PostgreSQL. Each is run on both."""

import itertools

import pytest
from psycopg import pq

from support.differential.compare import AGREES, BOTH_FAIL, REFUSED, judge, run, run_when_live
from support.postgres import Postgres

COLUMNS = "k INT, c CHAR(4), s TEXT, day DATE, at TIMESTAMP"
RECORDS = "INSERT INTO t VALUES (1, 'ab', 'ab ', '2027-01-04', '2027-01-04 22:00'), (2, 'x', 'ab', '2027-01-03', '2027-01-04 06:00')"


@pytest.fixture(scope="module")
def both(cluster):
    cluster.sql(f"CREATE STREAM t ({COLUMNS}); CREATE MATERIALIZED VIEW v AS SELECT * FROM t; {RECORDS}")
    with Postgres() as server, server.connect() as theirs, cluster.connect() as ours:
        theirs.execute(f"CREATE TABLE t ({COLUMNS}); CREATE VIEW v AS SELECT * FROM t; {RECORDS}")
        yield ours, theirs


def differing(both, queries, allowed=(AGREES,)):
    outcomes = ((query, run_when_live(both[0], query), run(both[1], query)) for query in queries)
    return [(query, ours, theirs) for query, ours, theirs in outcomes if judge(ours, theirs) not in allowed]


def test_a_char_is_found_among_texts_whatever_their_trailing_spaces(both):
    query = "SELECT k, c IN ('ab '::text, 'y') AS is_found FROM t"
    for connection in both:
        connection.execute(f"CREATE MATERIALIZED VIEW found AS {query}")
    assert not differing(both, ["SELECT * FROM found"])


def test_a_list_of_chars_and_texts_is_compared_as_the_type_that_comes_first(both):
    values = ["c", "s", "'ab '", "'ab '::text", "'ab'::char(3)", "'y'::text", "'y'::char(2)", "NULL"]
    lists = [", ".join(items) for length in (1, 2) for items in itertools.product(values, repeat=length)]
    lists += ["'ab '::text, s, 'y'", "'y'::char(2), c, 'ab '"]
    tests = [[f"{sought} IN ({items})" for items in lists] for sought in values]
    tests.append(["c = ANY (ARRAY['ab ', 'y'])", "c NOT IN ('ab '::text, 'y')"])
    assert not differing(both, [f"SELECT k, {', '.join(each)} FROM v" for each in tests])


def test_every_built_in_type_has_its_name(both):
    oids = [oid for (oid,) in both[1].execute("SELECT oid FROM pg_type WHERE oid < 10000")] + [0, 1]
    modifiers = ["NULL", -1, 0, 3, 4, 5, 100, 655366, 2490371]
    intervals = (1186, 1187)
    calls = [[f"format_type({oid}, {it})" for oid in oids if oid not in intervals or it in ("NULL", -1)] for it in modifiers]
    calls.append([f"{oid}::regtype::text" for oid in oids])
    assert not differing(both, [f"SELECT {', '.join(each)}" for each in calls])


def test_an_object_that_is_looked_up_prints_as_its_name(both):
    relations = ["v", "public.V", "987654321", "nothing"]
    types = ["bigint", "INT", "int[]", "_int4", "pg_catalog.bool", "char", '"char"', "bytea", "time", "interval", "hstore"]
    types += ['"my type"', '"public"."my-enum"']
    calls = [f"to_regclass('{name}')" for name in relations] + [f"to_regtype('{name}')" for name in types]
    assert not differing(both, [f"SELECT {call}::text, {call}::oid IS NULL" for call in calls])
    listed = f"SELECT {', '.join(calls)}"
    assert run(both[0], listed).rows == run(both[1], listed).rows


def test_what_would_print_otherwise_is_refused(both):
    items = ["repeat('n', 64)::name", "(repeat('n', 62) || 'é')::name", "ARRAY[repeat('n', 64)]::name[]"]
    items += ["format_type(1186, 2147418115)", "to_regtype('numeric(5, 2)')", "to_regtype('23')"]
    items += ["'ab'::char(4) IN ('ab '::name, 'y')", "'ab ' IN ('ab'::char(4), ('y'::pg_catalog.name))"]
    assert not differing(both, [f"SELECT ({item})::text" for item in items], [REFUSED, BOTH_FAIL])
    assert not differing(both, ["SELECT repeat('n', 63)::name::text"])


def test_a_fraction_that_is_nearly_whole_makes_the_same_interval(both):
    numbers = [f"{whole}.{fraction}" for whole in (0, 2, -2, 1000) for fraction in ("9" * 20, "9" * 15, "9" * 9, "1", "5")]
    forms = ["{} days", "{} weeks", "{} months", "{} years", "{} hours", "P{}D", "P{}W", "P{}M", "P{}Y", "PT{}S"]
    assert not differing(both, [f"SELECT INTERVAL '{form.format(number)}'" for form in forms for number in numbers])


@pytest.mark.parametrize("is_described", [False, True])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT k, day >= $1 FROM v WHERE at >= $1",
        "SELECT k, at >= $1 FROM v WHERE day >= $1",
        "SELECT k, (SELECT day >= $1) FROM v WHERE at >= $1",
        "SELECT * FROM (SELECT k, day >= $1 AS is_late FROM v WHERE at >= $1) late",
        "SELECT count(*) FILTER (WHERE day >= $1) FROM v WHERE at >= $1",
        "SELECT v.k, v.day >= $1 FROM v JOIN v w ON w.at >= $1",
        "SELECT k, sum(k) OVER (ORDER BY day >= $1) FROM v WHERE at >= $1",
        "SELECT k, sum(k) OVER w FROM v WHERE at >= $1 WINDOW w AS (PARTITION BY day >= $1)",
        "SELECT k, n FROM (SELECT k, at, count(*) OVER (PARTITION BY day >= $1) AS n FROM v) w WHERE at >= $1",
        "SELECT $1 FROM v WHERE day >= $1 UNION SELECT day FROM v",
    ],
)
def test_a_repeated_parameter_takes_its_type_from_the_select_list(both, query, is_described):
    def rows(connection):
        connection.pgconn.prepare(b"", query.encode())
        if is_described:
            connection.pgconn.describe_prepared(b"")
        result = connection.pgconn.exec_prepared(b"", [b"2027-01-04 12:00"])
        assert result.status == pq.ExecStatus.TUPLES_OK, result.error_message
        return sorted([result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples))

    assert rows(both[0]) == rows(both[1])
