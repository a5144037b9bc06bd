"""Measuring a gateway's memory under many subscriptions."""

import contextlib
import re
import signal
import subprocess
from pathlib import Path

from psycopg import pq

from support.harness import CSV, Cluster
from support.stalls import csv


def load_distinct_values(cluster, values, grouping=""):
    """Also starts the gateway again, with little memory for subscriptions."""
    command = cluster.node("gateway-0")["command"]
    cluster.kill("gateway-0", signal.SIGKILL)
    cluster.by_hand.append(subprocess.Popen([*command, "--memory-limit-mib", "80"]))
    cluster.await_rows("SELECT 1", [(1,)])
    cluster.sql("CREATE STREAM hits (person BIGINT, page BIGINT)")
    cluster.sql(f"""CREATE MATERIALIZED VIEW seen AS
        SELECT count(DISTINCT person) AS people, count(DISTINCT page) AS pages FROM hits {grouping}""")
    cluster.produce("hits", "p", 0, csv("person,page", (f"{n},{n}" for n in range(values))), CSV)
    cluster.await_rows("SELECT * FROM seen", [(values, values)])


def check_subscriptions_that_begin_together(tmp_path, grouping):
    with Cluster(tmp_path, "--no-restart", workers=2) as cluster, contextlib.ExitStack() as stack:
        load_distinct_values(cluster, 200_000, grouping)
        connections = [stack.enter_context(contextlib.closing(cluster.connect())).pgconn for _ in range(60)]
        for number, connection in enumerate(connections):
            connection.send_query(b"COPY (SUBSCRIBE (SELECT people + %d FROM seen)) TO STDOUT" % number)
        for connection in connections:
            assert connection.get_result().status == pq.ExecStatus.COPY_OUT
        answered = [connection.get_copy_data(0)[0] > 0 for connection in connections]
        assert any(answered) and not all(answered)
        status = Path(f"/proc/{cluster.by_hand[-1].pid}/status").read_text()
        assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10 < 800
