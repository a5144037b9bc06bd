"""Queries that do not yet mean what they should. See journal/bug-failing-rows-in-rewrites.md."""

import itertools

import pytest

from support.differential.compare import run
from support.harness import eventually
from support.stalls import known_issue

NAMES = (f"v{number}" for number in itertools.count())


@pytest.fixture(scope="module", autouse=True)
def requests(cluster):
    cluster.sql("CREATE TABLE requests (id INT PRIMARY KEY, machine TEXT); CREATE TABLE machines (id INT PRIMARY KEY)")
    cluster.sql("INSERT INTO requests VALUES (1, '1'), (2, '6'), (3, 'oops'); INSERT INTO machines VALUES (1)")


def as_view(cluster, query, on_error):
    name = next(NAMES)
    cluster.sql(f"CREATE MATERIALIZED VIEW {name} WITH (on_error = '{on_error}') AS {query}")
    return sorted(cluster.sql(f"SELECT * FROM {name}"))


@known_issue("only the inner view in which it fails leaves it out")
@pytest.mark.parametrize(
    "query, rows",
    [
        ("SELECT id FROM requests r WHERE NOT EXISTS (SELECT FROM machines m WHERE m.id = r.machine::int)", [(2,)]),
        ("SELECT count(*) FROM requests GROUP BY ROLLUP (machine::int)", [(1,), (1,), (2,)]),
        ("SELECT id, sum(machine::int) OVER () FROM requests", [(1, 7), (2, 7)]),
    ],
)
def test_a_skipped_record_is_left_out_of_the_whole_view(cluster, query, rows):
    assert as_view(cluster, query, "skip") == rows


@known_issue("a subquery's select list is computed before the join")
def test_a_read_does_not_fail_on_a_row_that_joins_nothing(cluster):
    assert cluster.sql("SELECT n FROM machines JOIN (SELECT id, machine::int AS n FROM requests) r USING (id)") == [(1,)]


@known_issue("an inner view computes a subquery's whole select list")
def test_a_view_does_not_fail_on_a_column_that_nothing_reads(cluster):
    query = "SELECT id FROM (SELECT id, 1 / (sum(id) - 1) AS unread FROM requests GROUP BY id) r"
    assert as_view(cluster, query, "fail") == [(1,), (2,), (3,)]


@known_issue("an OID is held as a BIGINT")
def test_an_oid_is_a_string_in_json(cluster):
    assert cluster.sql("SELECT to_jsonb(7::oid)::text") == [('"7"',)]


@known_issue("a kept search passes over a failing group that ranks too low")
def test_a_kept_read_fails_if_a_plain_one_does(cluster):
    query = "SELECT k, rate FROM rates ORDER BY peak DESC, k LIMIT 5"
    cluster.sql("CREATE STREAM s (k INT, d INT, y INT)")
    cluster.sql("CREATE MATERIALIZED VIEW rates AS SELECT k, 1000 / sum(d) AS rate, max(y) AS peak FROM s GROUP BY k")
    cluster.sql("INSERT INTO s SELECT i, 1, i * 7919 % 100003 FROM generate_series(1, 50000) i")
    with cluster.connect() as connection:
        connection.execute("SET keep_reads = 0")
        eventually(lambda: run(connection, query) and ("live",) in cluster.sql("SELECT state FROM skewproof.kept_reads"))
        connection.execute("INSERT INTO s VALUES (0, 0, 5)")
        kept = run(connection, query)
        connection.execute("SET keep_reads = off")
        assert kept == run(connection, query)
