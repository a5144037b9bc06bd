"""An UPDATE that changes keys loses no row: it does what PostgreSQL does, or is refused and changes nothing."""

import pytest
from psycopg import errors

from support.beside_postgres import outcome
from support.postgres import Postgres

# For each table: its columns, its rows, and the changes to try in turn.
TABLES = {
    "plain": (
        "id INT PRIMARY KEY, v INT",
        "(1, 1), (2, 2), (3, 3)",
        ["id = 7", "id = 2 WHERE id = 1", "id = id", "id = 9 WHERE id = 1", "id = 9 - id % 3 * 10 WHERE id < 9"],
    ),
    '"Two keys"': (
        '"A" TEXT, b DECIMAL(6,2), v INT, PRIMARY KEY (b, "A")',
        "('x', 1, 1), ('y', 1, 2), ('x', 2.5, 3)",
        ["\"A\" = 'x' WHERE v = 2", "b = 2.499 WHERE v = 1", "b = 2.5 WHERE v = 2"],
    ),
    "short": ("k VARCHAR(1) PRIMARY KEY, v INT", "('a', 1), ('b', 2)", ["k = 'b ' WHERE v = 1", "k = 'c ' WHERE v = 1"]),
    "padded": ("k CHAR(2) PRIMARY KEY, v INT", "('a', 1), ('b', 2)", ["k = 'b' WHERE v = 1", "k = 'c' WHERE v = 1"]),
    "floats": ("k FLOAT8 PRIMARY KEY, v INT", "(0, 1), ('NaN', 2), (5, 3)", ["k = '-0' WHERE v = 3", "k = 'NaN' WHERE v = 3"]),
}


def test_an_update_of_keys_does_what_it_does_in_postgresql(cluster):
    with Postgres() as server, server.connect() as theirs, cluster.connect() as ours:
        for table, (columns, rows, changes) in TABLES.items():
            setup = [f"CREATE TABLE {table} ({columns})", f"INSERT INTO {table} VALUES {rows}"]
            for statement in [*setup, *(f"UPDATE {table} SET {change}" for change in changes)]:
                assert outcome(ours, statement) == outcome(theirs, statement), statement
                read = f"SELECT * FROM {table} ORDER BY v"
                assert repr(ours.execute(read).fetchall()) == repr(theirs.execute(read).fetchall()), statement


def test_rows_move_onto_each_others_keys_although_those_are_shortened_to_fit(cluster):
    letters = "abcdefghijklmnopqrstuvwxy"
    cluster.sql("CREATE TABLE lettered (k VARCHAR(1) PRIMARY KEY, next TEXT)")
    cluster.sql("INSERT INTO lettered VALUES " + ", ".join(f"('{it}', '{chr(ord(it) + 1)} ')" for it in letters))
    cluster.sql("UPDATE lettered SET k = next")
    assert cluster.sql("SELECT k FROM lettered ORDER BY k") == [(chr(ord(it) + 1),) for it in letters]


def test_a_row_with_a_version_cannot_move_to_a_key_whose_version_may_be_greater(cluster):
    cluster.sql("CREATE TABLE versioned (id INT PRIMARY KEY, ts INT) WITH (version_column = 'ts')")
    cluster.sql("INSERT INTO versioned VALUES (3, 10), (5, 1); DELETE FROM versioned WHERE id = 3")
    with pytest.raises(errors.FeatureNotSupported, match="key of a table that has a version column"):
        cluster.sql("UPDATE versioned SET id = 3, ts = ts + 1")
    cluster.sql("UPDATE versioned SET id = 5, ts = ts + 1")
    assert cluster.sql("SELECT * FROM versioned") == [(5, 2)]
