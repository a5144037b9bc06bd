"""A write's reply is true: a success is in the next read, and an error left nothing or says 08007."""

import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from support.harness import eventually, patiently

UNKNOWN = "08007"


def attempt(connection, statement):
    """The statement's SQLSTATE, or None if it succeeded."""
    try:
        if statement.startswith("COPY"):
            command, _, row = statement.partition(": ")
            with connection.cursor().copy(command) as copy:
                copy.write(row + "\n")
        else:
            connection.execute(statement)
    except psycopg.Error as error:
        assert error.sqlstate, error
        return error.sqlstate


def settle(cluster, relation):
    """Returns once every earlier write of gateway 0 to `relation` can be read, as they share a partition."""
    patiently(lambda: cluster.sql(f"INSERT INTO {relation} VALUES (-1)"))


def test_a_write_that_is_interrupted_while_it_waits_to_be_seen_says_unknown(cluster):
    cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW seen AS SELECT k FROM s")
    coordinators = [node["id"] for node in cluster.nodes("coordinator")]
    codes = {}

    def interrupt(key, statement, how):
        with cluster.connect() as connection, ThreadPoolExecutor() as pool:
            if how == "timeout":
                connection.execute(f"BEGIN; {statement}; SET statement_timeout = '500ms'")
                statement = "COMMIT"
            running = pool.submit(attempt, connection, statement)
            # A cancel that overtakes its statement is lost, so it is repeated.
            while not wait([running], timeout=0.5).done:
                if how == "cancel":
                    connection.cancel_safe()
            codes[key] = running.result()

    for name in coordinators:
        cluster.kill(name, signal.SIGSTOP)
    try:
        interrupt(1, "INSERT INTO s VALUES (1)", "timeout")
        interrupt(2, "INSERT INTO s VALUES (2)", "cancel")
        interrupt(3, "COPY s FROM STDIN: 3", "cancel")
        interrupt("made", "CREATE MATERIALIZED VIEW made AS SELECT count(*) FROM s", "cancel")
    finally:
        for name in coordinators:
            cluster.kill(name, signal.SIGCONT)
    settle(cluster, "s")
    found = {key for (key,) in cluster.sql("SELECT k FROM seen") + cluster.sql("SELECT matviewname FROM pg_matviews")}
    assert all(code == UNKNOWN for key, code in codes.items() if key in found), codes
    assert None not in codes.values(), codes


def test_every_reply_is_true_when_cancels_and_timeouts_come_at_drawn_moments(cluster):
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY)")

    def exists(connection, query):
        return bool(patiently(lambda: connection.execute(query).fetchall()))

    def write(seed):
        draw, refused = random.Random(seed), []
        with cluster.connect(0) as writer, cluster.connect(1) as reader:
            for key in range(seed * 1000, seed * 1000 + 125):
                row = f"SELECT 1 FROM t WHERE k = {key}"
                statement, effect = draw.choice(
                    [(f"INSERT INTO t VALUES ({key})", row), (f"COPY t FROM STDIN: {key}", row)] * 5
                    + [(f"CREATE VIEW v{key} AS SELECT 1", f"SELECT 1 FROM pg_views WHERE viewname = 'v{key}'")]
                )
                delay, is_timeout = 2 ** draw.uniform(0, 8), draw.random() < 0.5
                eventually(lambda: attempt(writer, f"SET statement_timeout = {round(delay) * is_timeout}") is None)
                cancel = threading.Timer(delay / 1000, lambda: is_timeout or writer.cancel_safe())
                cancel.start()
                code = attempt(writer, statement)
                cancel.cancel()
                cancel.join()
                if code is None:
                    assert exists(reader, effect), statement
                elif code != UNKNOWN:
                    refused.append((statement, code, effect))
        return refused

    with ThreadPoolExecutor(8) as pool:
        refused = sum(pool.map(write, range(8)), [])
    settle(cluster, "t")
    with cluster.connect() as reader:
        assert [(statement, code) for statement, code, effect in refused if exists(reader, effect)] == []


def test_a_copy_that_fails_after_250_megabytes_has_saved_nothing(cluster):
    cluster.sql("CREATE STREAM wide (k INT, t TEXT)")
    cluster.sql("CREATE MATERIALIZED VIEW width AS SELECT count(*) AS n FROM wide")
    rows = ("1\t" + "x" * 100_000 + "\n").encode() * 10

    def copy_then_fail():
        with cluster.connect() as connection, connection.cursor().copy("COPY wide FROM STDIN") as copy:
            for _ in range(250):
                copy.write(rows)
            copy.write("not a number\tx\n")

    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match="in row 2501"):
        patiently(copy_then_fail)
    patiently(lambda: cluster.sql("INSERT INTO wide VALUES (2, 'after')"))
    assert patiently(lambda: cluster.sql("SELECT n FROM width")) == [(1,)]
    cluster.sql("DROP MATERIALIZED VIEW width")
    cluster.sql("DROP STREAM wide")


def test_an_error_takes_back_the_earlier_writes_of_its_string_or_pipeline(cluster):
    cluster.sql("CREATE TABLE earlier (k INT PRIMARY KEY)")

    def rows_after(action):
        def run():
            with cluster.connect() as connection, pytest.raises(psycopg.errors.DivisionByZero):
                action(connection)

        patiently(run)
        settle(cluster, "earlier")
        return cluster.sql("SELECT k FROM earlier WHERE k > 0")

    insert = "INSERT INTO earlier SELECT 1 / %s"
    assert rows_after(lambda it: it.execute(f"{insert % 1}; {insert % 0}")) == []
    assert rows_after(lambda it: it.cursor().executemany(insert, [(1,), (0,)])) == []
    assert rows_after(lambda it: (it.execute(insert % 1), it.execute(f"SELECT 1; {insert % 0}"))) == [(1,)]
