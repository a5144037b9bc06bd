"""Checkpoints and trimming go on, whatever is defined and whichever node keeps dying."""

import itertools
import time
from pathlib import Path

from support.harness import CSV, PATIENCE, Cluster, eventually
from support.stalls import csv


def test_the_control_log_is_trimmed_however_long_the_definitions_are(tmp_path):
    # A snapshot is taken after 2,048 entries, and each definition adds one.
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (t TEXT)")
        for n in range(40):
            query = f"SELECT count(*) FROM s WHERE t < '{n}{'x' * 400_000}'"
            cluster.sql(f"CREATE MATERIALIZED VIEW v{n} AS {query}")
        with cluster.connect() as connection:

            def is_trimmed():
                for n in range(1000):
                    connection.execute(f"CREATE OR REPLACE VIEW filler AS SELECT {n} AS n")
                return int(min(tmp_path.glob("log/control-0/*.segment")).stem) > 0

            eventually(is_trimmed, 3 * PATIENCE)
        assert "the control log stays untrimmed" not in Path(cluster.node("coordinator-0")["output"]).read_text()

        cluster.crash()
        cluster.start()
        cluster.produce("s", "p", 0, csv("t", ["0"]), CSV)
        cluster.await_rows("SELECT * FROM v39", [(1,)])


def test_checkpoints_go_on_beside_a_router_that_keeps_dying(tmp_path):
    # Cells spread their writing over up to half of this interval, which is longer than the router lives.
    interval = 12
    flags = ["--no-restart", "--routers", 2, "--checkpoint-interval-ms", 1000 * interval]
    with Cluster(tmp_path, *flags, workers=4) as cluster:
        cluster.sql("CREATE STREAM s (k INT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n FROM s GROUP BY k")
        routers = "SELECT count(*) FROM skewproof.nodes WHERE role = 'router' AND state = 'up'"
        rounds = itertools.count()

        def live_briefly():
            cluster.produce("s", "p", 100 * next(rounds), csv("k", range(100)), CSV)
            cluster.kill("router-1")
            cluster.await_rows(routers, [(1,)])
            cluster.revive("router-1")
            cluster.await_rows(routers, [(2,)])
            time.sleep(0.5)

        live_briefly()
        [(version,)] = cluster.sql("SELECT current_version()")
        saved = f"SELECT 1 FROM skewproof.checkpoints WHERE view = 'v' AND version > {version}"
        eventually(lambda: live_briefly() or cluster.sql(saved), 2 * interval)
