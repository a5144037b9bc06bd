"""A gateway has one limit on its memory. See journal/one-gateway-limit.md."""

import contextlib
import re
import subprocess
import time
from pathlib import Path

import psycopg
import pytest
from psycopg import pq

from support.gateway_memory import check_subscriptions_that_begin_together
from support.harness import Cluster
from support.remote_write import series, write

ROWS = 200_000


def limit_gateway(cluster: Cluster, mib: int) -> None:
    command = cluster.node("gateway-0")["command"]
    cluster.kill("gateway-0")
    cluster.by_hand.append(subprocess.Popen([*command, "--memory-limit-mib", str(mib)]))
    cluster.await_rows("SELECT 1", [(1,)])


def memory_mib(cluster: Cluster, kind: str = "VmRSS") -> int:
    status = Path(f"/proc/{cluster.by_hand[-1].pid}/status").read_text()
    return int(re.findall(rf"{kind}:\s*(\d+)", status)[0]) >> 10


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
        counts = " + ".join(f"count(DISTINCT g + {n})" for n in range(16))
        with pytest.raises(psycopg.errors.OutOfMemory):
            cluster.sql(f"SELECT g, {counts} FROM generate_series(1, 300000) g GROUP BY g ORDER BY 2 LIMIT 1")
        assert memory_mib(cluster, "VmHWM") < 256


def test_so_do_the_sets_that_workers_send_for_an_aggregate_over_a_view(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n FROM s GROUP BY k")
        cluster.sql(f"INSERT INTO s SELECT g FROM generate_series(1, {ROWS}) g")
        limit_gateway(cluster, 256)
        counts = ", ".join(f"count(DISTINCT n + {n})" for n in range(16))
        with pytest.raises(psycopg.errors.OutOfMemory):
            cluster.sql(f"SELECT k, {counts} FROM v GROUP BY k")
        assert memory_mib(cluster, "VmHWM") < 256 + 128


def test_samples_count_against_the_limit_while_they_are_decoded(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster:
        cluster.sql("CREATE STREAM samples WITH (metrics = '1 hour')")
        limit_gateway(cluster, 16)
        labels, now = {b"__name__": b"cpu", b"note": b"x" * 60_000}, time.time()
        assert write(cluster, "samples", series(labels, (now, 1)))[0] == 204
        before = memory_mib(cluster, "VmHWM")
        status, why = write(cluster, "samples", series(labels, *((now - n / 10, 1) for n in range(2000))))
        assert status == 503 and b"limit of 16 MiB" in why
        assert memory_mib(cluster, "VmHWM") < before + 80
