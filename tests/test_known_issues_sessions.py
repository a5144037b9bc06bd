"""Memory that a gateway does not count across connections. See journal/bug-parsed-statements.md."""

import contextlib

from psycopg import pq

from harness import Cluster
from stalls import known_issue, memory_mib


@known_issue("a connection's syntax trees are limited, but not their sum over connections")
def test_the_prepared_statements_of_many_connections_share_a_limit(tmp_path):
    sql = b"SELECT 1 IN (%s1)" % (b"1," * 900_000)
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        for _ in range(8):
            connection = stack.enter_context(cluster.connect())
            if connection.pgconn.prepare(b"", sql).status != pq.ExecStatus.COMMAND_OK:
                break
            assert memory_mib(cluster, "gateway-0") < 2000
