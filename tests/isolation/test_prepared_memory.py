"""Statements and portals that wait on many connections do not fill a gateway's memory, and still run."""

import contextlib
from pathlib import Path

import pytest
from psycopg import pq

from support.harness import Cluster, eventually
from support.stalls import LONGEST_SECONDS, memory_mib


@pytest.mark.timeout(LONGEST_SECONDS)
def test_the_prepared_statements_of_many_connections_share_a_limit(tmp_path):
    sql = b"SELECT 1 IN (%s1)" % (b"1," * 900_000)
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        for _ in range(8):
            connection = stack.enter_context(cluster.connect())
            if connection.pgconn.prepare(b"", sql).status != pq.ExecStatus.COMMAND_OK:
                break
            assert memory_mib(cluster, "gateway-0") < 2000


def test_what_a_long_statement_has_freed_is_given_back(tmp_path):
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, cluster.connect() as connection:
        sql = b"SELECT 1 IN (%s1)" % (b"1," * 900_000)
        assert connection.pgconn.prepare(b"", sql).status == pq.ExecStatus.COMMAND_OK
        # Its tree takes 300 MiB, and parsing it 600 more. Other freed memory is kept for a minute.
        eventually(lambda: memory_mib(cluster, "gateway-0") < 600, 40)


def test_a_statement_whose_tree_is_not_kept_runs_with_each_set_of_parameters(tmp_path):
    padding = "/* " + "x" * (5 << 20) + " */"
    with Cluster(tmp_path, workers=1) as cluster, cluster.connect() as connection:
        for number in 1, 2:
            assert connection.execute(f"SELECT %s + 1, upper(%s) {padding}", [number, "a"], prepare=True).fetchall() == [(number + 1, "A")]
        assert connection.pgconn.prepare(b"", f"SELECT $1 + 1 {padding}".encode()).status == pq.ExecStatus.COMMAND_OK
        assert connection.pgconn.describe_prepared(b"").param_type(0) == connection.adapters.types["int4"].oid


def test_a_session_may_name_many_long_statements(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster, cluster.connect() as connection:
        for number in range(12):
            sql = f"SELECT {number} /* {'x' * (1 << 19)} */"
            assert connection.execute(sql, prepare=True).fetchall() == [(number,)]
