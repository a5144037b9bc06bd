"""`regclass`, `name` and a CHAR of any length are held as other types here. Each query is run on PostgreSQL too."""

import itertools

import pytest
from psycopg import pq

from support.differential.compare import AGREES, REFUSED, judge, run, run_when_live
from support.postgres import Postgres

COLUMNS = "k INT, c CHAR(4), s TEXT, r REAL, day DATE, at TIMESTAMP"
RECORDS = """INSERT INTO t VALUES (1, 'ab', 'ab ', 1.1, '2027-01-04', '2027-01-04 22:00'),
    (2, 'x', 'ab', 2, '2027-01-03', '2027-01-04 06:00')"""
KEYED = "CREATE TABLE keyed (k INT PRIMARY KEY, c CHAR(4), s TEXT)"
TEXT, CHAR = 25, 1042


@pytest.fixture(scope="module")
def both(cluster):
    cluster.sql(f"CREATE STREAM t ({COLUMNS}); CREATE MATERIALIZED VIEW v AS SELECT * FROM t; {RECORDS}; {KEYED}")
    with Postgres() as server, server.connect() as theirs, cluster.connect() as ours:
        theirs.execute(f"CREATE TABLE t ({COLUMNS}); CREATE VIEW v AS SELECT * FROM t; {RECORDS}; {KEYED}")
        yield ours, theirs


def differing(both, queries, allowed=(AGREES,)):
    outcomes = ((query, run_when_live(both[0], query), run(both[1], query)) for query in queries)
    return [(query, ours, theirs) for query, ours, theirs in outcomes if judge(ours, theirs) not in allowed]


def printed(connection, query, values=(), types=None, is_described=False):
    """The rows in their order, as text. Their types are left out, since a `regclass` is sent as a text."""
    connection.pgconn.prepare(b"", query.encode(), types)
    if is_described:
        assert connection.pgconn.describe_prepared(b"").status == pq.ExecStatus.COMMAND_OK, query
    result = connection.pgconn.exec_prepared(b"", [value.encode() for value in values])
    assert result.status in (pq.ExecStatus.TUPLES_OK, pq.ExecStatus.COMMAND_OK), (query, result.error_message)
    return [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]


IDS = "(VALUES (20), (16), (25), (16), (NULL)) n (x)"
TYPES = f"(SELECT x::regtype AS id FROM {IDS}) types"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT concat(to_regtype('bigint'))",
        "SELECT to_regtype(x) FROM (VALUES ('bigint'), ('bool')) v (x) ORDER BY 1 LIMIT 1",
        "WITH found AS (SELECT to_regtype('bigint') AS id) SELECT id = 20::oid, id FROM found",
        "SELECT 'v'::regclass || '!', concat_ws('-', 'v'::regclass, 11::regnamespace), (SELECT 'v'::regclass)",
        "SELECT indexrelid::regclass, 'keyed_pkey'::regclass FROM pg_index WHERE indrelid = 'keyed'::regclass",
        "SELECT *, 'v'::regclass::name FROM to_regtype('int4')",
        "VALUES ('int4'::regtype), ('bool'::regtype), (NULL) ORDER BY 1",
        f"SELECT * FROM {TYPES} ORDER BY id DESC",
        f"SELECT DISTINCT id FROM {TYPES} ORDER BY 1",
        f"SELECT id::text, id::varchar(3), id::char(9), id::oid, id::int, id::bigint, id::bigint::text FROM {TYPES} ORDER BY 4",
        f"SELECT coalesce(id, 'date'::regtype), nullif(id, 16::regtype), CASE WHEN id > 16::oid THEN id END FROM {TYPES} ORDER BY 1",
        f"SELECT greatest(id, 17::regtype), least(id, 17::regtype), ARRAY[id], (ARRAY[id])[1] FROM {TYPES} ORDER BY id",
        f"SELECT min(id), max(id), array_agg(id ORDER BY id), string_agg(id::text, ',' ORDER BY id) FROM {TYPES}",
        f"SELECT a::text, a::text[], a::bigint[], a::oid[], array_to_string(a, '/') FROM (SELECT ARRAY(SELECT id FROM {TYPES} ORDER BY 1) a) l",
        f"SELECT unnest(array_agg(id)) FROM {TYPES} ORDER BY 1",
        f"SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY id) FROM {TYPES}",
        f"SELECT lag(id) OVER w, first_value(id) OVER w, array_agg(id) OVER w FROM {TYPES} WINDOW w AS (ORDER BY id) ORDER BY id, 1",
        f"SELECT x::regtype, count(*) FROM {IDS} GROUP BY 1 ORDER BY 1",
        f"SELECT x::regtype, concat(x::regtype) FROM {IDS} GROUP BY x::regtype ORDER BY 1",
        f"SELECT x::regtype, x::regtype::text FROM {IDS} GROUP BY x ORDER BY n.x",
        f"SELECT concat(x::regtype) FROM {IDS} GROUP BY concat(x::regtype) ORDER BY 1",
        f"SELECT id, count(*) FROM {TYPES} GROUP BY ROLLUP (id) ORDER BY 1, 2",
        f"SELECT x::regtype FROM {IDS} UNION SELECT 'date'::regtype UNION SELECT NULL ORDER BY 1",
        f"SELECT id FROM {TYPES} FULL JOIN (SELECT 'date'::regtype AS id) d USING (id) ORDER BY 1",
        f"SELECT id, (SELECT id::text) FROM {TYPES} WHERE id IN (SELECT 20::regtype UNION ALL VALUES (16::regtype)) ORDER BY 1",
        "SELECT k::regtype, count(*) FROM v GROUP BY 1 ORDER BY 1 LIMIT 1",
    ],
)
def test_an_objects_id_is_compared_as_a_number_and_printed_as_a_name(both, query):
    assert printed(both[0], query) == printed(both[1], query)


def test_an_id_that_is_mixed_with_numbers_is_not_printed(both):
    mixed = ["coalesce(20::oid, 16::regtype)", "coalesce(16::regtype, 0)"]
    assert not differing(both, [f"SELECT {it}::text" for it in mixed], [REFUSED])
    assert not differing(both, [f"SELECT {it}::oid::text" for it in mixed])


def test_a_name_without_a_cast_is_refused_beside_an_id(both):
    assert not differing(both, ["SELECT 'v'::regclass IN ('v', 'keyed')", "SELECT 20::regtype UNION SELECT 'text'"], [REFUSED])


def test_a_list_that_may_mix_a_char_and_a_name_is_refused(both):
    queries = [
        "SELECT 'ab'::char(4) IN (coalesce('ab '::name), 'y')",
        "SELECT 'ab'::char(4) IN ('y', (SELECT 'ab '::name))",
        "SELECT (SELECT 'ab'::char(4) IN (n, 'y')) FROM (SELECT 'ab '::name AS n) named",
        "SELECT (SELECT 'v'::char(4) IN (relname, 'v ')) FROM pg_class WHERE relname = 't'",
        "SELECT 'ab'::char(4) IN (current_user, 'ab ')",
    ]
    assert not differing(both, queries, [REFUSED])


def test_only_a_column_of_its_own_query_is_compared_by_itself_in_a_list(both):
    items = {
        "c": ["s", "o.s", "(SELECT 'ab '::text)", "(SELECT i.s)", "(SELECT o.s)", "(SELECT max(s) FROM v)", "'y'", "o.c"],
        "r": ["k", "o.k", "(SELECT 7)", "1.1", "o.r"],
        "day": ["o.at", "i.at", "(SELECT max(at) FROM v)", "'2027-01-04 12:00'"],
    }
    pairs = [(sought, a, b) for sought, each in items.items() for a, b in itertools.product(each, repeat=2)]
    tests = [f"{sought} IN ({a}, {b})" for sought, a, b in pairs if not a.startswith("(SELECT")]
    tests.append("c IN (coalesce((SELECT 'ab '::text)), (SELECT 'y'::text))")
    queries = [f"SELECT o.k, (SELECT {test} FROM v i WHERE i.k = 1) FROM v o" for test in tests]
    queries.append("SELECT (SELECT 'ab'::char(4) IN (s, 'y')) FROM (VALUES ('ab '), ('ab ')) v (s) LIMIT 1")
    queries.append("SELECT r IN (count(*), 1.1), r IN (max(k), 1.1) FROM v GROUP BY r")
    assert not differing(both, queries)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT k FROM t WHERE c IN ('y', (SELECT max(s) FROM t))",
        "SELECT k FROM t o WHERE EXISTS (SELECT 1 FROM t i WHERE i.k = o.k AND i.c IN (o.s, 'y'))",
        "SELECT k FROM t WHERE k IN (7, (SELECT count(*) FROM t))",
        "SELECT k FROM t WHERE s IN ('y', (SELECT max(s) FROM t))",
        "SELECT k FROM (SELECT k, c, 'ab '::text AS padded FROM t) u WHERE c IN (padded, 'x')",
    ],
)
def test_a_view_gives_a_list_the_same_meaning(both, query):
    created = run(both[0], f"CREATE MATERIALIZED VIEW listed AS {query}")
    try:
        ours = run_when_live(both[0], "SELECT * FROM listed")
        assert judge(ours, run(both[1], query)) == AGREES, created
    finally:
        both[0].execute("DROP MATERIALIZED VIEW IF EXISTS listed")


@pytest.mark.parametrize("is_described", [False, True])
@pytest.mark.parametrize("types", [None, [TEXT], [CHAR]], ids=["inferred", "text", "char"])
def test_a_string_parameter_is_a_char_everywhere_or_nowhere(both, types, is_described):
    lists = ["'ab'::char(4) = $1, 'ab'::text = $1", "s = $1, c = $1", "c = $1, length($1), $1 || '!'", "c = $1, $1 = 'ab  '"]
    lists += ["c = $1", "c IN ($1, 'y'), s IN ($1, 'y')", "c < $1, s LIKE $1", "c = $1, $1 LIKE 'ab'"]
    for items, value in itertools.product(lists, ["ab", "ab ", "ab  ", "ab      ", " "]):
        case = f"SELECT {items} FROM v ORDER BY k", [value], types, is_described
        assert printed(both[0], *case) == printed(both[1], *case), case


def test_a_padded_parameter_is_stored_as_before(both):
    for key, value in enumerate(["ab ", "ab      ", " "]):
        for connection in both:
            printed(connection, "INSERT INTO keyed VALUES ($1, $2, $3)", [str(key), value, value], is_described=True)
    assert not differing(both, ["SELECT * FROM keyed"])


@pytest.mark.parametrize("is_described", [False, True])
@pytest.mark.parametrize(
    "item, value",
    [
        ("date_trunc($1, at) IS NULL", "day"),
        ("date_trunc($1, at)", "day"),
        ("date_part($1, at)", "hour"),
        ("count(*) OVER (ORDER BY k ROWS $1 PRECEDING)", "1"),
        ("(SELECT count(*) OVER (ORDER BY at RANGE $1 PRECEDING) FROM v WHERE k = 1)", "1 day"),
        ("(SELECT percentile_disc($1::float8) WITHIN GROUP (ORDER BY k) FROM v)", "0.5"),
        ("to_char(at, $1)", "YYYY"),
        ("at AT TIME ZONE $1", "UTC"),
    ],
)
def test_a_repeated_parameter_takes_its_type_from_the_whole_select_list(both, item, value, is_described):
    case = f"SELECT {item}, day >= $2 FROM v WHERE at >= $2 ORDER BY k", [value, "2027-01-04 12:00"], None, is_described
    assert printed(both[0], *case) == printed(both[1], *case)


def test_an_oid_is_a_string_in_json(both):
    values = ["7::oid", "7::oid::bigint", "ARRAY[7::oid]", "'t'::regclass", "coalesce(NULL::oid, 7)", "7::oid::text"]
    queries = [f"SELECT to_jsonb({value})::text, jsonb_build_array({value})::text" for value in values]
    queries += [f"SELECT jsonb_typeof(to_jsonb({it})) FROM pg_class WHERE relname = 't'" for it in ("oid", "relnatts")]
    assert differing(both, queries) == []
