"""Routers restart after the checkpoint store has been lost, with the input trimmed. See journal/logged-filters.md."""

import os
from concurrent.futures import ThreadPoolExecutor

from support.checkpoints import ACCEPTED_LOSS, QUICK, TRIMMED, Counts
from support.harness import CSV, Cluster, eventually, patiently
from support.paused_copy import PausedCopy

PRODUCERS = 10_000


def lose_store_and_routers(cluster):
    routers = [node["id"] for node in cluster.nodes("router")]
    for name in routers:
        cluster.kill(name)
    [own] = (cluster.directory / "checkpoints").iterdir()
    own.rename(cluster.directory / "lost")
    for name in routers:
        cluster.revive(name)
    return own


def test_retries_count_once_and_checkpoints_begin_afresh(tmp_path):
    with Cluster(tmp_path, *QUICK, "--no-restart", "--routers", 2, workers=2) as cluster:

        def send_from_each(body):
            with ThreadPoolExecutor(64) as pool:
                list(pool.map(lambda n: cluster.produce("many", f"host-{n}", 0, body, CSV), range(PRODUCERS)))

        cluster.sql(f"CREATE STREAM many (k INT) {TRIMMED}")
        cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM many")
        send_from_each(b"k\n1\n")
        counts = Counts(cluster)
        counts.await_trimming()
        own = lose_store_and_routers(cluster)
        counts.check()
        send_from_each(b"k\n1\n2\n")
        cluster.await_rows("SELECT * FROM total", [(2 * PRODUCERS,)])

        eventually((own / "cluster").exists)
        counts.await_checkpoints()
        cluster.crash()
        cluster.start()
        counts.check()
        cluster.await_rows("SELECT * FROM total", [(2 * PRODUCERS,)])


def test_a_statement_whose_pieces_are_pending_counts_if_it_is_acknowledged(tmp_path):
    with Cluster(tmp_path, *QUICK, "--no-restart", "--gateways", 2, workers=1) as cluster:
        counts, copy = Counts(cluster), PausedCopy(cluster)
        counts.await_trimming()
        with copy.paused():
            counts.await_checkpoints(8)
            lose_store_and_routers(cluster)
        counts.check()
        patiently(copy.check)


def test_a_cluster_that_has_lost_its_workers_too_keeps_its_producers_and_takes_new_streams(tmp_path):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        counts = Counts(cluster)
        # The log deletes only whole files, so one has to be filled.
        first_files = list(tmp_path.glob("log/input-*/*.segment"))
        cluster.sql(f"CREATE STREAM ballast (t TEXT) {TRIMMED}")
        for batch in range(20):
            texts = (os.urandom(4000).hex() for _ in range(1000))
            cluster.produce("ballast", "p", 1000 * batch, "\n".join(["t", *texts]), CSV)
        counts.await_trimming()
        eventually(lambda: counts.await_checkpoints(1) or not all(path.exists() for path in first_files))
        cluster.crash()
        [own] = (tmp_path / "checkpoints").iterdir()
        own.rename(tmp_path / "lost")
        own.mkdir()
        (own / "cluster").write_text(ACCEPTED_LOSS)
        cluster.start()
        cluster.sql("CREATE STREAM fresh (k INT)")
        cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM fresh")
        cluster.produce("fresh", "p", 0, b"k\n1\n", CSV)
        cluster.await_rows("SELECT * FROM total", [(1,)])
        cluster.await_rows("SELECT next_sequence FROM skewproof.producers WHERE stream = 'moving'", [(counts.sent,)])
