"""SERIALIZABLE transactions have the effect of running one by one."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from support import late_gateways
from support.harness import PATIENCE, Cluster

cluster, relay = late_gateways.cluster, late_gateways.relay

BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE"
SETUP = """CREATE TABLE @ (k INT PRIMARY KEY, is_on BOOLEAN); INSERT INTO @ VALUES (1, true), (2, true); CREATE STREAM @_log (k INT);
    CREATE MATERIALIZED VIEW @_on AS SELECT k FROM @ WHERE is_on; CREATE MATERIALIZED VIEW @_count AS SELECT count(*) AS n FROM @_on"""
GO_OFF = "UPDATE @ SET is_on = false WHERE k = #"
# What each of two transactions reads, and then writes.
SKEWS = {
    "rows": ("SELECT * FROM @ WHERE is_on", GO_OFF),
    "chained_view": ("SELECT n FROM @_count", GO_OFF),
    "phantom": ("SELECT count(*) FROM @", "INSERT INTO @ VALUES (# + 2, true)"),
    "records": ("SELECT count(*) FROM @_log", "INSERT INTO @_log VALUES (#)"),
    "defining": ("SELECT * FROM @", f"CREATE TABLE @_# (k INT); {GO_OFF}"),
}


@pytest.mark.parametrize("name", SKEWS)
def test_two_transactions_cannot_each_miss_the_write_of_the_other(cluster: Cluster, name: str) -> None:
    setup, read, write = (sql.replace("@", f"of_{name}") for sql in (SETUP, *SKEWS[name]))
    cluster.sql(setup)
    with cluster.connect(0) as first, cluster.connect(1) as second:
        for number, session in enumerate([first, second], 1):
            session.execute(f"{BEGIN}; {read}; {write.replace('#', str(number))}")
        first.execute("COMMIT")
        rows = cluster.sql(read)
        with pytest.raises(errors.SerializationFailure, match="nothing was saved"):
            second.execute("COMMIT")
        assert cluster.sql(read) == rows
        second.execute(f"{BEGIN}; {read}; {write.replace('#', '2')}; COMMIT")


@pytest.mark.parametrize("definition", ["CREATE MATERIALIZED VIEW @_v AS SELECT k FROM @_log", "ALTER TABLE @_other ADD v INT"])
def test_a_write_whose_reads_could_not_be_checked_with_it_is_refused(cluster: Cluster, definition: str) -> None:
    name = f"late_{definition.split()[0].lower()}"
    cluster.sql(f"{SETUP}; CREATE TABLE @_other (k INT)".replace("@", name))
    with pytest.raises(errors.FeatureNotSupported, match="nothing was saved.*commit that definition separately"):
        cluster.sql(f"{BEGIN}; SELECT * FROM @; {definition}; {GO_OFF}; COMMIT".replace("@", name).replace("#", "1"))
    assert cluster.sql(f"SELECT n FROM {name}_count") == [(2,)]


def test_a_commit_that_is_overtaken_while_it_is_staged_fails(cluster: Cluster, relay: late_gateways.Relay) -> None:
    cluster.sql("CREATE TABLE east (v TEXT); CREATE TABLE west (v TEXT)")
    late_gateways.catch_up(cluster)
    with ThreadPoolExecutor(1) as pool:
        with relay.holding(b"the only one"):
            late = pool.submit(
                cluster.sql, f"{BEGIN}; SELECT * FROM west; INSERT INTO east VALUES ('the only one'); COMMIT", gateway=1
            )
            assert relay.is_holding.wait(PATIENCE)
            cluster.sql(f"{BEGIN}; SELECT * FROM east; INSERT INTO west VALUES ('first'); COMMIT")
        assert isinstance(late.exception(), errors.SerializationFailure)
    assert cluster.sql("SELECT * FROM east") == []


def test_other_writers_and_other_relations_fail_no_commit(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM fed (k INT); CREATE TABLE notes (k INT); CREATE TABLE apart (k INT)")
    with cluster.connect() as session:
        session.execute(f"{BEGIN}; INSERT INTO notes SELECT count(*) FROM fed")
        cluster.sql("INSERT INTO fed VALUES (1)")
        cluster.sql(f"{BEGIN}; SELECT * FROM apart; INSERT INTO apart VALUES (1); INSERT INTO notes VALUES (7); COMMIT")
        session.execute("COMMIT")
    assert cluster.sql("SELECT k FROM notes ORDER BY k") == [(0,), (7,)]


def test_lone_statements_are_run_again_until_they_have_seen_each_other(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE numbered (n BIGINT)")

    def add(gateway: int) -> None:
        with cluster.connect(gateway) as session:
            session.execute("SET default_transaction_isolation = 'serializable'")
            for _ in range(5):
                session.execute("INSERT INTO numbered SELECT count(*) FROM numbered")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add, [0, 1, 0, 1]))
    assert cluster.sql("SELECT n FROM numbered ORDER BY n") == [(n,) for n in range(20)]
