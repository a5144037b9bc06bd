"""A fault changes no row of a table, whichever deletions it has forgotten and whatever has come since."""

import random
import re
import time
from pathlib import Path

import pyarrow as pa
import pytest

from support.harness import ARROW, Cluster, arrow, eventually, ndjson, patiently

KEYS = 60


def run(cluster, statement):
    return patiently(lambda: cluster.sql(statement))


def test_a_row_that_came_after_its_deletion_was_forgotten_survives_a_restart(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 600_000) as cluster:
        run(cluster, "CREATE TABLE t (id INT PRIMARY KEY, ts INT) WITH (version_column = 'ts', remember_deletions = '1 second')")
        # The put of 2 must stay out, although its deletion is forgotten before the replay.
        for statement in ["INSERT INTO t VALUES (1, 5), (2, 5)", "DELETE FROM t"]:
            run(cluster, statement)

        def is_back():
            run(cluster, "INSERT INTO t VALUES (1, 1)")
            return run(cluster, "SELECT * FROM t") == [(1, 1)]

        eventually(is_back)
        cluster.crash()
        cluster.start()
        assert run(cluster, "SELECT * FROM t") == [(1, 1)]


@pytest.mark.parametrize("flags", [
    ["--checkpoint-interval-ms", 600_000],
    ["--checkpoint-interval-ms", 2000],
    ["--checkpoint-interval-ms", 2000, "--shuffle-plans-ms", 700],
], ids=["from the log", "from checkpoints", "between migrations"])
def test_recoveries_change_no_row_although_records_keep_coming_late(tmp_path, flags):
    with Cluster(tmp_path, "--routers", 2, *flags, workers=3) as cluster:
        options = "version_column = 'ts', remember_deletions = '100 ms'"
        run(cluster, f"CREATE TABLE t (k TEXT PRIMARY KEY, ts INT, v TEXT) WITH ({options})")
        draw, sent = random.Random(5), 0

        def rows():
            return run(cluster, "SELECT * FROM t ORDER BY k")

        def send(*records):
            nonlocal sent
            sent += 1
            cluster.produce("t", f"p{sent}", 0, ndjson([*records, {"k": f"sent {sent}", "ts": 0}]))

        def churn_until_a_deletion_is_forgotten(key):
            send({"k": key, "ts": 9, "_deleted": True})
            await_all_input()

            def is_back():
                records = [
                    {"k": f"a rather long key {draw.randrange(KEYS)}", "ts": draw.randrange(9), "v": f"some text {draw.random()}",
                     "_deleted": draw.random() < 0.4}
                    for _ in range(10)
                ]
                send(*records, {"k": key, "ts": 1})
                return (key, 1, None) in rows()

            eventually(is_back)

        def await_all_input():
            """Producers use different partitions, so each must be seen to have arrived."""
            last = "SELECT count(*) FROM t WHERE k LIKE 'sent %'"
            eventually(lambda: run(cluster, last) == [(sent,)])

        def restart():
            cluster.crash()
            cluster.start()

        for turn, fault in enumerate([lambda: cluster.kill("worker-1"), restart]):
            for step in range(3):
                churn_until_a_deletion_is_forgotten(f"late {turn} {step}")
            await_all_input()
            before = rows()
            fault()
            assert rows() == before


def test_a_replay_takes_memory_for_the_keys_that_changed_and_not_for_every_change(tmp_path):
    keys, changes = 50_000, 120
    with Cluster(tmp_path, "--checkpoint-interval-ms", 600_000, workers=1) as cluster:
        options = "version_column = 'ts', remember_deletions = '20 seconds'"
        run(cluster, f"CREATE TABLE t (k BIGINT PRIMARY KEY, ts BIGINT) WITH ({options})")

        def peak_mib():
            cluster.await_rows("SELECT count(*), min(ts) FROM t", [(keys, changes)])
            status = Path(f"/proc/{cluster.node('worker-0')['pid']}/status").read_text()
            return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024

        for ts in range(changes + 1):
            cluster.produce("t", "p", ts * keys, arrow(pa.table({"k": range(keys), "ts": pa.repeat(ts, keys)})), ARROW)
            if ts == 0:
                time.sleep(5.5)  # The changes are then of a later era than the rows.
        live = peak_mib()
        cluster.crash()
        cluster.start()
        assert peak_mib() < live + 250
