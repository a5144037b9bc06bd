"""VARCHAR(n), CHAR(n), SMALLINT, REAL, NUMERIC, UUID and JSONB mean what they do in PostgreSQL, however they arrive."""

import io
import json
import random
import struct
import uuid
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from psycopg.types.json import Jsonb

from support.differential.compare import AGREES, BOTH_FAIL, REFUSED, Failure, judge, run
from support.harness import NDJSON
from support.postgres import Postgres

COLUMNS = "k INT, v VARCHAR(4), c CHAR(4), wide CHAR(6), s SMALLINT, r REAL, n NUMERIC, u UUID, j JSONB"
ONE, OTHER = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "123e4567-e89b-12d3-a456-426614174000"
ROWS = f"""
    (1, 'ab', 'ab', 'ab', 1, 0.1, 1.50, '{ONE}', '{{"b": [1, 2.50, {{"c": null}}], "aa": "x\\ny", "a": 1e2}}'),
    (2, 'éééé    ', 'éé      ', 'abc', 32767, 1234567, 1e20, '{{{ONE.upper().replace("-", "")}}}', '[1, "two"]'),
    (3, 12, 12, '', -3, 2.5, -0.001, '{OTHER}', 'null'),
    (4, 'ab', 'ab ', 'b', 7, -1e-7, 2, NULL, '"text"'),
    (5, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)"""

EXPRESSIONS = """
    v || '|'; c; wide; c || '|'; concat(c, wide, r, u, j); length(c); octet_length(c); upper(c); c::text; c::char(2); wide::char(8)
    k::char(3); r::char(3); 'abc'::char; c::varchar(3)::text; c = 'ab'; c = 'ab        '; c = 'abcdefg'; c = wide; c < wide; c = 'ab '::text
    c IN ('ab ', 'x'); c IN ('ab ', 'too long'); c IS DISTINCT FROM wide; c BETWEEN 'a' AND 'ab'; c LIKE 'ab'; c LIKE 'ab%'; c ILIKE 'AB  '
    'ab' LIKE c; c ~ 'b$'; c !~ ' '; substring(c, 2); coalesce(c, 'none'); coalesce(v::text, c); nullif(c, 'ab'); greatest(c, 'abab')
    CASE c WHEN 'ab' THEN 1 END; CASE WHEN k = 3 THEN c::int END; s; s / 2::smallint; s + 1; s + s
    r; r + r; r * r; r / 3; r * 1.5; r - '1'; -r; abs(r); r + 1::float8; round(r); r::float8; r::numeric; r::numeric(12,3); r::int; r::text
    r || 'x'; r = 0.1; r = '0.1'; r < k; r IN (0.1, 2.5); r IN (0.1); r IS DISTINCT FROM 0.1; r BETWEEN 0.1 AND 3; coalesce(r, 1); nullif(r, 2.5)
    nullif(k, r); greatest(r, k); k::real; n::real; (k * 1e-50)::real; (k / 3.0)::float8::real; r * 1e38::real; 'NaN'::real + r
    n; n + 1; n * n; n / 3; n > 1.5; u; u::text; u < 'A0EEBC999C0B4EF8BB6D6BB9BD380A11'; u IS NULL; v::uuid
    j; j -> 'b'; j ->> 'aa'; j -> 'b' -> -1 ->> 'c'; j -> 0; j ->> 1; j -> 'none'; (j ->> 'a')::int + 1; j::text; coalesce(j, '{}'); v::jsonb
"""

QUERIES = [
    "SELECT c, count(*), min(wide) AS least, sum(s) AS total, avg(s) AS mean FROM {} GROUP BY c",
    "SELECT u, max(r), sum(n), min(n), avg(n), count(DISTINCT c) FROM {} GROUP BY u",
    "SELECT sum(r), avg(r) FROM {} WHERE k IN (2, 3)",
    "SELECT r, n, s FROM {} GROUP BY 1, 2, 3",
    "SELECT a.k, b.k AS other FROM {0} a JOIN {0} b ON a.c = b.wide",
    "SELECT a.k, b.k AS other, b.j FROM {0} a JOIN {0} b USING (u, c)",
    "SELECT a.k, b.k AS other FROM {0} a JOIN {0} b ON a.r = b.r AND a.n = b.n AND a.s = b.s",
    "SELECT c, r, j FROM {0} UNION ALL SELECT c, k, '1' FROM {0}",
    "SELECT k, c, r, u, j, n FROM {} ORDER BY c DESC, u, r LIMIT 3",
    "SELECT var_pop(r), stddev(s) FROM {} WHERE k IN (2, 3)",
    f"SELECT k FROM {{}} WHERE u = '{ONE}' AND c = 'ab'",
]

REFUSED_QUERIES = [
    "SELECT j = j FROM {}",
    "SELECT j FROM {} GROUP BY j",
    "SELECT k FROM {} ORDER BY j",
    "SELECT count(DISTINCT j) FROM {}",
    "SELECT j FROM {0} UNION SELECT j FROM {0}",
    "SELECT coalesce(c, wide) FROM {}",
    "SELECT j::int FROM {}",
]

WRITES = [
    "INSERT INTO kept (k, v) VALUES (6, 'abcde')",
    "INSERT INTO kept (k, c) VALUES (6, 'abcde')",
    "INSERT INTO kept (k, c) SELECT 6, 'abcde'",
    "INSERT INTO kept (k, s) VALUES (6, 32768)",
    "INSERT INTO kept (k, r) VALUES (6, 1e39)",
    "INSERT INTO kept (k, u) VALUES (6, 'a0eebc99')",
    "INSERT INTO kept (k, j) VALUES (6, '{1}')",
    "UPDATE kept SET v = v || 'xyz'",
    "INSERT INTO kept (k, v, c, wide, n, r, s) SELECT k + 10, c, r, c, r, n, r FROM kept WHERE k IN (1, 3)",
    "UPDATE kept SET n = n * 1.0, j = '{\"z\":1, \"y\":2}', c = 'z' WHERE k > 3",
]


@pytest.fixture(scope="module")
def both(cluster):
    with Postgres() as postgres, cluster.connect() as ours, postgres.connect() as theirs:
        for connection, kind in [(ours, "STREAM"), (theirs, "TABLE")]:
            connection.execute(f"CREATE {kind} logged ({COLUMNS})")
            connection.execute(f"CREATE TABLE kept ({COLUMNS}, PRIMARY KEY (k))")
            for name in ["logged", "kept"]:
                connection.execute(f"INSERT INTO {name} VALUES {ROWS}")
        yield ours, theirs


def as_view(ours, query):
    if isinstance(created := run(ours, f"CREATE MATERIALIZED VIEW tried AS {query}"), Failure):
        return created
    outcome = run(ours, "SELECT * FROM tried")
    ours.execute("DROP MATERIALIZED VIEW tried")
    return outcome


def test_expressions_and_queries_agree_in_reads_and_in_views(both):
    ours, theirs = both
    wrong, answered = [], []

    def compare(query, outcome, expected):
        if judge(outcome, expected) not in (AGREES, BOTH_FAIL):
            wrong.append(f"{query}\n    ours   {outcome}\n    theirs {expected}")

    for expression in EXPRESSIONS.strip().replace("\n", ";").split(";"):
        expected = run(theirs, query := f"SELECT k, {expression} FROM kept")
        compare(query, run(ours, query), expected)
        if not isinstance(expected, Failure):
            answered.append(f"{expression} AS c{len(answered)}")
    lists = [f"SELECT k, {', '.join(answered[at : at + 40])} FROM {{}}" for at in range(0, len(answered), 40)]
    for query in [*QUERIES, *(query.replace("'{}'", "'{{}}'") for query in lists)]:
        expected = run(theirs, query.format("kept"))
        compare(query, run(ours, query.format("kept")), expected)
        compare(query, as_view(ours, query.format("logged")), expected)
    assert not wrong, "\n".join(wrong)
    for query in REFUSED_QUERIES:
        for outcome in [run(ours, query.format("kept")), as_view(ours, query.format("logged"))]:
            assert judge(outcome, None) == REFUSED, query


def test_a_real_is_printed_as_in_postgresql(both):
    rng = random.Random(1)
    reals = [struct.unpack("f", rng.randbytes(4))[0] for _ in range(2000)] + [rng.randrange(10**power) for power in range(1, 12) for _ in range(200)]
    query = f"SELECT x::real FROM (VALUES {', '.join(f'({str(real)!r}::float8)' for real in reals)}) t (x)"
    assert run(both[0], query) == run(both[1], query)


def test_writes_are_checked_and_converted_as_in_postgresql(both):
    ours, theirs = both
    for statement in WRITES:
        assert judge(run(ours, statement), run(theirs, statement)) in (AGREES, BOTH_FAIL), statement
    everything = "SELECT k, v::text, c, wide, s, r, n, u, j FROM kept"
    assert run(ours, everything) == run(theirs, everything)
    for connection in both:
        values = [20, "a", 5, Decimal("1.0"), uuid.UUID(ONE), Jsonb({"a": [1]}), 0.1]
        connection.execute("INSERT INTO kept (k, c, s, n, u, j, r) VALUES (%b, %b, %b, %b, %b, %b, %b)", values)

    def in_binary(connection):
        return connection.execute(f"{everything} WHERE u = ANY (%s) ORDER BY k", [[uuid.UUID(ONE)]], binary=True).fetchall()

    def copied(connection):
        with connection.cursor().copy(f"COPY ({everything} ORDER BY k) TO STDOUT") as copy:
            return b"".join(copy)

    assert in_binary(ours) == in_binary(theirs) and copied(ours) == copied(theirs)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="numeric"):
        ours.execute("CREATE TABLE keyed (n NUMERIC PRIMARY KEY)")


def arrow(**columns):
    table, sink = pa.table(columns), io.BytesIO()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue(), "application/vnd.apache.arrow.stream"


def test_every_format_brings_values_to_one_form_and_refuses_those_that_do_not_fit(cluster):
    cluster.sql(f"CREATE STREAM posted ({COLUMNS})")
    cluster.sql("CREATE MATERIALIZED VIEW forms AS SELECT v, c, s, r, n::text, u::text, j::text, count(*) FROM posted GROUP BY 1, 2, 3, 4, 5, 6, 7")
    record = {"v": "abcd  ", "c": "a", "s": 7, "r": 0.1, "n": "1.50", "u": ONE.upper(), "j": {"b": 1, "a": 2}}
    good = [
        (json.dumps(record).encode(), NDJSON),
        (f'v,c,s,r,n,u,j\nabcd  ,a,7,0.1,1.50,{ONE},"{{""b"":1,""a"":2}}"\n'.encode(), "text/csv"),
        arrow(**{name: [value] for name, value in record.items()} | {"r": pa.array([0.1], pa.float32()), "n": [Decimal("1.50")], "j": ['{"b":1,"a":2}']}),
    ]
    for sequence, (body, kind) in enumerate(good):
        assert cluster.post("posted", "p", f"{sequence}&wait=visible", body, kind)[0] == 200
    assert cluster.sql("SELECT * FROM forms") == [("abcd", "a   ", 7, 0.1, "1.50", ONE, '{"a": 2, "b": 1}', 3)]
    for name, value in [("v", "abcde"), ("c", "abcde"), ("s", 32768), ("r", 1e39), ("n", "NaN"), ("u", "abc")]:
        for body, kind in [(json.dumps({name: value}).encode(), NDJSON), arrow(**{name: pa.array([value], pa.int32() if name == "s" else None)})]:
            status, answer = cluster.post("posted", "p", 3, body, kind)
            assert status == 400 and f'row 1, column "{name}"' in answer["error"], (name, kind, answer)
