"""What is still wrong when a cluster runs on a copy of another's log."""

import shutil
import time
from pathlib import Path

import pytest

from harness import Cluster


@pytest.mark.xfail(reason="copies of one log use one folder of a shared checkpoint store", strict=False)
def test_a_copy_that_shares_the_checkpoint_store_deletes_nothing_that_the_original_needs(tmp_path):
    flags = ["--no-restart", "--checkpoints", tmp_path / "store"]
    with Cluster(tmp_path / "original", *flags, "--checkpoint-interval-ms", 1000, workers=1) as original:
        original.sql("CREATE STREAM s (k INT)")
        original.sql("CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) FROM s GROUP BY k")
        original.sql("INSERT INTO s VALUES (1)")
        original.kill("log-0")
        shutil.copytree(original.directory / "log", tmp_path / "copy/log")
        original.revive("log-0")
        with Cluster(tmp_path / "copy", *flags, "--checkpoint-interval-ms", 200, workers=1) as copy:
            deadline = time.monotonic() + 20
            while time.monotonic() < deadline:
                copy.sql("INSERT INTO s VALUES (2)")
                assert "damaged or missing" not in Path(original.node("coordinator-0")["output"]).read_text()
