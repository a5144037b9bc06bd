"""Uses of memory that are not bounded yet. Each test states what should hold, at a size that is safe to run.

See journal/bug-swollen-requests.md.
"""

from pathlib import Path

from support.harness import Cluster
from support.stalls import known_issue, peak_memory_mib


@known_issue("a page ends only after a whole stride of groups")
def test_a_read_of_long_lists_takes_little_of_a_workers_memory(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM events (k INT); CREATE STREAM docs (k INT, doc TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, string_agg(doc, ',') FROM events JOIN docs USING (k) GROUP BY k")
        cluster.sql("INSERT INTO docs SELECT g - 1, repeat('a', 10000) FROM generate_series(1, 150) g")
        cluster.sql("INSERT INTO events SELECT g % 150 FROM generate_series(1, 22500) g")
        assert len(cluster.sql("SELECT * FROM v")) == 150
        assert peak_memory_mib(cluster, "worker-0") < 400
