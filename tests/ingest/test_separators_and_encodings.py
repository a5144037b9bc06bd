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


def test_copy_does_not_take_a_file_in_utf16_for_a_header_alone(cluster):
    """psql cuts each line at its first zero byte."""
    cluster.sql("CREATE TABLE hosts (id INT PRIMARY KEY, name TEXT)")
    lines = "id,name\r\n1,ash\r\n".encode("utf-16").splitlines(keepends=True)
    with cluster.connect() as connection, pytest.raises(psycopg.errors.CharacterNotInRepertoire):
        with connection.cursor().copy("COPY hosts FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(b"".join(it.partition(b"\0")[0] for it in lines))
