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


def run(statement, portal="", rows=0):
    return message("B", portal, statement, bytes(6)) + message("E", portal, struct.pack("!i", rows))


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
