"""The same bytes of PostgreSQL's protocol, sent to us and to PostgreSQL. See journal/bug-cancelled-copy.md and journal/bug-session-leftovers.md."""

import socket
import struct

import psycopg
import pytest

from support.harness import PATIENCE, patiently
from support.postgres import Postgres

TABLE = "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2)"


def message(tag, *parts):
    body = b"".join(part.encode() + b"\0" if isinstance(part, str) else part for part in parts)
    return tag.encode() + struct.pack("!i", len(body) + 4) + body


def query(sql):
    return message("Q", sql)


def parse(name, sql):
    return message("P", name, sql, bytes(2))


def bind(statement, portal):
    return message("B", portal, statement, bytes(6))


def execute(portal, rows=0):
    return message("E", portal, struct.pack("!i", rows))


def run(statement, portal="", rows=0):
    return bind(statement, portal) + execute(portal, rows)


SYNC = message("S")


class Wire:
    """Takes over the socket of a connection that has logged in."""

    def __init__(self, connection):
        self.socket = socket.socket(fileno=socket.dup(connection.fileno()))
        self.socket.settimeout(PATIENCE)
        self.input = self.socket.makefile("rb")

    def until(self, last=b"Z"):
        """The errors' codes, the rows and the commands' tags that come before a message."""
        seen = []
        while True:
            tag, length = struct.unpack("!ci", self.input.read(5))
            body = self.input.read(length - 4)
            if tag == last:
                return seen
            if tag == b"E":
                seen += [field[1:] for field in body.split(b"\0") if field.startswith(b"C")]
            elif tag in b"CD":
                seen.append(body)

    def ask(self, request):
        self.socket.sendall(request)
        return self.until()


@pytest.fixture(scope="module")
def postgres(cluster):
    patiently(lambda: cluster.sql(TABLE))
    with Postgres() as server:
        with server.connect() as connection:
            connection.execute(TABLE)
        yield server


CONVERSATIONS = {
    "a failed Parse": [parse("", "SELECT 1") + run("") + SYNC, parse("", "SELEC 2") + SYNC, run("") + SYNC],
    "a query after a Parse": [parse("", "SELECT 1") + SYNC, query("SELECT 2"), run("") + SYNC],
    "a portal of a failed transaction": [
        query("BEGIN"),
        parse("", "SELECT id FROM t ORDER BY id") + run("", "p", 1) + SYNC,
        query("SELECT 1 / 0"),
        message("E", "p", bytes(4)) + SYNC,
    ],
    "a portal that is bound before a deletion": [
        query("BEGIN"),
        parse("", "SELECT id FROM t ORDER BY id") + bind("", "p") + SYNC,
        query("DELETE FROM t"),
        execute("p") + SYNC,
    ],
    "the same in one pipeline": [
        query("BEGIN"),
        parse("", "SELECT id FROM t ORDER BY id") + bind("", "p") + parse("", "DELETE FROM t") + run("") + execute("p") + SYNC,
    ],
    "a portal that fails only when it is fetched from": [
        query("BEGIN"),
        parse("", "SELECT 1 / (id - id) FROM t") + bind("", "p") + SYNC,
        query("SELECT 1"),
        execute("p") + SYNC,
    ],
    "a portal that is bound after a savepoint": [
        query("BEGIN"),
        parse("s", "SELECT id FROM t ORDER BY id") + bind("s", "before") + SYNC,
        query("SAVEPOINT s; INSERT INTO t VALUES (3)"),
        bind("s", "after") + SYNC,
        query("ROLLBACK TO s"),
        execute("before") + SYNC,
        execute("after") + SYNC,
    ],
    "a late READ WRITE": [query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"), query("SELECT count(*) FROM t"), query("SET TRANSACTION READ WRITE")],
    "a statement called all": [parse("all", "SELECT 1") + parse("other", "SELECT 2") + SYNC, query('DEALLOCATE "all"'), run("other") + SYNC, run("all") + SYNC],
    "a dotted setting": [query("SET app.x = 1"), query("SHOW app.x"), query("SHOW TRANSACTION ISOLATION LEVEL")],
}


@pytest.mark.parametrize("name", CONVERSATIONS)
def test_a_conversation_goes_as_in_postgresql(cluster, postgres, name):
    def answers(server):
        with server.connect() as connection:
            wire = Wire(connection)
            return [wire.ask(request) for request in CONVERSATIONS[name]]

    assert answers(cluster) == answers(postgres)


@pytest.mark.parametrize("setting", ["search_path = other", "role = nobody"])
def test_a_setting_that_would_be_ignored_is_refused(cluster, setting):
    cluster.sql('SET search_path = "$user", other, public')
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        cluster.sql(f"SET {setting}")


def test_a_copy_ends_at_the_statement_timeout(cluster, postgres):
    with cluster.connect() as connection:
        assert Wire(connection).ask(query("SET statement_timeout = 1000; COPY t FROM STDIN")) == [b"SET\0", b"57014"]


def test_the_data_of_a_cancelled_copy_is_never_taken_for_a_statement(cluster, postgres):
    with cluster.connect() as connection:
        wire = Wire(connection)
        data = message("d", query("DELETE FROM t"))
        wire.socket.sendall(query("COPY t FROM STDIN") + data[:6])
        wire.until(b"G")
        assert cluster.sql(f"SELECT pg_cancel_backend({connection.info.backend_pid})") == [(True,)]
        assert wire.until() == [b"57014"]
        assert wire.ask(data[6:] + message("c") + query("SET app.x = 1")) == [b"SET\0"]
    assert cluster.sql("SELECT count(*) FROM t") == [(2,)]


def test_a_portal_misses_what_another_session_does_after_it_is_bound(cluster):
    cluster.sql("CREATE TABLE bound (id INT PRIMARY KEY); INSERT INTO bound VALUES (1)")
    with cluster.connect() as connection:
        wire = Wire(connection)
        wire.ask(query("BEGIN"))
        wire.ask(parse("", "SELECT id FROM bound") + bind("", "p") + SYNC)
        cluster.sql("DELETE FROM bound")
        assert wire.ask(execute("p") + SYNC)[-1] == b"SELECT 1\0"


def test_a_version_that_was_held_after_a_savepoint_goes_with_it(cluster):
    cluster.sql("CREATE TABLE guarded (id INT PRIMARY KEY)")
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        for count in range(3):
            connection.execute("SAVEPOINT guard; SET TRANSACTION READ ONLY")
            assert connection.execute("SELECT count(*) FROM guarded").fetchall() == [(count,)]
            connection.execute("ROLLBACK TO guard")
            cluster.sql(f"INSERT INTO guarded VALUES ({count})")


@pytest.mark.parametrize("is_array", [False, True])
def test_binary_numerics_are_limited_by_their_digits(cluster, is_array):
    count = 300
    numerics = struct.pack("!i5h", 10, 1, 32767, 0, 0, 1) * count
    array = struct.pack("!5i", 1, 0, 1700, count, 1) + numerics
    types, values = ([1231], struct.pack("!i", len(array)) + array) if is_array else ([1700] * count, numerics)
    prepare = message("P", "", "SELECT 1", struct.pack(f"!h{len(types)}i", len(types), *types))
    with cluster.connect() as connection:
        request = prepare + message("B", "", "", struct.pack("!3h", 1, 1, len(types)), values, bytes(2)) + SYNC
        assert Wire(connection).ask(request) == [b"54000"]


def test_the_null_of_a_copy_is_limited(cluster):
    with cluster.connect() as connection:
        assert Wire(connection).ask(query(f"COPY (SELECT NULL) TO STDOUT (NULL '{'x' * 1025}')")) == [b"54000"]
