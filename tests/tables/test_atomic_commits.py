"""A commit takes effect wholly or not at all, and one that was given up harms no later write."""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from psycopg import Error, errors

from support import late_gateways
from support.harness import PATIENCE, Cluster, eventually, patiently

cluster, relay = late_gateways.cluster, late_gateways.relay


def test_a_failed_rebuild_of_a_table_leaves_its_old_rows_or_its_new(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE rebuilt (k INT); INSERT INTO rebuilt VALUES (1)")
    cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW stopped WITH (memory_limit = '1 GB') AS SELECT k FROM s")
    cluster.sql("INSERT INTO s VALUES (1); ALTER MATERIALIZED VIEW stopped SET (memory_limit = '1 B')")
    cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'stopped'", [("suspended",)])
    with pytest.raises(Error, match="suspended"):
        cluster.sql("""DROP TABLE rebuilt; CREATE TABLE rebuilt (k INT);
            CREATE MATERIALIZED VIEW unbuildable AS SELECT k FROM stopped; INSERT INTO rebuilt VALUES (2)""")
    assert cluster.sql("SELECT k FROM rebuilt") in ([(1,)], [(2,)])


def test_a_cancelled_commit_spares_a_later_write_through_another_gateway(cluster: Cluster, relay: late_gateways.Relay) -> None:
    cluster.sql("CREATE TABLE raced (k INT PRIMARY KEY, v TEXT)")
    late_gateways.catch_up(cluster)
    with cluster.connect(1) as session, ThreadPoolExecutor(1) as pool:
        with relay.holding(b"older value"):
            inserting = pool.submit(session.execute, "INSERT INTO raced VALUES (1, 'older value')")
            assert relay.is_holding.wait(PATIENCE)
            session.cancel_safe()
            assert inserting.exception()
            cluster.sql("INSERT INTO raced VALUES (1, 'newer')")
        assert session.execute("SELECT v FROM raced").fetchall() == [("newer",)]


def test_a_put_does_not_leave_half_a_commit(cluster: Cluster, relay: late_gateways.Relay) -> None:
    cluster.sql("CREATE TABLE orders (v TEXT); CREATE TABLE stock (k INT PRIMARY KEY, n INT); INSERT INTO stock VALUES (1, 5)")
    late_gateways.catch_up(cluster)
    with ThreadPoolExecutor(1) as pool:
        with relay.holding(b"one order"):
            ordering = pool.submit(cluster.sql, "INSERT INTO orders VALUES ('one order'); UPDATE stock SET n = n - 1", gateway=1)
            assert relay.is_holding.wait(PATIENCE)
            cluster.sql("INSERT INTO stock VALUES (1, 100)")
        assert ordering.exception() is None or cluster.sql("SELECT * FROM orders") == []


def test_no_read_sees_half_a_transfer(cluster: Cluster) -> None:
    names = [f"account_{n}" for n in range(4)]
    for name in names:
        cluster.sql(f"CREATE TABLE {name} (k INT PRIMARY KEY, n INT); INSERT INTO {name} VALUES (1, 100)")
    rows = " UNION ALL ".join(f"SELECT n FROM {name}" for name in names)

    def transfer(first: int) -> None:
        for turn in range(12):
            with suppress(errors.SerializationFailure):
                cluster.sql(f"UPDATE {names[first]} SET n = n - 1; UPDATE {names[turn % 4]} SET n = n + 1")

    with ThreadPoolExecutor(2) as pool:
        transfers = [pool.submit(transfer, first) for first in range(2)]
        while not all(it.done() for it in transfers):
            assert sum(n for (n,) in cluster.sql(rows)) == 400
    assert [it.exception() for it in transfers] == [None, None]
    assert cluster.sql(rows) != [(100,)] * 4


@pytest.mark.parametrize("kind", ["TABLE", "STREAM"])
def test_no_read_finds_a_rebuilt_relation_empty_or_gone(cluster: Cluster, kind: str) -> None:
    name = f"renewed_{kind}"
    rebuild = f"DROP {kind} IF EXISTS {name}; CREATE {kind} {name} (k INT); INSERT INTO {name} VALUES (1)"
    cluster.sql(rebuild)
    with ThreadPoolExecutor(1) as pool:
        rebuilding = pool.submit(lambda: [cluster.sql(rebuild) for _ in range(15)])
        while not rebuilding.done():
            with suppress(errors.SerializationFailure):
                assert cluster.sql(f"SELECT k FROM {name}") == [(1,)]
        rebuilding.result()


def test_no_transaction_finds_a_rebuilt_stream_empty_while_another_is_rebuilt(cluster: Cluster) -> None:
    rebuild = "DROP STREAM IF EXISTS {0}; CREATE STREAM {0} (k INT); INSERT INTO {0} VALUES (1)"
    cluster.sql(rebuild.format("watched"))

    def read() -> None:
        with cluster.connect() as session:
            while not rebuilding.done():
                with suppress(errors.SerializationFailure, errors.UndefinedTable), session.transaction():
                    session.execute("SET TRANSACTION READ ONLY")
                    assert session.execute("SELECT k FROM watched").fetchall() == [(1,)]

    with ThreadPoolExecutor(4) as pool:
        rebuilding = pool.submit(lambda: [cluster.sql(rebuild.format("watched")) for _ in range(60)])
        readers = [pool.submit(read) for _ in range(3)]
        while not rebuilding.done():
            cluster.sql(rebuild.format("beside"), gateway=1)
        for work in [rebuilding, *readers]:
            work.result()


def test_new_tables_get_their_own_rows_while_others_take_ids(cluster: Cluster, relay: late_gateways.Relay) -> None:
    late_gateways.catch_up(cluster)
    script = "CREATE TABLE slower (v TEXT); INSERT INTO slower VALUES ('slower row')"
    with ThreadPoolExecutor(1) as pool:
        with relay.holding(b"slower row"):
            creating = pool.submit(cluster.sql, script, gateway=1)
            assert relay.is_holding.wait(PATIENCE)
            cluster.sql("CREATE TABLE quicker (v TEXT); INSERT INTO quicker VALUES ('quicker row')")
        creating.result()
    assert cluster.sql("SELECT * FROM slower, quicker") == [("slower row", "quicker row")]


def test_a_rebuild_that_could_stop_halfway_is_refused(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE widened (k INT); INSERT INTO widened VALUES (1)")
    with pytest.raises(errors.FeatureNotSupported, match="fill it first"):
        cluster.sql("""DROP TABLE widened; CREATE TABLE widened (k INT); ALTER TABLE widened ADD v INT;
            INSERT INTO widened VALUES (2, 2)""")
    assert cluster.sql("SELECT * FROM widened") == [(1,)]


def test_the_stages_of_a_lost_gateway_are_discarded(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--gateways", 2, "--no-restart", workers=1) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.sql("CREATE TABLE a (k INT PRIMARY KEY, v TEXT); CREATE TABLE b (v TEXT); INSERT INTO a VALUES (1, 'old')")
        # A commit is decided only once a cut holds its stages.
        cluster.kill("coordinator-0", signal.SIGSTOP)
        script = "INSERT INTO a VALUES (1, 'lost'); INSERT INTO b VALUES ('last stage')"
        committing = pool.submit(cluster.sql, script, gateway=1)
        eventually(lambda: any(b"last stage" in it.read_bytes() for it in (tmp_path / "log").rglob("*") if it.is_file()))
        cluster.kill("gateway-1")
        assert committing.exception()
        cluster.kill("coordinator-0", signal.SIGCONT)
        patiently(lambda: cluster.sql("UPDATE a SET v = v || ' row'"))
        assert cluster.sql("SELECT v FROM a UNION ALL SELECT v FROM b") == [("old row",)]
