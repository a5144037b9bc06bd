"""A checkpoint writes the rows that have changed, and a recovery puts each page together again."""

from collections import Counter
from pathlib import Path

import pyarrow as pa
import pytest

from support.checkpoints import TRIMMED, checkpoints, content, objects
from support.harness import ARROW, Cluster, arrow, eventually

KEYS = 200_000
RECENT = "WHERE to_timestamp(t) >= date_trunc('day', now()) - INTERVAL '36500 days'"


def scattered(key: int) -> int:
    return key * key * 2654435761 % 2**40


@pytest.mark.parametrize("where", ["", RECENT], ids=["all", "range"])
def test_changes_that_are_spread_over_all_pages_cost_only_their_own_rows(tmp_path: Path, where: str) -> None:
    with Cluster(tmp_path, "--checkpoint-interval-ms", 300, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM s (k BIGINT, x BIGINT, t BIGINT) {TRIMMED}")
        cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n, max(x) AS x FROM s {where} GROUP BY k")
        counts, packs = Counter[int](), dict[str, int]()

        def bytes_written_for(keys: range) -> int:
            before = sum(packs.values())
            table = pa.table({"k": keys, "x": list(map(scattered, keys)), "t": [1_700_000_000] * len(keys)})
            cluster.produce("s", "p", counts.total(), arrow(table), ARROW)
            counts.update(keys)
            check()
            [(version,)] = cluster.sql("SELECT current_version()")
            # An idle cluster takes no checkpoints, and this record changes only the first page.
            cluster.produce("s", "p", counts.total(), arrow(table.slice(0, 1)), ARROW)
            counts.update(keys[:1])
            eventually(lambda: checkpoints(cluster).get("v", [0])[0] >= version)
            packs.update({path.name: len(data) for path in objects(tmp_path / "checkpoints") if (data := content(path))})
            return sum(packs.values()) - before

        def check() -> None:
            weighted = sum(n * scattered(key) for key, n in counts.items())
            cluster.await_rows("SELECT sum(n), sum(n * x) FROM v", [(counts.total(), weighted)])

        whole = bytes_written_for(range(KEYS))
        patches = sum(bytes_written_for(range(0, KEYS, step)) for step in (100, 150, 70))
        assert patches * 2 < whole
        cluster.crash()
        cluster.start()
        check()
