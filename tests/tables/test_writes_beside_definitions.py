"""A write or a held ALTER affects the relations and columns that it was meant for, whatever is defined meanwhile."""

import random
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest
from psycopg import errors

from support import late_gateways
from support.harness import PATIENCE, Cluster, eventually, ndjson
from support.late_gateways import Relay, catch_up

cluster, relay = late_gateways.cluster, late_gateways.relay


@pytest.mark.parametrize("kind", ["TEXT", "BOOLEAN"])
def test_records_are_not_saved_in_a_table_with_other_slots(cluster, kind):
    name = f"slots_{kind}"
    with cluster.connect() as session:
        session.execute("BEGIN")
        session.execute(f"CREATE TABLE IF NOT EXISTS {name} (k INT PRIMARY KEY, v {kind})")
        session.execute(f"INSERT INTO {name} VALUES (1, 't')")
        cluster.sql(f"CREATE TABLE {name} (k INT PRIMARY KEY); ALTER TABLE {name} ADD v {kind}")
        with pytest.raises(errors.SerializationFailure):
            session.execute("COMMIT")
    assert cluster.sql(f"SELECT * FROM {name}") == []


@pytest.mark.parametrize("held", ["DROP note", "RENAME note TO remark"])
def test_a_held_alter_spares_a_newer_column(cluster, held):
    name = f"held_{held.split()[0]}"
    cluster.sql(f"CREATE TABLE {name} (k INT PRIMARY KEY, note INT)")
    with cluster.connect() as session:
        session.execute("BEGIN")
        session.execute(f"ALTER TABLE {name} {held}")
        cluster.sql(f"ALTER TABLE {name} DROP note, ADD note TEXT")
        cluster.sql(f"INSERT INTO {name} VALUES (1, 'new')")
        with pytest.raises(errors.SerializationFailure):
            session.execute("COMMIT")
    assert cluster.sql(f"SELECT k, note FROM {name}") == [(1, "new")]


def test_updates_beside_drawn_alters_keep_the_other_columns(cluster):
    spare = [f"old{n}" for n in range(25)]
    cluster.sql(f"CREATE TABLE shifting (k INT PRIMARY KEY, {' INT, '.join(spare)} INT, balance INT, seen INT)")
    cluster.sql("INSERT INTO shifting (k, balance, seen) SELECT k, 1000000, 0 FROM generate_series(0, 7) k")
    random.Random(1).shuffle(spare)

    def alter():
        for column in spare:
            cluster.sql(f"ALTER TABLE shifting DROP {column}, ADD new_{column} INT")

    def update(key):
        saved = 0
        with cluster.connect() as session:
            while not altering.done():
                try:
                    saved += session.execute(f"UPDATE shifting SET seen = seen + 1 WHERE k = {key}").rowcount
                except errors.SerializationFailure:
                    continue
        return key, 1000000, saved

    with ThreadPoolExecutor(9) as pool:
        altering = pool.submit(alter)
        expected = list(pool.map(update, range(8)))
        altering.result()
    assert cluster.sql("SELECT k, balance, seen FROM shifting ORDER BY k") == expected


def test_a_late_gateway_saves_nothing_under_a_name_that_has_passed_on(cluster, relay):
    cluster.sql("CREATE TABLE prices (k INT PRIMARY KEY, price INT); INSERT INTO prices VALUES (1, 10)")
    catch_up(cluster)
    with ThreadPoolExecutor(1) as pool:
        with relay.holding():
            cluster.sql("ALTER TABLE prices RENAME TO archive; CREATE TABLE prices (k INT PRIMARY KEY, price INT)")
            sending = pool.submit(cluster.produce, "prices", "p", 0, ndjson([{"k": 1, "price": 20}]), gateway=1)
            assert not wait([sending], timeout=1).done
        sending.result()
    cluster.await_rows("SELECT * FROM prices", [(1, 20)])
    assert cluster.sql("SELECT * FROM archive") == [(1, 10)]


def test_a_commit_that_timed_out_keeps_its_turn(cluster):
    cluster.sql("CREATE TABLE turns (k INT PRIMARY KEY, v TEXT)")
    draw = random.Random(1)
    with cluster.connect() as session:
        session.execute("BEGIN")
        with session.cursor().copy("COPY turns FROM STDIN") as copy:
            copy.write("".join(f"{k}\t{draw.randbytes(400).hex()}\n" for k in range(50_000)))
        with pytest.raises((errors.TransactionResolutionUnknown, errors.QueryCanceled)):
            session.execute("SET LOCAL statement_timeout = 20; COMMIT")
        session.execute("ROLLBACK")
        seen = session.execute("SELECT count(*) FROM turns WHERE k <> 1").fetchall()
        session.execute("INSERT INTO turns VALUES (1, 'newer')")
    assert seen in ([(0,)], [(49_999,)])
    with cluster.connect() as session, session.cursor().copy("COPY turns FROM STDIN") as copy:
        # As large as the first commit and begun later, so it gives that time to land.
        copy.write("".join(f"{-k}\t{draw.randbytes(400).hex()}\n" for k in range(1, 50_000)))
    assert cluster.sql("SELECT v FROM turns WHERE k = 1") == [("newer",)]
    assert cluster.sql("SELECT count(*) FROM turns WHERE k <> 1 AND k >= 0") == seen


STORED = "CREATE TABLE @ (k INT PRIMARY KEY, a INT, b INT); INSERT INTO @ VALUES (1, 10, 20)"
KEYLESS = "CREATE TABLE IF NOT EXISTS @ (k INT); INSERT INTO @ VALUES"
# Another session and the transaction take turns.
CROSSINGS = {
    "held_version": [
        STORED,
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT * FROM @",
        "ALTER TABLE @ DROP a, ADD c INT",
        "INSERT INTO @ SELECT * FROM @; COMMIT",
    ],
    "own_slot": [
        STORED,
        "ALTER TABLE @ ADD COLUMN IF NOT EXISTS x INT; ALTER TABLE @ DROP x",
        "ALTER TABLE @ ADD x INT",
        "COMMIT",
    ],
    "found_table": [
        "SELECT 1",
        f"{KEYLESS} (1)",
        f"{KEYLESS} (2)",
        "DELETE FROM @ WHERE k = 2",
        f"ALTER TABLE @ RENAME TO @_old; {KEYLESS} (3)",
        "COMMIT",
    ],
    "renamed_source": [
        f"{STORED}; CREATE TABLE @_copy (k INT)",
        "INSERT INTO @_copy SELECT k FROM @",
        "ALTER TABLE @ RENAME TO @_new",
        "DELETE FROM @_new; COMMIT",
    ],
    "renamed_target": [
        f"{STORED}; CREATE VIEW @_plain AS SELECT k FROM @",
        "INSERT INTO @ VALUES (2)",
        "ALTER TABLE @ RENAME TO @_new",
        "SELECT * FROM @_plain",
    ],
}


@pytest.mark.parametrize("name", CROSSINGS)
def test_a_transaction_fails_once_its_names_mean_something_else(cluster: Cluster, name: str) -> None:
    *steps, last = [step.replace("@", name) for step in CROSSINGS[name]]
    with cluster.connect() as other, cluster.connect() as session:
        session.execute("BEGIN")
        for turn, step in enumerate(steps):
            (other, session)[turn % 2].execute(step)
        with pytest.raises(errors.SerializationFailure):
            session.execute(last)


def test_a_transaction_drops_the_column_that_it_added(cluster: Cluster) -> None:
    cluster.sql(STORED.replace("@", "passing"))
    cluster.sql("ALTER TABLE passing ADD x INT; ALTER TABLE passing RENAME x TO y; ALTER TABLE passing DROP y")
    assert cluster.sql("SELECT * FROM passing") == [(1, 10, 20)]


def test_a_late_gateway_commits_nothing_under_a_name_that_has_passed_on(cluster: Cluster, relay: Relay) -> None:
    cluster.sql(STORED.replace("@", "costs"))
    catch_up(cluster)
    with cluster.connect(1) as session, ThreadPoolExecutor(1) as pool:
        session.execute("BEGIN; INSERT INTO costs VALUES (1, 0, 0)")
        with relay.holding():
            cluster.sql("ALTER TABLE costs RENAME TO old_costs; " + STORED.replace("@", "costs"))
            committing = pool.submit(session.execute, "COMMIT")
            assert not wait([committing], timeout=1).done
        assert isinstance(committing.exception(), errors.SerializationFailure)
    assert cluster.sql("SELECT * FROM old_costs") == [(1, 10, 20)]


def test_a_commit_whose_client_has_left_unnoticed_keeps_its_turn(cluster: Cluster) -> None:
    fill = "INSERT INTO left_behind SELECT g, repeat(md5(g::text), 25) FROM generate_series({}, {}) g"
    cluster.sql("CREATE TABLE left_behind (k INT PRIMARY KEY, v TEXT)")
    session = cluster.connect()
    session.execute("BEGIN; " + fill.format(1, 50_000))
    session.pgconn.send_query(b"COMMIT")
    state = f"SELECT state FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
    eventually(lambda: cluster.sql(state) != [("idle in transaction",)])
    cluster.sql("INSERT INTO left_behind VALUES (1, 'newer')")
    cluster.await_rows("SELECT count(*) FROM left_behind", [(50_000,)])
    session.close()
    assert cluster.sql("SELECT v FROM left_behind WHERE k = 1") == [("newer",)]


def test_a_session_sees_the_outcome_of_an_alter_that_timed_out(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE slow (k INT PRIMARY KEY, v INT); INSERT INTO slow SELECT g, g FROM generate_series(1, 300000) g")
    with cluster.connect() as session:
        session.execute("SET statement_timeout = 50")
        with suppress(errors.TransactionResolutionUnknown, errors.QueryCanceled):
            session.execute("ALTER TABLE slow DROP v")
        session.execute("SET statement_timeout = 0")
        seen = session.execute("SELECT * FROM slow WHERE k = 1").fetchall()
    # As slow as the first and begun later, so it gives that time to end.
    cluster.sql(
        "CREATE TABLE slower (k INT PRIMARY KEY, v INT); INSERT INTO slower SELECT g, g FROM generate_series(1, 300000) g"
    )
    cluster.sql("ALTER TABLE slower DROP v")
    assert cluster.sql("SELECT * FROM slow WHERE k = 1") == seen


@pytest.mark.parametrize("source", ["hosts", "(SELECT k, a, b FROM hosts)"])
def test_a_column_that_a_list_of_aliases_names_cannot_be_dropped(cluster: Cluster, source: str) -> None:
    cluster.sql("DROP TABLE IF EXISTS hosts CASCADE; " + STORED.replace("@", "hosts"))
    cluster.sql(f"CREATE VIEW loads AS SELECT load FROM {source} AS h (host, load)")
    with pytest.raises(errors.DependentObjectsStillExist):
        cluster.sql("ALTER TABLE hosts DROP a")
    cluster.sql("ALTER TABLE hosts DROP b")
    assert cluster.sql("SELECT * FROM loads") == [(10,)]


def test_a_copy_is_saved_before_its_stream_loses_the_column(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM origin (k INT, x INT); CREATE TABLE kept (x INT); INSERT INTO origin VALUES (1, 10), (2, NULL)")
    cluster.sql("CREATE MATERIALIZED VIEW stopped WITH (memory_limit = '1 GB') AS SELECT k FROM origin")
    cluster.sql("ALTER MATERIALIZED VIEW stopped SET (memory_limit = '1 B')")
    cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'stopped'", [("suspended",)])
    with pytest.raises(errors.TransactionResolutionUnknown):
        cluster.sql("""INSERT INTO kept SELECT x FROM origin; ALTER STREAM origin DROP x;
            CREATE MATERIALIZED VIEW unbuildable AS SELECT k FROM stopped; DELETE FROM kept WHERE x IS NULL""")
    assert cluster.sql("SELECT x FROM kept") == [(10,)]


def test_a_producer_does_not_overtake_a_commit_that_was_cancelled(cluster: Cluster, relay: Relay) -> None:
    cluster.sql("CREATE TABLE raced (k INT PRIMARY KEY, v TEXT)")
    catch_up(cluster)
    with cluster.connect(1) as session, ThreadPoolExecutor(1) as pool:
        with relay.holding(b"older value"):
            inserting = pool.submit(session.execute, "INSERT INTO raced VALUES (1, 'older value')")
            assert relay.is_holding.wait(PATIENCE)
            session.cancel_safe()
            assert isinstance(inserting.exception(), errors.QueryCanceled)
            sending = pool.submit(cluster.produce, "raced", "p", 0, ndjson([{"k": 1, "v": "newer"}]), gateway=1)
            wait([sending], timeout=1)
        sending.result()
        session.execute("INSERT INTO raced VALUES (2, 'last')")
    assert cluster.sql("SELECT v FROM raced WHERE k = 1") == [("newer",)]


def test_an_update_beside_a_passing_column_leaves_no_old_row(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE passed (k INT, v INT); INSERT INTO passed SELECT generate_series(0, 7), 0")
    slow = "(SELECT count(*) FROM generate_series(1, 150000) n WHERE md5(n::text) > '') > 0"

    def alter() -> None:
        for _ in range(20):
            cluster.sql("ALTER TABLE passed ADD passing INT")
            cluster.sql("ALTER TABLE passed DROP passing")

    def update(key: int) -> None:
        with cluster.connect() as session:
            while not altering.done():
                with suppress(errors.SerializationFailure):
                    session.execute(f"UPDATE passed SET v = v + 1 WHERE k = {key} AND {slow}")

    with ThreadPoolExecutor(9) as pool:
        altering = pool.submit(alter)
        list(pool.map(update, range(8)))
        altering.result()
    assert cluster.sql("SELECT k FROM passed ORDER BY k") == [(key,) for key in range(8)]
