"""The cases in which a second check of docs/changing/promises.md found promises broken, as that check wrote them.

Every expected answer is PostgreSQL 15's. Refusing a statement by name passes too, since docs/using/sql.md allows that.
"""

import itertools
import time
from collections import Counter

import pytest
from psycopg import errors

from support.harness import Cluster, eventually, patiently

NAMES = (f"made_{number}" for number in itertools.count())


def write(cluster, *statements):
    for statement in statements:
        patiently(lambda: cluster.sql(statement))


def read(cluster, query):
    return patiently(lambda: cluster.sql(query))


@pytest.fixture(scope="module")
def filled(cluster):
    write(
        cluster,
        "CREATE TABLE t (id INT PRIMARY KEY, a INT, n NUMERIC)",
        "CREATE TABLE u (id INT PRIMARY KEY, a INT)",
        "INSERT INTO t VALUES (1, 1, 1.0), (2, 2, 1.00), (3, 3, NULL)",
        "INSERT INTO u VALUES (1, 1), (2, 2), (3, 2)",
    )
    return cluster


def check_view(cluster, query, expected):
    name = next(NAMES)
    try:
        write(cluster, f"CREATE MATERIALIZED VIEW {name} AS {query}")
    except errors.FeatureNotSupported:
        return
    found = read(cluster, f"SELECT * FROM {name}")
    write(cluster, f"DROP MATERIALIZED VIEW {name}")
    assert Counter(found) == Counter(expected)


# See journal/bug-rewritten-subqueries.md.
SUBQUERIES = {
    "no keys": (
        "SELECT id, (SELECT count(*) FROM u WHERE u.a = t.a GROUP BY ()) FROM t",
        [(1, 1), (2, 2), (3, 0)],
    ),
    "ties after an offset": (
        "SELECT id, x.a FROM t, LATERAL (SELECT a FROM u WHERE u.a = t.a ORDER BY a OFFSET 1 FETCH FIRST 1 ROW WITH TIES) x",
        [(2, 2)],
    ),
    "a limit after parentheses": (
        "SELECT id FROM t WHERE a IN ((SELECT a FROM u ORDER BY a DESC) LIMIT 1)",
        [(2,)],
    ),
    "a captured name": (
        "SELECT id, (WITH w AS (SELECT id FROM u WHERE u.a = t.a) SELECT (SELECT count(*) FROM w) FROM u t WHERE t.id = 1) FROM t",
        [(1, 1), (2, 2), (3, 0)],
    ),
    "an empty set of values": (
        "SELECT id FROM t WHERE EXISTS (SELECT generate_series(2, u.id) FROM u WHERE u.a = t.a)",
        [(2,)],
    ),
    "an aggregate in the order": (
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.a = t.a ORDER BY count(*))",
        [(1,), (2,), (3,)],
    ),
    "equal outer values": (
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.id < scale(t.n))",
        [(2,)],
    ),
    "a correlated outer join": (
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u LEFT JOIN u w ON w.a = t.a WHERE w.id IS NULL)",
        [(3,)],
    ),
}


@pytest.mark.parametrize("form", SUBQUERIES)
def test_a_view_with_a_rare_subquery_has_postgresqls_rows(filled, form):
    check_view(filled, *SUBQUERIES[form])


# See journal/bug-rollup-keys.md.
GROUPING_SETS = {
    "one column under two names": (
        "SELECT k, a FROM (SELECT a AS k, a FROM t WHERE id = 1) x GROUP BY ROLLUP (k, a)",
        [(1, 1), (1, None), (None, None)],
    ),
    "a constant": (
        "SELECT 5 AS k, count(*) FROM t GROUP BY ROLLUP (1)",
        [(5, 3), (None, 3)],
    ),
    "another spelling": (
        "SELECT CAST(a AS bigint) FROM t WHERE id = 1 GROUP BY a, ROLLUP (a::bigint)",
        [(1,), (None,)],
    ),
}


@pytest.mark.parametrize("form", GROUPING_SETS)
def test_a_key_is_null_in_the_grouping_sets_that_lack_it(filled, form):
    check_view(filled, *GROUPING_SETS[form])


def test_not_binds_less_tightly_than_is(filled):
    check_view(filled, "SELECT id FROM t WHERE id = 1 AND NOT EXISTS (SELECT 1 FROM u) IS NULL", [(1,)])


# See journal/bug-insert-types.md.
INSERTS = {
    "a constant after a star": ("INSERT INTO {} SELECT *, '007' FROM (SELECT 1) one", [(1, "007")]),
    "rows of different types": (
        "INSERT INTO {} VALUES (9007199254740993, 'x', (SELECT 1)), (2::float8, 'y', 1)",
        [(2, "y"), (9007199254740993, "x")],
    ),
}


@pytest.mark.parametrize("form", INSERTS)
def test_an_insert_stores_the_values_that_it_was_given(cluster, form):
    name, (statement, expected) = next(NAMES), INSERTS[form]
    write(cluster, f"CREATE TABLE {name} (a BIGINT, b TEXT, c INT)")
    try:
        write(cluster, statement.format(name))
    except errors.FeatureNotSupported:
        return
    assert read(cluster, f"SELECT a, b FROM {name} ORDER BY a") == expected


def test_truncating_a_partition_does_not_empty_the_table(cluster):
    name = next(NAMES)
    write(cluster, f"CREATE TABLE {name} (a INT)", f"INSERT INTO {name} VALUES (1), (2)")
    with pytest.raises((errors.FeatureNotSupported, errors.SyntaxError)):
        write(cluster, f"TRUNCATE {name} PARTITION (a = 2)")
    assert read(cluster, f"SELECT count(*) FROM {name}") == [(2,)]


def test_a_copy_whose_lines_end_in_carriage_returns_saves_them_or_fails(cluster):
    name = next(NAMES)
    write(cluster, f"CREATE TABLE {name} (a INT)")

    def copy_in():
        with cluster.connect() as connection, connection.cursor().copy(f"COPY {name} FROM STDIN CSV HEADER") as copy:
            copy.write(b"a\r1\r2\r")

    try:
        patiently(copy_in)
    except (errors.FeatureNotSupported, errors.BadCopyFileFormat):
        return
    assert read(cluster, f"SELECT a FROM {name} ORDER BY a") == [(1,), (2,)]


@pytest.mark.parametrize("form, expected", [("csv", b'"{a,""b\tc""}"\n'), ("text", b'{a,"b\\tc"}\n')], ids=["csv", "text"])
def test_an_array_is_one_field_of_a_copy(cluster, form, expected):
    statement = f"COPY (SELECT ARRAY['a', E'b\\tc']) TO STDOUT WITH (FORMAT {form})"
    with cluster.connect() as connection, connection.cursor().copy(statement) as copy:
        assert b"".join(copy) == expected


@pytest.mark.parametrize("having, where", [("true", "q > 0"), ("12 / (t.a - u.a) > 0", "true")], ids=["filter", "having"])
def test_a_condition_on_a_key_of_two_tables_meets_its_failure(filled, having, where):
    name = next(NAMES)
    write(filled, f"CREATE MATERIALIZED VIEW {name} AS SELECT 12 / (t.a - u.a) AS q FROM t JOIN u USING (id) GROUP BY 1 HAVING {having}")
    with pytest.raises(errors.DivisionByZero):
        read(filled, f"SELECT * FROM {name} WHERE {where}")


def test_a_subscription_to_a_plain_view_follows_its_replacement_or_ends(filled):
    write(filled, "CREATE VIEW chosen AS SELECT id FROM t WHERE a = 1")
    with filled.connect() as connection:
        try:
            with connection.cursor().copy("COPY (SUBSCRIBE (SELECT id FROM chosen)) TO STDOUT") as copy:
                lines, rows = copy.rows(), Counter()
                rows.update([next(lines)[2]])
                write(filled, "CREATE OR REPLACE VIEW chosen AS SELECT id FROM t WHERE a = 2")
                write(filled, "UPDATE u SET a = a")  # This makes a later version.
                [(replaced,)] = read(filled, "SELECT current_version()")
                for version, diff, row in lines:
                    rows[row] += int(diff)
                    if diff == "0" and int(version) >= replaced:
                        break
                connection.close()
                assert list(rows.elements()) == ["2"]
        except (errors.UndefinedTable, errors.ObjectNotInPrerequisiteState, errors.SerializationFailure, errors.FeatureNotSupported):
            pass


def test_small_views_with_a_range_outlive_many_rows_that_none_of_them_selects(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 20, "--checkpoint-interval-ms", 400) as cluster:
        view = "CREATE MATERIALIZED VIEW v{0} AS SELECT count(*) FROM s WHERE k = {0} AND at > now() - INTERVAL '1 second'"
        write(cluster, "CREATE STREAM s (k INT, at TIMESTAMPTZ) WITH (retention = '2 seconds')", *map(view.format, range(8)))
        write(cluster, "INSERT INTO s VALUES (7, '2999-01-01')")

        def is_trimmed():
            name = next(NAMES)
            write(cluster, "INSERT INTO s VALUES (-1, now())")
            try:
                write(cluster, f"CREATE MATERIALIZED VIEW {name} AS SELECT count(*) FROM s", f"DROP MATERIALIZED VIEW {name} FORCE")
            except errors.ObjectNotInPrerequisiteState:
                return True
            time.sleep(3)  # Each new view holds the log back for a few checkpoints.

        eventually(is_trimmed)
        for first in range(100, 1_500_000, 100_000):
            write(cluster, f"INSERT INTO s SELECT i, '2999-01-01' FROM generate_series({first}, {first + 99_999}) i")
        assert read(cluster, "SELECT * FROM v7") == [(1,)]
