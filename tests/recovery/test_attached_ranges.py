"""A cell with a range is attached from a checkpoint, while another view reads it. See journal/bug-attached-baseline.md."""

import signal
from pathlib import Path

import pytest

from support.checkpoints import checkpoints
from support.harness import Cluster, eventually, is_running, patiently

RANGE = "ts >= date_bin('1 s', now(), TIMESTAMP '2000-01-01') - INTERVAL '1 minute'"
TOTAL = "SELECT sum(n) FROM {}"


def test_rows_that_left_a_range_since_the_checkpoint_leave_its_reader_once(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SKEWPROOF_HOT_LIMIT_KIB", "512")
    # With versions this far apart, none comes between the attachment and the first that the new cell answers for.
    with Cluster(tmp_path, "--cut-interval-ms", 1000, "--checkpoint-interval-ms", 8000, "--no-restart", workers=3) as cluster:
        cluster.sql("CREATE STREAM s (ts TIMESTAMP, k INT)")
        cluster.sql(f"CREATE MATERIALIZED VIEW recent AS SELECT k, count(*) AS n FROM s WHERE {RANGE} GROUP BY k")
        cluster.sql("CREATE MATERIALIZED VIEW reader AS SELECT k % 10 AS digit, sum(n) AS n FROM recent GROUP BY 1")
        # Some leave in each second, for ten minutes.
        cluster.sql("INSERT INTO s SELECT now() + (k - 6000) * INTERVAL '10 ms', k FROM generate_series(1, 60000) AS keys (k)")
        eventually(lambda: cluster.sql("SELECT sum(frozen_bytes) > 0 FROM skewproof.workers WHERE view = 'recent'") == [(True,)])
        [(frozen_at,)] = cluster.sql("SELECT current_version()")
        eventually(lambda: (checkpoints(cluster).get("recent", [0])[0] or 0) > frozen_at)
        saved = cluster.sql(TOTAL.format("recent"))
        eventually(lambda: cluster.sql(TOTAL.format("recent")) != saved)
        workers = cluster.nodes("worker")
        leaving = cluster.kill("worker-0", signal.SIGTERM)
        eventually(lambda: not is_running(leaving))
        assert any("attached a cell" in Path(it["output"]).read_text() for it in workers)
        for _ in range(2):
            cluster.sql("INSERT INTO s VALUES (now(), 0)")
        [(own, read)] = patiently(lambda: cluster.sql(f"SELECT ({TOTAL.format('recent')}), ({TOTAL.format('reader')})"))
        assert read == own
