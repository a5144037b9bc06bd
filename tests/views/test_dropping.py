"""A view that may be the only record of its input, or that others have used, is not dropped lightly."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from support.dropping import FAR_AHEAD, FLAGS, RECENT, await_refusal, reroute, use_and_suspend
from support.harness import PATIENCE, Cluster, eventually, patiently
from support.late_gateways import Relay, names


def test_a_ranged_view_needs_force_only_if_it_could_not_be_built_again(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 200, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (at TIMESTAMPTZ) WITH (retention = '2 seconds')")
        cluster.sql(f"CREATE MATERIALIZED VIEW recent AS {RECENT}; CREATE MATERIALIZED VIEW spare AS {RECENT}")
        await_refusal(cluster, "SELECT count(*) FROM s")
        cluster.sql("DROP MATERIALIZED VIEW spare")

        patiently(lambda: cluster.sql(FAR_AHEAD))
        await_refusal(cluster, RECENT)
        for statement in "DROP MATERIALIZED VIEW recent", "DROP MATERIALIZED VIEW IF EXISTS spare, recent CASCADE":
            with pytest.raises(errors.ObjectNotInPrerequisiteState, match="FORCE"):
                cluster.sql(statement)
        cluster.await_rows("SELECT * FROM recent", [(20_000,)])
        cluster.sql("DROP MATERIALIZED VIEW recent FORCE")


class Replies(Relay):
    """Holds only what the log sends."""

    def carry(self, source, sink):
        if source.getpeername() == self.log:
            return super().carry(source, sink)
        try:
            while data := source.recv(1 << 16):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def test_a_stalled_create_leaves_a_view_that_has_been_used_and_then_suspended(tmp_path):
    with Cluster(tmp_path, *FLAGS, workers=1) as cluster, ThreadPoolExecutor() as pool:
        cluster.sql("CREATE STREAM s (k INT)")
        patiently(lambda: cluster.sql("INSERT INTO s VALUES (1)"))
        relay = reroute(cluster, Replies)
        with relay.server, relay.holding(b"CREATE MATERIALIZED"):
            creating = pool.submit(cluster.sql, "CREATE MATERIALIZED VIEW v AS SELECT k FROM s", gateway=1)
            assert relay.is_holding.wait(PATIENCE)
            eventually(lambda: "v" in names(cluster))
            use_and_suspend(cluster)
            relay.released.set()
            failure = creating.exception()
        # On a slow machine, the gateway gives up waiting for the log.
        assert failure is None or failure.sqlstate == "08007"
        cluster.sql("ALTER MATERIALIZED VIEW v SET (memory_limit = 'none'); ALTER MATERIALIZED VIEW v RESUME")
        cluster.await_rows("SELECT * FROM v", [(1,)])
