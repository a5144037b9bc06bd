"""A write or a held ALTER affects the relations and columns that it was meant for, whatever is defined meanwhile."""

import random
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from psycopg import errors

from support import late_gateways
from support.harness import ndjson
from support.late_gateways import catch_up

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
