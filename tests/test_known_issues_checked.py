"""Broken promises that checking docs/promises.md has found. Each test is expected to fail until its bug is fixed."""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from psycopg import errors

from harness import Cluster, eventually, ndjson, patiently


def write(cluster, *statements):
    for statement in statements:
        patiently(lambda: cluster.sql(statement))


def read(cluster, query):
    return patiently(lambda: cluster.sql(query))


def try_to(cluster, statement):
    """Runs a statement that may be refused, provided that it then changes nothing."""
    with suppress(errors.IntegrityError, errors.NotSupportedError):
        write(cluster, statement)


@pytest.mark.xfail(reason="an UPDATE that gives rows the same key keeps only one of them", strict=False)
@pytest.mark.parametrize("table, change", [("onto_one", "SET id = 7"), ("onto_another", "SET id = 2 WHERE id = 1")])
def test_an_update_onto_a_key_that_is_taken_destroys_no_row(cluster, table, change):
    write(cluster, f"CREATE TABLE {table} (id INT PRIMARY KEY, v INT)", f"INSERT INTO {table} VALUES (1, 1), (2, 2), (3, 3)")
    try_to(cluster, f"UPDATE {table} {change}")
    assert read(cluster, f"SELECT id, v FROM {table} ORDER BY id") == [(1, 1), (2, 2), (3, 3)]


@pytest.mark.xfail(reason="a row that moves to a key with a greater version is lost", strict=False)
def test_an_update_of_the_key_keeps_a_row_that_has_a_version(cluster):
    write(
        cluster,
        "CREATE TABLE versioned (id INT PRIMARY KEY, ts INT, v TEXT) WITH (version_column = 'ts')",
        "INSERT INTO versioned VALUES (3, 10, 'deleted'), (5, 1, 'moved')",
        "DELETE FROM versioned WHERE id = 3",
    )
    try_to(cluster, "UPDATE versioned SET id = 3, ts = ts + 1")
    assert read(cluster, "SELECT v FROM versioned") == [("moved",)]


@pytest.mark.xfail(reason="new keys are compared before their trailing spaces are cut off", strict=False)
def test_an_update_keeps_rows_whose_new_keys_are_shortened_to_fit(cluster):
    letters = "abcdefghijklmnopqrstuvwxy"
    write(
        cluster,
        "CREATE TABLE lettered (k VARCHAR(1) PRIMARY KEY, next TEXT)",
        "INSERT INTO lettered VALUES " + ", ".join(f"('{it}', '{chr(ord(it) + 1)} ')" for it in letters),
    )
    try_to(cluster, "UPDATE lettered SET k = next")
    assert read(cluster, "SELECT count(*) FROM lettered") == [(len(letters),)]


@pytest.mark.xfail(reason="a statement is saved in parts of 12 MiB, which enter different versions", strict=False)
def test_a_statement_of_60_megabytes_enters_one_version(cluster):
    rows = 6000
    write(cluster, "CREATE STREAM bulky (t TEXT)", "CREATE MATERIALIZED VIEW bulk AS SELECT count(*) AS n FROM bulky")
    with cluster.connect(1) as connection:
        with connection.cursor().copy("COPY (SUBSCRIBE (SELECT n FROM bulk)) TO STDOUT") as changes:
            counts = (int(n) for _, diff, n in changes.rows() if diff == "1")
            assert next(counts) == 0
            write(cluster, f"INSERT INTO bulky SELECT lpad(i::text, 10000) FROM generate_series(1, {rows}) i")
            first = next(counts)
            connection.close()
            assert first == rows


@pytest.mark.xfail(reason="the readers of a replaced view are compiled again, and * then means other columns", strict=False)
def test_replacing_a_view_does_not_swap_the_columns_of_its_reader(cluster):
    write(
        cluster,
        "CREATE STREAM keys (k BIGINT)",
        "INSERT INTO keys VALUES (7), (7)",
        "CREATE MATERIALIZED VIEW counted AS SELECT k, count(*) AS n FROM keys GROUP BY k",
        "CREATE MATERIALIZED VIEW renamed (key, total) AS SELECT * FROM counted",
    )
    with suppress(errors.DependentObjectsStillExist, errors.InvalidTableDefinition, errors.NotSupportedError):
        write(cluster, "CREATE OR REPLACE MATERIALIZED VIEW counted AS SELECT count(*) AS n, k FROM keys GROUP BY k")
    assert read(cluster, "SELECT key, total FROM renamed") == [(7, 2)]


@pytest.mark.xfail(reason="ALTER does not reach a view's inner views", strict=False)
def test_a_view_with_an_outer_join_resumes_once_its_memory_limit_is_lifted(cluster):
    write(cluster, "CREATE TABLE pairs (id INT PRIMARY KEY, other INT)", "INSERT INTO pairs VALUES (1, 2), (2, 3)")
    query = "SELECT a.id, b.other FROM pairs a LEFT JOIN pairs b ON b.id = a.other"
    with suppress(errors.ObjectNotInPrerequisiteState):
        write(cluster, f"CREATE MATERIALIZED VIEW joined WITH (memory_limit = '1 kB') AS {query}")
    suspended = "SELECT view FROM skewproof.views WHERE view LIKE 'joined#%' AND state = 'suspended'"
    eventually(lambda: read(cluster, suspended), seconds=20)
    write(cluster, "ALTER MATERIALIZED VIEW joined SET (memory_limit = 'none')", "ALTER MATERIALIZED VIEW joined RESUME")
    assert read(cluster, "SELECT * FROM joined ORDER BY id") == [(1, 3), (2, None)]


@pytest.mark.xfail(reason="a view that reads a suspended one is taken for one that has lost cells", strict=False)
def test_gateways_stay_ready_while_a_view_that_another_reads_is_suspended(tmp_path):
    with Cluster(tmp_path) as cluster:
        write(
            cluster,
            "CREATE STREAM s (k INT)",
            "CREATE MATERIALIZED VIEW above AS SELECT k, count(*) AS n FROM s GROUP BY k",
            "CREATE MATERIALIZED VIEW below AS SELECT max(n) FROM above",
            "INSERT INTO s SELECT * FROM generate_series(1, 1000)",
            "ALTER MATERIALIZED VIEW above SET (memory_limit = '1 kB')",
        )
        cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'above'", [("suspended",)])
        write(cluster, "INSERT INTO s VALUES (1)")
        eventually(lambda: cluster.request("GET", "/readyz")[0] == 200, seconds=10)


@pytest.mark.xfail(reason="a recovery replays a deletion, but not that it was forgotten", strict=False)
def test_a_row_that_came_after_its_deletion_was_forgotten_survives_a_restart(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 600_000) as cluster:
        options = "version_column = 'ts', remember_deletions = '1 second'"
        write(cluster, f"CREATE TABLE t (id INT PRIMARY KEY, ts INT) WITH ({options})", "INSERT INTO t VALUES (1, 5)", "DELETE FROM t")

        def is_back():
            write(cluster, "INSERT INTO t VALUES (1, 1)")
            return read(cluster, "SELECT * FROM t") == [(1, 1)]

        eventually(is_back, seconds=30)
        cluster.crash()
        cluster.start()
        assert read(cluster, "SELECT * FROM t") == [(1, 1)]


@pytest.mark.xfail(reason="the time without a router counts as the view's own lag", strict=False)
def test_views_that_read_others_are_not_suspended_because_the_router_was_away(tmp_path):
    with Cluster(tmp_path, "--no-restart", "--suspend-after-ms", 10_000) as cluster:
        write(
            cluster,
            "CREATE STREAM s (k INT)",
            "CREATE MATERIALIZED VIEW above AS SELECT k, count(*) AS n FROM s GROUP BY k",
            "CREATE MATERIALIZED VIEW below AS SELECT k, sum(n)::int AS n FROM s JOIN above USING (k) GROUP BY k",
            "INSERT INTO s VALUES (1), (1)",
        )
        # While a worker is paused, the router sends a version's records but cannot yet send its changes.
        cluster.kill("worker-0", signal.SIGSTOP)
        cluster.produce("s", "p", 0, ndjson([{"k": 1}]))
        time.sleep(0.4)
        cluster.kill("router-0")
        cluster.kill("worker-0", signal.SIGCONT)
        time.sleep(13)  # This is the length of the fault.
        cluster.revive("router-0")
        cluster.await_rows("SELECT * FROM above", [(1, 3)])
        assert read(cluster, "SELECT * FROM below") == [(1, 9)]


@pytest.mark.xfail(reason="a dropped copy that an old grid still holds waits for rows that never come", strict=False)
def test_views_go_on_after_copies_are_dropped_while_an_older_version_is_held(tmp_path):
    names, stopping = [f"v{number}" for number in range(6)], threading.Event()

    def feed():
        for first in itertools.takewhile(lambda _: not stopping.wait(0.01), itertools.count(0, 20)):
            cluster.post("t", "p", first, ndjson({"id": it % 5000, "k": it % 7} for it in range(first, first + 20)))

    with Cluster(tmp_path, workers=4) as cluster, cluster.connect() as holder, ThreadPoolExecutor() as pool:
        write(cluster, "CREATE TABLE t (id INT PRIMARY KEY, k INT)")
        write(cluster, *(f"CREATE MATERIALIZED VIEW {name} AS SELECT id, max(k) FROM t GROUP BY id" for name in names))
        holder.execute("BEGIN READ ONLY; SELECT * FROM v0")
        pool.submit(feed)
        try:
            write(cluster, *(f"ALTER MATERIALIZED VIEW {name} SET (replicas = 2)" for name in names))
            for worker in cluster.nodes("worker"):
                time.sleep(1.5)
                cluster.kill(worker["id"], signal.SIGSTOP)
                time.sleep(0.55)  # Long enough to lose its copies, but not to be evicted.
                cluster.kill(worker["id"], signal.SIGCONT)
            [(reached,)] = read(cluster, "SELECT current_version()")
            eventually(lambda: read(cluster, f"SELECT view FROM skewproof.views WHERE version < {reached}") == [], seconds=15)
        finally:
            stopping.set()


@pytest.fixture(scope="module")
def trimmed(tmp_path_factory):
    """Eight views of one row that differ only in a constant, and whose input has left the log."""
    flags = ["--memory-limit-mib", 20, "--checkpoint-interval-ms", 400]
    with Cluster(tmp_path_factory.mktemp("trimmed"), *flags) as cluster:
        write(cluster, "CREATE STREAM s (k INT, x INT) WITH (retention = '1 second')")
        write(cluster, *(f"CREATE MATERIALIZED VIEW v{k} AS SELECT x, count(*) AS n FROM s WHERE k = {k} GROUP BY x" for k in range(8)))
        write(cluster, "INSERT INTO s SELECT k, 0 FROM generate_series(0, 7) k")
        names = (f"probe{number}" for number in itertools.count())

        def is_trimmed():
            name = next(names)
            write(cluster, "INSERT INTO s VALUES (-1, 0)")
            try:
                write(cluster, f"CREATE MATERIALIZED VIEW {name} AS SELECT count(*) FROM s", f"DROP MATERIALIZED VIEW {name} FORCE")
            except errors.ObjectNotInPrerequisiteState:
                return True
            time.sleep(3)  # Each new view holds the log back for a few checkpoints.

        eventually(is_trimmed)
        yield cluster


@pytest.mark.xfail(reason="a shared view can be read by another only after it is built again from the log", strict=False)
def test_a_view_can_read_one_of_several_alike_after_their_input_is_trimmed(trimmed):
    write(trimmed, "CREATE MATERIALIZED VIEW total AS SELECT sum(n)::int FROM v0")
    assert read(trimmed, "SELECT * FROM total") == [(1,)]


@pytest.mark.xfail(reason="ALTER succeeds, but the view cannot leave its shared view", strict=False)
def test_a_view_that_is_made_critical_no_longer_shares_with_normal_ones(trimmed):
    with suppress(errors.ObjectNotInPrerequisiteState):
        write(trimmed, "ALTER MATERIALIZED VIEW v1 SET (priority = 'critical')")
    mixed = "SELECT FROM skewproof.views a JOIN skewproof.views b USING (shared_view) WHERE a.priority <> b.priority"
    eventually(lambda: read(trimmed, f"SELECT NOT EXISTS ({mixed})") == [(True,)], seconds=10)


@pytest.mark.xfail(reason="rows that no view selects get the shared view suspended, and its views are lost", strict=False)
def test_small_views_outlive_many_rows_that_none_of_them_selects(trimmed):
    for first in range(100, 1_500_000, 100_000):
        write(trimmed, f"INSERT INTO s SELECT i, i FROM generate_series({first}, {first + 99_999}) i")
    assert read(trimmed, "SELECT * FROM v7") == [(0, 1)]
