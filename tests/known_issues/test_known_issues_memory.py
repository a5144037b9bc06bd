"""Uses of memory that are not bounded yet. Each test states what should hold, at a size that is safe to run.

See journal/bug-swollen-requests.md.
"""

import contextlib
import subprocess
from pathlib import Path

from support.harness import Cluster
from support.stalls import known_issue, memory_mib, peak_memory_mib


@known_issue("a page ends only after a whole stride of groups")
def test_a_read_of_long_lists_takes_little_of_a_workers_memory(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM events (k INT); CREATE STREAM docs (k INT, doc TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, string_agg(doc, ',') FROM events JOIN docs USING (k) GROUP BY k")
        cluster.sql("INSERT INTO docs SELECT g - 1, repeat('a', 10000) FROM generate_series(1, 150) g")
        cluster.sql("INSERT INTO events SELECT g % 150 FROM generate_series(1, 22500) g")
        assert len(cluster.sql("SELECT * FROM v")) == 150
        assert peak_memory_mib(cluster, "worker-0") < 400


@known_issue("the pages of an export are in no pool")
def test_exports_that_wait_for_their_clients_stay_within_the_memory_for_reads(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as connections:
        command = cluster.node("gateway-0")["command"]
        cluster.kill("gateway-0")
        cluster.by_hand.append(subprocess.Popen([*command, "--memory-limit-mib", "128"]))
        cluster.await_rows("SELECT 1", [(1,)])
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, note TEXT)")
        cluster.sql("INSERT INTO t SELECT g, repeat('a', 200) || g FROM generate_series(1, 200000) g")
        before = memory_mib(cluster, "gateway-0")
        for _ in range(40):
            connection = connections.enter_context(contextlib.closing(cluster.connect()))
            connection.pgconn.send_query(b"SELECT * FROM t")
            connection.pgconn.set_single_row_mode()
            connection.pgconn.get_result()
        assert memory_mib(cluster, "gateway-0") < before + 256
