"""Views that are hard to drop, and gateways that reach the log through a relay."""

import subprocess
import time

from psycopg import errors

from support.harness import eventually, patiently
from support.late_gateways import catch_up

RECENT = "SELECT count(*) FROM s WHERE at > now() - INTERVAL '1 second'"
# More records from the future than are kept once they have been trimmed.
FAR_AHEAD = "INSERT INTO s SELECT '2999-01-01' FROM generate_series(1, 20000)"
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
