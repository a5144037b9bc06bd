"""A statement enters one version or none, whatever its size, and costs no view."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest

from support.harness import BINARY, CSV, Cluster, eventually, patiently

TEXT_BYTES = 10_000


def write(cluster, *statements):
    for statement in statements:
        patiently(lambda: cluster.sql(statement))


def read(cluster, query):
    return patiently(lambda: cluster.sql(query))


def copy_noise(cluster, name, rows, first=0):
    """Copies texts that compress only to half, so that 7,000 of them do not fit in an entry of the log."""
    with cluster.connect() as connection, connection.cursor().copy(f"COPY {name} FROM STDIN") as copy:
        for row in range(first, first + rows):
            copy.write(f"{row}\t{os.urandom(TEXT_BYTES // 2).hex()}\n")


def first_change(cluster, view, action):
    """By how much the view's one number first changes, once `action` has begun."""
    with cluster.connect(1) as connection:
        with connection.cursor().copy(f"COPY (SUBSCRIBE (SELECT n FROM {view})) TO STDOUT") as changes:
            numbers = (int(n) for _, diff, n in changes.rows() if diff == "1")
            before = next(numbers)
            patiently(action)
            after = next(numbers)
            connection.close()
            return after - before


def test_a_statement_of_60_megabytes_enters_one_version(cluster):
    write(cluster, "CREATE STREAM bulky (t TEXT)", "CREATE MATERIALIZED VIEW bulk AS SELECT count(*) AS n FROM bulky")
    insert = f"INSERT INTO bulky SELECT lpad(i::text, {TEXT_BYTES}) FROM generate_series(1, 6000) i"
    assert first_change(cluster, "bulk", lambda: cluster.sql(insert)) == 6000


def test_a_copy_that_is_too_large_for_an_entry_of_the_log_enters_one_version(cluster):
    write(cluster, "CREATE STREAM noise (k INT, t TEXT)", "CREATE MATERIALIZED VIEW heard AS SELECT count(*) AS n FROM noise")
    assert first_change(cluster, "heard", lambda: copy_noise(cluster, "noise", 8000)) == 8000
    write(cluster, "CREATE MATERIALIZED VIEW replayed AS SELECT sum(length(t)) AS n FROM noise")
    assert read(cluster, "SELECT n FROM replayed") == [(8000 * TEXT_BYTES,)]
    subprocess.run([BINARY, "reference", "--cluster", cluster.directory / "cluster.json", "--view", "replayed"], check=True)


def test_changes_of_many_narrow_rows_each_enter_one_version(cluster):
    rows, table = 400_000, "CREATE TABLE narrow (k INT PRIMARY KEY, a INT, b INT, c INT)"
    write(cluster, table, "CREATE MATERIALIZED VIEW total AS SELECT coalesce(sum(a), 0) AS n FROM narrow")
    for statement, change in [
        (f"INSERT INTO narrow SELECT i, 1, i, i FROM generate_series(1, {rows}) i", rows),
        ("UPDATE narrow SET a = 2", rows),
        ("DELETE FROM narrow", -2 * rows),
    ]:
        assert first_change(cluster, "total", lambda: cluster.sql(statement)) == change


def test_a_statement_that_is_too_large_is_refused_and_saves_nothing(cluster):
    write(cluster, "CREATE STREAM vast (t TEXT)", "CREATE MATERIALIZED VIEW extent AS SELECT count(*) AS n FROM vast")
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="nothing was saved.*256 MiB.*DELETE with a WHERE"):
        with cluster.connect() as connection, connection.cursor().copy("COPY vast FROM STDIN") as copy:
            for _ in range(2700):
                copy.write("x" * 100_000 + "\n")
    write(cluster, "INSERT INTO vast VALUES ('')")
    assert read(cluster, "SELECT n FROM extent") == [(1,)]


def test_the_largest_request_enters_one_version_and_a_larger_one_saves_nothing(cluster):
    write(cluster, "CREATE STREAM posted (t TEXT)", "CREATE MATERIALIZED VIEW post AS SELECT count(*) AS n FROM posted")

    def send():
        row = b"x" * TEXT_BYTES + b"\n"
        assert cluster.post("posted", "p", 0, b"t\n" + row * 1700, CSV)[0] in (413, None)
        cluster.produce("posted", "p", 0, b"t\n" + row * 1650, CSV)

    assert first_change(cluster, "post", send) == 1650


def bytes_under(directory):
    total = 0
    for file in directory.rglob("*"):
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def answers(cluster):
    with suppress(psycopg.OperationalError):
        return cluster.sql("SELECT n FROM heard")


def test_a_gateway_that_dies_in_a_statement_saves_all_or_none_and_stalls_nothing(tmp_path):
    rows = 10_000
    with Cluster(tmp_path, "--no-restart", "--checkpoint-interval-ms", 1000, workers=1) as cluster:
        write(cluster, "CREATE STREAM noise (k INT, t TEXT)", "CREATE MATERIALIZED VIEW heard AS SELECT count(*) AS n FROM noise")
        before = bytes_under(tmp_path / "log")
        with ThreadPoolExecutor() as pool:
            pool.submit(patiently, lambda: copy_noise(cluster, "noise", rows))
            eventually(lambda: bytes_under(tmp_path / "log") > before + (8 << 20))
            cluster.kill("gateway-0")
        cluster.revive("gateway-0")
        eventually(lambda: answers(cluster))
        # A gateway of the same name writes to the same partition.
        write(cluster, "INSERT INTO noise VALUES (-1, '')")
        counted = read(cluster, "SELECT n FROM heard")
        assert counted in ([(1,)], [(rows + 1,)])
        newest = "SELECT coalesce(max(version), 0) FROM skewproof.checkpoints"
        [(version,)] = read(cluster, "SELECT current_version()")
        eventually(lambda: read(cluster, newest)[0][0] >= version)
        cluster.crash()
        cluster.start()
        assert read(cluster, "SELECT n FROM heard") == counted


def create_self_joins(cluster, steps):
    """Views that each take two copies of every text in `noise`."""
    for step in steps:
        query = f"SELECT count(*) AS n, count(*) FILTER (WHERE a.t < b.t) AS less FROM noise a JOIN noise b ON a.k = b.k + {step}"
        write(cluster, f"CREATE MATERIALIZED VIEW pairs_{step} AS {query}")


@pytest.mark.parametrize(
    "definition", ["STREAM noise (k INT, t TEXT) WITH (retention = '1 second')", "TABLE noise (k INT PRIMARY KEY, t TEXT)"], ids=["stream", "table"]
)
def test_large_statements_in_a_row_suspend_no_view(tmp_path, definition):
    # One statement's rows for all the views are more than a router's jobs may hold.
    rows, statements, steps = 5000, 3, range(1, 7)
    with Cluster(tmp_path, "--no-restart", "--suspend-after-ms", 600_000, "--checkpoint-interval-ms", 2000, workers=2) as cluster:
        write(cluster, f"CREATE {definition}", "CREATE MATERIALIZED VIEW heard AS SELECT count(*) AS n FROM noise")
        create_self_joins(cluster, steps)
        for statement in range(statements):
            patiently(lambda: copy_noise(cluster, "noise", rows, first=statement * rows))
        for step in steps:
            assert read(cluster, f"SELECT n FROM pairs_{step}") == [(rows * statements - step,)]


def test_a_router_that_dies_with_a_statement_undelivered_loses_none_of_it(tmp_path):
    rows, steps = 8000, range(1, 3)
    with Cluster(tmp_path, "--no-restart", "--suspend-after-ms", 600_000, workers=2) as cluster:
        write(cluster, "CREATE STREAM noise (k INT, t TEXT)")
        create_self_joins(cluster, steps)
        # A write returns once its version is cut, which is before its rows are routed.
        patiently(lambda: copy_noise(cluster, "noise", rows))
        cluster.kill("router-0")
        cluster.revive("router-0")
        for step in steps:
            assert read(cluster, f"SELECT n FROM pairs_{step}") == [(rows - step,)]
