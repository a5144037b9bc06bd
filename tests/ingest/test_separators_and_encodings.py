"""Options of COPY and names of encodings, which are accepted or refused as PostgreSQL does."""

import psycopg
import pytest


@pytest.mark.parametrize(
    "options",
    [
        *(f"DELIMITER {it}" for it in ["'n'", "'1'", "'.'", r"'\'", "'\n'", "'N'"]),
        "FORMAT csv, DELIMITER '\"'",
        "FORMAT csv, NULL 'a,b'",
        "FORMAT csv, NULL '\"\"'",
        "NULL 'a\nb'",
    ],
)
def test_copy_refuses_a_separator_that_would_make_its_output_unreadable(cluster, options):
    with cluster.connect() as connection, pytest.raises(psycopg.errors.InvalidParameterValue):
        with connection.cursor().copy(f"COPY (SELECT 'n', NULL) TO STDOUT ({options})") as copy:
            list(copy)


@pytest.mark.parametrize("options, line", [("DELIMITER '|'", b"n|\\N\n"), ("FORMAT csv, DELIMITER 'n'", b'"n"n\n')])
def test_copy_takes_other_separators(cluster, options, line):
    with cluster.connect() as connection, connection.cursor().copy(f"COPY (SELECT 'n', NULL) TO STDOUT ({options})") as copy:
        assert b"".join(copy) == line


@pytest.mark.parametrize("name", ["'''utf-8'''", "'UTF_8'", "UNICODE", "'SQL_ASCII'", "DEFAULT"])
def test_utf8_has_all_its_spellings(cluster, name):
    """The first is asyncpg's, as PgBouncer passes it on."""
    with cluster.connect() as connection:
        connection.execute(f"SET client_encoding = {name}")
