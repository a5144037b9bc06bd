"""Commits with an unknown outcome that still do harm."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import Error

from support import late_gateways
from support.harness import PATIENCE, Cluster
from support.stalls import known_issue

cluster, relay = late_gateways.cluster, late_gateways.relay


@known_issue("each definition of a commit is a step of its own")
def test_a_failed_rebuild_of_a_table_leaves_its_old_rows_or_its_new(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE rebuilt (k INT); INSERT INTO rebuilt VALUES (1)")
    cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW stopped WITH (memory_limit = '1 GB') AS SELECT k FROM s")
    cluster.sql("INSERT INTO s VALUES (1); ALTER MATERIALIZED VIEW stopped SET (memory_limit = '1 B')")
    cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'stopped'", [("suspended",)])
    with pytest.raises(Error, match="suspended"):
        cluster.sql("""DROP TABLE rebuilt; CREATE TABLE rebuilt (k INT);
            CREATE MATERIALIZED VIEW unbuildable AS SELECT k FROM stopped; INSERT INTO rebuilt VALUES (2)""")
    assert cluster.sql("SELECT k FROM rebuilt") in ([(1,)], [(2,)])


@known_issue("a gateway knows nothing of another's abandoned commits")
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


@known_issue("a put does not wait for a commit that has claimed its key")
def test_a_put_does_not_leave_half_a_commit(cluster: Cluster, relay: late_gateways.Relay) -> None:
    cluster.sql("CREATE TABLE orders (v TEXT); CREATE TABLE stock (k INT PRIMARY KEY, n INT); INSERT INTO stock VALUES (1, 5)")
    late_gateways.catch_up(cluster)
    with ThreadPoolExecutor(1) as pool:
        with relay.holding(b"one order"):
            ordering = pool.submit(cluster.sql, "INSERT INTO orders VALUES ('one order'); UPDATE stock SET n = n - 1", gateway=1)
            assert relay.is_holding.wait(PATIENCE)
            cluster.sql("INSERT INTO stock VALUES (1, 100)")
        assert ordering.exception() is None or cluster.sql("SELECT * FROM orders") == []
