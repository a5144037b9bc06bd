"""Uses of memory that are not bounded yet. Each test states what should hold, at a size that is safe to run."""

import re
from pathlib import Path

from support.harness import Cluster, eventually, ndjson
from support.stalls import known_issue


@known_issue("a checkpoint writes a shared value once for each row")
def test_a_checkpoint_of_a_small_table_takes_little_memory(tmp_path: Path) -> None:
    """See journal/bug-repeated-values.md."""
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, doc TEXT)")
        for first in range(0, 4000, 100):
            cluster.produce("t", "p", first, ndjson({"k": k, "doc": "a" * 30_000} for k in range(first, first + 100)))
        cluster.await_rows("SELECT count(*) FROM t", [(4000,)])
        [(version,)] = cluster.sql("SELECT current_version()")
        eventually(lambda: cluster.sql(f"SELECT 1 FROM skewproof.checkpoints WHERE view = 't' AND version >= {version}"))
        status = Path(f"/proc/{cluster.node('worker-0')['pid']}/status").read_text()
        assert int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10 < 300
