"""A read whose plan is remembered gives what it would give if it were planned afresh."""

import psycopg
import pytest

CONSTANTS = [
    *["1", "2", "-1", "- 2", "0", "32768", "2147483648", "-2147483648", "9223372036854775808", "1.0", "1.5", "0.1", "1e0"],
    *["'1'", "' 2'", "'a'", "'a '", "'it''s'", "''", "'1.5'", "'NaN'", "'t'", "NULL", "'2024-01-01'", "'2024-01-01 09:00+09'"],
]
COLUMNS = {
    "i": "INT PRIMARY KEY",
    "s": "SMALLINT",
    "b": "BIGINT",
    "n": "NUMERIC(4, 1)",
    "r": "REAL",
    "t": "TEXT",
    "c": "CHAR(3)",
    "v": "VARCHAR(1)",
    "d": "DATE",
    "z": "TIMESTAMPTZ",
}


@pytest.fixture(scope="module", autouse=True)
def things(cluster):
    cluster.sql(f"CREATE TABLE things ({', '.join(map(' '.join, COLUMNS.items()))})")
    cluster.sql("""INSERT INTO things VALUES
        (1, 1, 2147483648, 1.5, 0.1, 'a', 'a', 'a', '2024-01-01', '2024-01-01 00:00Z'),
        (2, -2, 1, 1, 1.5, 'it''s', '1', '1', '2024-01-02', '2024-01-01 00:00+09'),
        (-1, 0, -2147483648, 0.1, 1, 'a ', '', '', NULL, NULL)""")


def outcome(db, query):
    try:
        cursor = db.execute(query, prepare=False)
        return [(column.name, column.type_code) for column in cursor.description], sorted(cursor.fetchall())
    except psycopg.Error as error:
        return error.sqlstate


def assert_as_if_new(db, query):
    """A text with a comment is never remembered."""
    expected = outcome(db, f"{query} /* afresh */")
    assert [outcome(db, query) for _ in range(2)] == [expected] * 2, query


@pytest.mark.parametrize("column", COLUMNS)
def test_a_constant_may_change(cluster, column):
    with cluster.connect() as db:
        for shape in ["SELECT i FROM things WHERE {} = {}", "SELECT i, 7 FROM things WHERE i > -5 AND {} < {} LIMIT 9"]:
            for constant in CONSTANTS:
                assert_as_if_new(db, shape.format(column, constant))


@pytest.mark.parametrize(
    "shape",
    [
        "SELECT i + {} FROM things WHERE i = 1",
        "SELECT i, s FROM things WHERE i > -5 ORDER BY {} LIMIT 1",
        "SELECT i FROM things WHERE i > -5 ORDER BY i LIMIT {}",
        "SELECT i FROM things WHERE i = 1 AND i = {}",
        "SELECT i FROM things WHERE i = 3 - {}",
        "SELECT count(*) FROM things WHERE i >= {}",
    ],
)
def test_a_constant_elsewhere_may_change(cluster, shape):
    with cluster.connect() as db:
        for constant in CONSTANTS[:12]:
            assert_as_if_new(db, shape.format(constant))


def test_a_plan_follows_the_session(cluster):
    queries = ["SELECT i FROM things WHERE z = '2024-01-01'", "SELECT z::date FROM things WHERE i = 2"]
    queries.append("SELECT current_setting('application_name') FROM things WHERE i = 1")
    with cluster.connect() as db:
        for setting in ["timezone = 'UTC'", "timezone = 'Asia/Tokyo'", "application_name = x", "search_path = pg_catalog"]:
            db.execute(f"SET {setting}")
            for query in queries:
                assert_as_if_new(db, query)


@pytest.mark.parametrize("value", ["now()", "current_version()", "(SELECT max(s) FROM things)"])
def test_what_changes_by_itself_is_not_remembered(cluster, value):
    seen = set()
    for _ in range(3):
        cluster.sql("UPDATE things SET s = s + 1 WHERE i = 1")
        seen.update(cluster.sql(f"SELECT {value} FROM things WHERE i = 1"))
    assert len(seen) == 3


def test_a_plan_follows_the_catalog(cluster):
    query = "SELECT * FROM named WHERE i = 1"
    with cluster.connect() as db:
        for change in [
            "CREATE VIEW named AS SELECT i, t FROM things",
            "CREATE OR REPLACE VIEW named AS SELECT i, t || '!' AS t FROM things",
            "BEGIN; DROP VIEW named; CREATE VIEW named AS SELECT i FROM things",
            "ROLLBACK",
            "DROP VIEW named",
            "CREATE TABLE named (i INT PRIMARY KEY)",
            "BEGIN; INSERT INTO named VALUES (1)",
        ]:
            db.execute(change)
            assert_as_if_new(db, query)


@pytest.mark.parametrize(
    "shape",
    [
        "SELECT s, count(*) FROM things WHERE i BETWEEN {} AND {} GROUP BY s",
        "SELECT i FROM things GROUP BY i HAVING max(s) >= {} AND i <> {}",
        "SELECT x.i FROM things x JOIN things y ON x.i = y.i AND y.s > {} WHERE x.i = {}",
        "SELECT x.i, y.i IS NULL FROM things x LEFT JOIN things y ON y.i = {} WHERE x.i NOT IN (7, {})",
        "SELECT * FROM (SELECT i FROM things UNION ALL SELECT 1) u WHERE i = {} OR i < {}",
        "WITH w AS (SELECT i FROM things WHERE i > {}) SELECT * FROM w, w AS v WHERE {} >= w.i",
        "SELECT i > {}, count(*) FROM things GROUP BY ROLLUP (1) HAVING i > {}",
        "SELECT (SELECT count(*) FROM things WHERE i > {}), (SELECT count(*) FROM things WHERE i > {})",
        "  SELECT 'é', i\nFROM things WHERE 'é' <> t AND i IN ({}, 9) ORDER BY i LIMIT 1 + {}",
    ],
)
def test_a_slot_serves_every_value_wherever_it_is(cluster, shape):
    with cluster.connect() as db:
        for constants in [(1, 1), (2, 2), (1, 2), (-1, 2), (2, 1), (1, -1), (0, 1.5), (2147483648, 1), (0, 0)]:
            assert_as_if_new(db, shape.format(*constants))


def test_a_prepared_read_serves_every_value(cluster):
    query = "SELECT i, %s::text FROM things WHERE b <> %s AND t IN (%s, 'none') ORDER BY i"
    with cluster.connect() as db:
        for values in [("x", 1, "a"), ("x", 2**31, "a"), ("y", 2, "it's"), ("x", 2, "a "), ("x", None, "a"), ("x", 3, "a")] * 2:
            expected = db.execute(f"{query} /* afresh */", values, prepare=False).fetchall()
            assert db.execute(query, values, prepare=True).fetchall() == expected
        assert expected == [(1, "x")]


def test_a_definition_cannot_use_a_parameter(cluster):
    with cluster.connect() as db, pytest.raises(psycopg.errors.UndefinedParameter):
        db.execute("CREATE MATERIALIZED VIEW one AS SELECT i FROM things WHERE i = %s", [1])
