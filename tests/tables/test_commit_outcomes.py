"""After 08007 or a hang-up, a read that succeeds on any gateway is final. See journal/announced-commits.md."""

import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from psycopg import errors

from support import late_gateways
from support.harness import PATIENCE, Cluster, eventually, ndjson, patiently
from support.late_gateways import Relay, catch_up

cluster, relay = late_gateways.cluster, late_gateways.relay

TABLE = "CREATE TABLE @t (k INT PRIMARY KEY, v TEXT)"
SET_UP = f"{TABLE}; CREATE STREAM @s (v TEXT); INSERT INTO @t VALUES (1, 'first')"
RECORDS, DROP = b"deadline_micros", b"DROP TABLE"
# Each with some bytes of the entry that decides it.
COMMITS = {
    "put": ("INSERT INTO @t VALUES (1, 'old')", RECORDS),
    "update": ("UPDATE @t SET v = 'old'", RECORDS),
    "record": ("INSERT INTO @s VALUES ('old')", RECORDS),
    "pair": ("INSERT INTO @t VALUES (2, 'old'); INSERT INTO @s VALUES ('old')", RECORDS),
    "drop": ("DROP TABLE @t", DROP),
    "drops": ("DROP TABLE @t; DROP STREAM @s", DROP),
    "reload": (f"DROP TABLE @t; {TABLE}; INSERT INTO @t VALUES (1, 'old')", DROP),
}
# One relation at a time, and both at one version.
LOOKS = {
    "plain": ["SELECT v FROM @t ORDER BY k", "SELECT v FROM @s"],
    "held": ["SELECT v FROM @t UNION ALL SELECT v FROM @s ORDER BY 1"],
}


def look(cluster: Cluster, prefix: str, how: str = "plain") -> list[Any]:
    return [cluster.sql(query.replace("@", prefix)) for query in LOOKS[how]]


def drain(cluster: Cluster, prefix: str) -> None:
    """Returns once whatever gateway 1 has sent to the control log has had its effect."""
    for statement in ["CREATE TABLE @last (k INT)", "INSERT INTO @last VALUES (1)", "INSERT INTO @last VALUES (2)"]:
        patiently(lambda sql=statement: cluster.sql(sql.replace("@", prefix), gateway=1))


@contextmanager
def given_up(cluster: Cluster, relay: Relay, prefix: str, kind: str) -> Iterator[None]:
    """A commit has got 08007, and the entry that decides it reaches the log only afterwards."""
    statement, decision = COMMITS[kind]
    cluster.sql(SET_UP.replace("@", prefix))
    catch_up(cluster)
    with cluster.connect(1) as session, ThreadPoolExecutor(1) as pool, relay.holding(decision):
        committing = pool.submit(session.execute, statement.replace("@", prefix))
        assert relay.is_holding.wait(PATIENCE)
        session.cancel_safe()
        assert isinstance(committing.exception(), errors.TransactionResolutionUnknown)
        yield
    drain(cluster, prefix)


@pytest.mark.parametrize("how", LOOKS)
@pytest.mark.parametrize("kind", COMMITS)
def test_a_look_after_an_unknown_outcome_is_final(cluster: Cluster, relay: Relay, kind: str, how: str) -> None:
    prefix = f"{kind}_{how}_"
    with given_up(cluster, relay, prefix, kind):
        seen = look(cluster, prefix, how)
    assert look(cluster, prefix, how) == seen


def test_a_late_reload_spares_a_producers_put(cluster: Cluster, relay: Relay) -> None:
    with given_up(cluster, relay, "spared_", "reload"):
        cluster.produce("spared_t", "p", 0, ndjson([{"k": 1, "v": "new"}]))
    cluster.await_rows("SELECT v FROM spared_t", [("new",)])


@pytest.mark.parametrize("kind", COMMITS)
def test_nothing_is_decided_after_its_client_has_hung_up(cluster: Cluster, relay: Relay, kind: str) -> None:
    prefix = f"{kind}_left_"
    cluster.sql(SET_UP.replace("@", prefix))
    catch_up(cluster)
    session = cluster.connect(1)
    listed = f"SELECT 1 FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
    session.execute("BEGIN; " + COMMITS[kind][0].replace("@", prefix))
    with relay.holding():
        session.pgconn.send_query(b"COMMIT")
        session.close()
        seen = look(cluster, prefix)
    eventually(lambda: not cluster.sql(listed, gateway=1))
    drain(cluster, prefix)
    assert look(cluster, prefix) == seen == [[("first",)], []]


def test_a_commit_that_a_reader_has_made_void_is_tried_again_and_counts_once(cluster: Cluster, relay: Relay) -> None:
    cluster.sql(SET_UP.replace("@", "again_"))
    catch_up(cluster)
    with ThreadPoolExecutor(1) as pool:
        with relay.holding(RECORDS):
            committing = pool.submit(cluster.sql, COMMITS["pair"][0].replace("@", "again_"), gateway=1)
            assert relay.is_holding.wait(PATIENCE)
            assert look(cluster, "again_") == [[("first",)], []]
        committing.result()
    assert look(cluster, "again_") == [[("first",), ("old",)], [("old",)]]


@pytest.mark.parametrize("kind", ["put", "pair"])
def test_a_late_commit_enters_no_table_that_has_lost_its_name(cluster: Cluster, relay: Relay, kind: str) -> None:
    prefix = f"{kind}_rotated_"
    cluster.sql(SET_UP.replace("@", prefix))
    catch_up(cluster)
    with ThreadPoolExecutor(1) as pool:
        with relay.holding(RECORDS):
            committing = pool.submit(cluster.sql, COMMITS[kind][0].replace("@", prefix), gateway=1)
            assert relay.is_holding.wait(PATIENCE)
            cluster.sql(f"ALTER TABLE @t RENAME TO @aside; {TABLE}".replace("@", prefix))
        assert isinstance(committing.exception(), errors.SerializationFailure)
    assert cluster.sql(f"SELECT v FROM {prefix}aside") == [("first",)]
    assert look(cluster, prefix) == [[], []]


def test_a_commit_that_cannot_enter_stops_only_the_reads_of_its_relations(cluster: Cluster, relay: Relay) -> None:
    cluster.sql(SET_UP.replace("@", "stuck_"))
    catch_up(cluster)
    try:
        with cluster.connect(1) as session, ThreadPoolExecutor(1) as pool:
            with relay.holding(RECORDS):
                committing = pool.submit(session.execute, "INSERT INTO stuck_s VALUES ('old')")
                assert relay.is_holding.wait(PATIENCE)
                cluster.kill("coordinator-0", signal.SIGSTOP)
            # Its link keeps its order, so this is logged after the decision.
            cluster.sql("CREATE VIEW stuck_v AS SELECT 1", gateway=1)
            session.cancel_safe()
            assert isinstance(committing.exception(), errors.TransactionResolutionUnknown)
        assert cluster.sql("SELECT v FROM stuck_t") == [("first",)]
        with cluster.connect() as reader:
            reader.execute("BEGIN READ ONLY")
            assert reader.execute("SELECT v FROM stuck_t").fetchall() == [("first",)]
            with pytest.raises(errors.SerializationFailure, match="has been decided"):
                reader.execute("SELECT v FROM stuck_s")
        with pytest.raises(errors.QueryCanceled):
            cluster.sql("SET statement_timeout = 500; SELECT v FROM stuck_s")
    finally:
        cluster.kill("coordinator-0", signal.SIGCONT)
    assert patiently(lambda: cluster.sql("SELECT v FROM stuck_s")) == [("old",)]


def test_another_session_can_tell_a_commits_outcome_while_no_version_is_made(tmp_path: Path) -> None:
    read = "SELECT k FROM t ORDER BY k"
    with Cluster(tmp_path, "--gateways", 2, "--coordinators", 1, workers=2) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (0)")
        with cluster.connect() as session:
            for statement in ["SET statement_timeout = '2s'", "BEGIN", "INSERT INTO t VALUES (1)"]:
                session.execute(statement)
            cluster.kill("coordinator-0", signal.SIGSTOP)
            try:
                with pytest.raises(errors.Error):
                    session.execute("COMMIT")
                told = cluster.sql(read, gateway=1)
            finally:
                cluster.kill("coordinator-0", signal.SIGCONT)
        patiently(lambda: cluster.sql("INSERT INTO t VALUES (2)"))
        assert cluster.sql(read) == [*told, (2,)]


def test_a_large_commit_of_a_lost_gateway_fails_no_update(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--gateways", 2, "--no-restart", workers=1) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.sql("CREATE TABLE a (k INT PRIMARY KEY, v TEXT); CREATE TABLE b (v TEXT); INSERT INTO a VALUES (1, 'old')")
        with cluster.connect(1) as session:
            session.execute("BEGIN; INSERT INTO a SELECT i, repeat('x', 100000) FROM generate_series(1, 800) i")
            session.execute("INSERT INTO b VALUES ('last stage')")
            # A commit is decided only once a cut holds its stages.
            cluster.kill("coordinator-0", signal.SIGSTOP)
            committing = pool.submit(session.execute, "COMMIT")
            eventually(lambda: any(b"last stage" in it.read_bytes() for it in (tmp_path / "log").rglob("*") if it.is_file()))
            cluster.kill("gateway-1")
            assert committing.exception()
        cluster.kill("coordinator-0", signal.SIGCONT)
        patiently(lambda: cluster.sql("UPDATE a SET v = v || ' row'"))
        assert cluster.sql("SELECT v FROM a UNION ALL SELECT v FROM b") == [("old row",)]
