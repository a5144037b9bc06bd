"""A view that may be the only record of its input, or that others have used, is not dropped lightly."""

import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import PATIENCE, Cluster, eventually, patiently
from test_late_gateways import Relay, catch_up, names

RECENT = "SELECT count(*) FROM s WHERE at > now() - INTERVAL '1 second'"
FLAGS = ["--gateways", 2, "--no-restart", "--checkpoint-interval-ms", 200]


def await_refusal(cluster, query):
    """Writes to `s` until a view of `query` can no longer be built."""

    def cannot_be_built():
        patiently(lambda: cluster.sql("INSERT INTO s VALUES (now())"))
        try:
            cluster.sql(f"CREATE MATERIALIZED VIEW again AS {query}")
        except errors.ObjectNotInPrerequisiteState:
            return True
        cluster.sql("DROP MATERIALIZED VIEW again FORCE")
        time.sleep(2)  # Each new view holds the log back for a few checkpoints.

    eventually(cannot_be_built)


def test_a_ranged_view_needs_force_only_if_it_could_not_be_built_again(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 200, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (at TIMESTAMPTZ) WITH (retention = '2 seconds')")
        cluster.sql(f"CREATE MATERIALIZED VIEW recent AS {RECENT}; CREATE MATERIALIZED VIEW spare AS {RECENT}")
        await_refusal(cluster, "SELECT count(*) FROM s")
        cluster.sql("DROP MATERIALIZED VIEW spare")

        patiently(lambda: cluster.sql("INSERT INTO s VALUES ('2999-01-01')"))
        await_refusal(cluster, RECENT)
        for statement in "DROP MATERIALIZED VIEW recent", "DROP MATERIALIZED VIEW IF EXISTS spare, recent CASCADE":
            with pytest.raises(errors.ObjectNotInPrerequisiteState, match="FORCE"):
                cluster.sql(statement)
        cluster.await_rows("SELECT * FROM recent", [(1,)])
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


def reroute(cluster, kind):
    """Has gateway 1 reach the log through a relay of this kind."""
    command = cluster.node("gateway-1")["command"]
    at = command.index("--log") + 1
    relay = kind(command[at])
    command[at] = relay.address
    cluster.kill("gateway-1")
    cluster.by_hand.append(subprocess.Popen(command))
    catch_up(cluster)
    return relay


def use_and_suspend(cluster):
    cluster.await_rows("SELECT * FROM v", [(1,)])
    cluster.sql("ALTER MATERIALIZED VIEW v SET (memory_limit = '1 B')")
    cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'v'", [("suspended",)])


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
