"""Frozen rows that only an old version needs, on a worker whose disk is full. See journal/bug-pruned-segments.md."""

import shutil
from pathlib import Path

import pytest

from support.harness import Cluster
from support.suspension import pass_checkpoints

KEYS = 60_000


def test_a_transaction_reads_frozen_rows_that_only_the_store_has(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SKEWPROOF_HOT_LIMIT_KIB", "512")
    with Cluster(tmp_path, "--checkpoint-interval-ms", 300, workers=1) as cluster, cluster.connect() as reader:
        command = cluster.node("worker-0")["command"]
        shutil.rmtree(folder := Path(command[command.index("--dir") + 1]), ignore_errors=True)
        folder.write_text("No file can be made in this.")
        cluster.sql("CREATE STREAM chatter (k INT); CREATE STREAM s (k INT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n FROM s GROUP BY k")
        for round in range(2):
            cluster.sql(f"INSERT INTO s SELECT generate_series(1, {KEYS})")
            pass_checkpoints(cluster, 40)
            if round == 0:
                reader.execute("BEGIN READ ONLY; SELECT current_version()")
        assert reader.execute("SELECT sum(n) FROM v").fetchall() == [(KEYS,)]
