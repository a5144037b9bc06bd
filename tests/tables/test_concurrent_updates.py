"""An UPDATE or a DELETE does not undo a change that it has not seen, on whichever gateway that was made."""

import random
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from threading import Event

import pytest
from psycopg import errors, pq

from support.harness import Cluster


@pytest.fixture(scope="module")
def running(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("updates"), "--gateways", 2, workers=2) as cluster:
        yield cluster


@pytest.fixture(params=["PRIMARY KEY", ""])
def cluster(running: Cluster, request: pytest.FixtureRequest) -> Cluster:
    running.sql(f"DROP TABLE IF EXISTS t; CREATE TABLE t (k INT {request.param}, a INT, b INT)")
    running.sql("INSERT INTO t VALUES (0, 0, 0), (1, 0, 0)")
    return running


@pytest.mark.parametrize("own", ["UPDATE t SET a = 1 WHERE k = 0", "DELETE FROM t WHERE b = 0"])
def test_the_later_of_two_changes_to_a_row_fails(cluster: Cluster, own: str) -> None:
    with cluster.connect() as session:
        session.execute(f"BEGIN; {own}")
        cluster.sql("UPDATE t SET b = 1 WHERE k = 0", gateway=1)
        with pytest.raises(errors.SerializationFailure):
            session.execute("COMMIT")
    assert cluster.sql("SELECT * FROM t ORDER BY k") == [(0, 0, 1), (1, 0, 0)]


def test_a_row_that_changed_after_a_held_version_fails_the_commit(cluster: Cluster) -> None:
    with cluster.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
        cluster.sql("UPDATE t SET a = 5 WHERE k = 0", gateway=1)
        with pytest.raises(errors.SerializationFailure):
            session.execute("UPDATE t SET a = 1 WHERE k = 0; COMMIT")


def test_a_repeatable_transaction_that_writes_first_deletes_no_later_row(cluster: Cluster) -> None:
    with cluster.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET a = 1")
        cluster.sql("INSERT INTO t VALUES (2, 0, 0)", gateway=1)
        session.execute("DELETE FROM t WHERE k > 0; COMMIT")
    assert cluster.sql("SELECT * FROM t ORDER BY k") == [(0, 1, 0), (2, 0, 0)]


def test_changes_to_other_rows_fail_no_commit(cluster: Cluster) -> None:
    with cluster.connect() as session:
        session.execute("BEGIN; INSERT INTO t VALUES (2, 0, 0); UPDATE t SET a = a + 1 WHERE k <> 1")
        session.execute("UPDATE t SET k = k + 10, a = a + 1 WHERE k <> 1")
        cluster.sql("UPDATE t SET b = 1 WHERE k = 1", gateway=1)
        cluster.sql("INSERT INTO t VALUES (3, 0, 0)", gateway=1)
        session.execute("COMMIT")
    assert cluster.sql("SELECT * FROM t ORDER BY k") == [(1, 0, 1), (3, 0, 0), (10, 2, 0), (12, 2, 0)]


def test_drawn_increments_all_count_beside_a_feed_of_other_keys(cluster: Cluster) -> None:
    def add(seed: int) -> Counter[tuple[int, str]]:
        draw = random.Random(seed)
        cells = [(draw.randrange(2), draw.choice("ab")) for _ in range(15)]
        with cluster.connect(seed % 2) as session:
            for key, column in cells:
                assert session.execute(f"UPDATE t SET {column} = {column} + 1 WHERE k = {key}").rowcount == 1
        return Counter(cells)

    with ThreadPoolExecutor(4) as pool, cluster.connect() as feed:
        adders = [pool.submit(add, seed) for seed in range(4)]
        while not all(adder.done() for adder in adders):
            feed.execute("INSERT INTO t VALUES (9, 0, 0)")
    added = sum((adder.result() for adder in adders), Counter())
    assert cluster.sql("SELECT * FROM t WHERE k < 2 ORDER BY k") == [(k, added[k, "a"], added[k, "b"]) for k in (0, 1)]


def test_an_update_undoes_no_put_of_its_key(running: Cluster) -> None:
    running.sql("CREATE TABLE puts (k INT PRIMARY KEY, a INT, b INT); INSERT INTO puts VALUES (0, 0, 0)")
    is_over = Event()

    def repeat(statement: str) -> None:
        with running.connect(1) as session:
            while not is_over.is_set():
                session.execute(statement)

    with ThreadPoolExecutor(3) as pool, running.connect() as session:
        statements = ["UPDATE puts SET a = a + 1 WHERE k = 0"] * 2 + ["INSERT INTO puts VALUES (9, 0, 0)"]
        others = [pool.submit(repeat, statement) for statement in statements]
        try:
            for b in range(30):
                session.execute(f"INSERT INTO puts VALUES (0, 0, {b})")
                session.execute("UPDATE puts SET a = a + 1 WHERE k = 0")
                assert session.execute("SELECT b FROM puts WHERE k = 0").fetchall() == [(b,)]
        finally:
            is_over.set()
    assert [other.exception() for other in others] == [None] * 3


def test_increments_of_a_version_all_count(running: Cluster) -> None:
    running.sql(
        "CREATE TABLE versions (k INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO versions VALUES (0, 0)"
    )
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda n: running.sql("UPDATE versions SET v = v + 1", gateway=n % 2), range(40)))
    assert running.sql("SELECT v FROM versions") == [(40,)]


def test_a_conflict_in_the_second_table_saves_nothing_in_the_first(cluster: Cluster) -> None:
    cluster.sql("DROP TABLE IF EXISTS orders; CREATE TABLE orders (n INT)")

    def order(n: int) -> bool:
        try:
            cluster.sql(f"INSERT INTO orders VALUES ({n}); UPDATE t SET a = a + 1 WHERE k = 0", gateway=n % 2)
        except errors.SerializationFailure:
            return False
        return True

    with ThreadPoolExecutor(4) as pool:
        saved = [(n,) for n, is_saved in enumerate(pool.map(order, range(40))) if is_saved]
    assert saved and cluster.sql("SELECT n FROM orders ORDER BY n") == saved
    assert cluster.sql("SELECT a FROM t WHERE k = 0") == [(len(saved),)]


PLAIN = "CREATE TABLE @ (k INT PRIMARY KEY, n INT, v INT); INSERT INTO @ VALUES (1, 0, 1)"
VERSIONED = PLAIN.replace(";", " WITH (version_column = 'v');")
HOLD = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT * FROM @"
RAISE = "UPDATE @ SET n = n + 1, v = v + 1"
# The set-up, the transaction's start, another session's statement, and the transaction's end.
RIVALS = {
    "losing_put": (VERSIONED, f"INSERT INTO @ VALUES (1, 0, 0); {RAISE}", RAISE, ""),
    "added_column": (PLAIN, RAISE, "ALTER TABLE @ ADD c INT; COMMIT; UPDATE @ SET c = 5", ""),
    "moved_rows": (f"{PLAIN}; CREATE TABLE @_copy (n INT)", "INSERT INTO @_copy SELECT n FROM @; DELETE FROM @", RAISE, ""),
    "swapped": (PLAIN, HOLD, f"ALTER TABLE @ RENAME TO @_old; {PLAIN}", RAISE),
    # A table's id decides whether puts share a partition with its claims.
    **{f"put_{n}": (VERSIONED, HOLD, "INSERT INTO @ VALUES (1, -7, 2)", RAISE) for n in range(4)},
}


@pytest.mark.parametrize("name", RIVALS)
def test_a_commit_spares_what_it_has_not_seen(running: Cluster, name: str) -> None:
    setup, start, rival, end = (sql.replace("@", name) for sql in RIVALS[name])
    running.sql(setup)
    with running.connect() as session:
        session.execute(f"BEGIN; {start}")
        running.sql(rival, gateway=1)
        rows = running.sql(f"SELECT * FROM {name}")
        with pytest.raises(errors.SerializationFailure):
            session.execute(f"{end}; COMMIT")
    assert running.sql(f"SELECT * FROM {name}") == rows


def test_a_transaction_updates_its_own_puts_whether_they_win_or_lose(running: Cluster) -> None:
    running.sql(f"{VERSIONED}, (2, 0, 1)".replace("@", "own"))
    running.sql(f"INSERT INTO @ VALUES (1, 5, 0), (2, 5, 3), (3, 5, 0); {RAISE}; {RAISE}".replace("@", "own"))
    assert running.sql("SELECT * FROM own ORDER BY k") == [(1, 2, 3), (2, 7, 5), (3, 7, 2)]


def test_a_serializable_pipeline_updates_the_version_that_it_read(cluster: Cluster) -> None:
    with closing(cluster.connect()) as session:
        session.execute("SET default_transaction_isolation = 'serializable'")
        wire = session.pgconn
        wire.enter_pipeline_mode()
        wire.send_query_params(b"SELECT a FROM t", [])
        wire.send_flush_request()
        assert [result.ntuples for result in iter(wire.get_result, None)] == [2]
        cluster.sql("UPDATE t SET a = 100")
        wire.send_query_params(b"UPDATE t SET a = 1", [])
        wire.send_query_params(b"COMMIT", [])
        wire.pipeline_sync()
        results = [*iter(wire.get_result, None), *iter(wire.get_result, None)]
        assert [result.error_field(pq.DiagnosticField.SQLSTATE) for result in results] == [None, b"40001"]
    assert cluster.sql("SELECT DISTINCT a FROM t") == [(100,)]


@pytest.mark.parametrize("first", ["SELECT a FROM t", "DELETE FROM t WHERE k = (SELECT max(k) FROM t)"])
@pytest.mark.parametrize("late", ["SET TRANSACTION", "BEGIN"])
def test_a_transaction_cannot_become_serializable_after_its_first_query(cluster: Cluster, first: str, late: str) -> None:
    with cluster.connect() as session:
        session.execute(f"BEGIN; {first}; {late} ISOLATION LEVEL READ COMMITTED")
        with pytest.raises(errors.ActiveSqlTransaction):
            session.execute(f"{late} ISOLATION LEVEL SERIALIZABLE")
        session.execute("ROLLBACK")


def test_a_begin_within_a_serializable_string_keeps_its_version(cluster: Cluster) -> None:
    with cluster.connect() as session:
        session.execute("SET default_transaction_isolation = 'serializable'")
        session.execute("UPDATE t SET a = 1; BEGIN")
        cluster.sql("INSERT INTO t VALUES (2, 0, 0)", gateway=1)
        session.execute("DELETE FROM t WHERE k > 0; COMMIT")
    assert cluster.sql("SELECT * FROM t ORDER BY k") == [(0, 1, 0), (2, 0, 0)]


@pytest.mark.parametrize("emptying", ["TRUNCATE t", "DELETE FROM t"])
@pytest.mark.parametrize("starts_empty", [False, True])
def test_two_reloads_do_not_mix(cluster: Cluster, emptying: str, starts_empty: bool) -> None:
    if starts_empty:
        cluster.sql("TRUNCATE t")
    with cluster.connect() as session:
        session.execute(f"BEGIN; {emptying}; INSERT INTO t VALUES (5, 0, 0)")
        cluster.sql(f"{emptying}; INSERT INTO t VALUES (6, 0, 0)", gateway=1)
        with pytest.raises(errors.SerializationFailure):
            session.execute("COMMIT")
    assert cluster.sql("SELECT k FROM t") == [(6,)]


def test_a_row_does_not_escape_truncation_by_moving(cluster: Cluster) -> None:
    with cluster.connect() as session:
        session.execute("BEGIN; TRUNCATE t")
        cluster.sql("UPDATE t SET k = k + 10", gateway=1)
        with pytest.raises(errors.SerializationFailure):
            session.execute("COMMIT")


def test_an_insert_counts_as_later_than_an_open_truncation(cluster: Cluster) -> None:
    with cluster.connect() as session:
        session.execute("BEGIN; TRUNCATE t")
        cluster.sql("INSERT INTO t VALUES (7, 0, 0)", gateway=1)
        session.execute("COMMIT")
    assert cluster.sql("SELECT k FROM t") == [(7,)]


def test_a_truncation_empties_the_version_that_its_transaction_holds(cluster: Cluster) -> None:
    with cluster.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
        cluster.sql("DELETE FROM t WHERE k = 0", gateway=1)
        session.execute("TRUNCATE t")
        assert session.execute("SELECT * FROM t").fetchall() == []
        session.execute("ROLLBACK")


def test_a_lone_truncation_leaves_no_row_whose_version_is_being_raised(running: Cluster) -> None:
    running.sql(VERSIONED.replace("@", "raised"))
    with ThreadPoolExecutor(1) as pool:
        for n in range(1, 10):
            running.sql(f"INSERT INTO raised VALUES (1, 0, {10 * n})")
            raising = pool.submit(running.sql, RAISE.replace("@", "raised"), gateway=1)
            running.sql("TRUNCATE raised")
            raising.result()
            assert running.sql("SELECT * FROM raised") == []


def test_a_reload_that_would_lose_to_an_earlier_deletion_is_refused(running: Cluster) -> None:
    running.sql(VERSIONED.replace("@", "buried"))
    running.sql("TRUNCATE buried; INSERT INTO buried VALUES (2, 0, 2)")
    with pytest.raises(errors.FeatureNotSupported, match="stay deleted"):
        running.sql("TRUNCATE buried; INSERT INTO buried VALUES (1, 0, 1), (3, 0, 1)")
    assert running.sql("SELECT k FROM buried") == [(2,)]
