"""A gateway has one limit on its memory. See journal/one-gateway-limit.md."""

import contextlib
import re
import subprocess
from pathlib import Path

import psycopg
import pytest
from psycopg import pq

from support.gateway_memory import check_subscriptions_that_begin_together
from support.harness import Cluster

ROWS = 200_000


def limit_gateway(cluster: Cluster, mib: int) -> None:
    command = cluster.node("gateway-0")["command"]
    cluster.kill("gateway-0")
    cluster.by_hand.append(subprocess.Popen([*command, "--memory-limit-mib", str(mib)]))
    cluster.await_rows("SELECT 1", [(1,)])


def memory_mib(cluster: Cluster) -> int:
    status = Path(f"/proc/{cluster.by_hand[-1].pid}/status").read_text()
    return int(re.findall(r"VmRSS:\s*(\d+)", status)[0]) >> 10


def fill_table(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, note TEXT)")
    cluster.sql(f"INSERT INTO t SELECT g, repeat('a', 200) || g FROM generate_series(1, {ROWS}) g")


def test_exports_that_wait_for_their_clients_stay_within_the_limit(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        fill_table(cluster)
        limit_gateway(cluster, 128)
        before, exports = memory_mib(cluster), []
        for _ in range(40):
            export = stack.enter_context(contextlib.closing(cluster.connect())).pgconn
            export.send_query(b"SELECT * FROM t")
            export.set_single_row_mode()
            exports.append((export, export.get_result()))
        assert memory_mib(cluster) < before + 256
        assert cluster.sql("SELECT note FROM t WHERE k = 7") == [("a" * 200 + "7",)]
        whole = 0
        for export, first in exports:
            results = [first, *iter(export.get_result, None)]
            if results[-1].status == pq.ExecStatus.TUPLES_OK:
                assert len(results) == ROWS + 1
                whole += 1
            else:
                assert b"limit of 128 MiB" in results[-1].error_message
        assert 0 < whole < len(exports)


def test_the_limit_covers_what_an_ad_hoc_query_computes(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster:
        limit_gateway(cluster, 128)
        query = "SELECT count(DISTINCT repeat('a', 200) || g) FROM generate_series(1, {}) g"
        with pytest.raises(psycopg.errors.OutOfMemory, match=r"limit of 128 MiB.*for ad hoc queries"):
            cluster.sql(query.format(1_000_000))
        assert cluster.sql(query.format(100_000)) == [(100_000,)]


def test_subscriptions_that_begin_together_on_a_large_group_do_not_pass_the_limit_by_much(tmp_path: Path) -> None:
    check_subscriptions_that_begin_together(tmp_path, "GROUP BY page < 0")


def test_the_sets_of_many_small_groups_count_against_the_limit(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster:
        limit_gateway(cluster, 256)
        counts = ", ".join(f"count(DISTINCT g + {n})" for n in range(8))
        with pytest.raises(psycopg.errors.OutOfMemory):
            cluster.sql(
                f"SELECT g, {counts} FROM generate_series(1, 5000000) g GROUP BY g ORDER BY 2, 3, 4, 5, 6, 7, 8, 9 LIMIT 1"
            )
        status = Path(f"/proc/{cluster.by_hand[-1].pid}/status").read_text()
        assert int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10 < 256 + 128
