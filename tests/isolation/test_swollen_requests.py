"""Small requests and small tables that once took gigabytes. See journal/bug-swollen-requests.md."""

import json
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest

from support.checkpoints import QUICK
from support.harness import ARROW, CSV, Cluster, arrow, eventually, ndjson
from support.stalls import csv, peak_memory_mib


@pytest.fixture
def fresh(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, *QUICK, workers=1) as cluster:
        yield cluster


def test_a_table_whose_rows_share_a_long_text_is_saved_and_recovered_in_little_memory(fresh: Cluster) -> None:
    fresh.sql("CREATE TABLE t (k INT PRIMARY KEY, doc TEXT)")
    for first in range(0, 4000, 100):
        fresh.produce("t", "p", first, ndjson({"k": k, "doc": f"{k % 50:030000}"} for k in range(first, first + 100)))
        fresh.await_rows("SELECT count(*) FROM t", [(first + 100,)])
    [(version,)] = fresh.sql("SELECT current_version()")
    eventually(lambda: fresh.sql(f"SELECT 1 FROM skewproof.checkpoints WHERE view = 't' AND version >= {version}"))
    assert peak_memory_mib(fresh, "worker-0") < 300
    fresh.kill("worker-0")
    fresh.await_rows("SELECT count(*) FROM t WHERE length(doc) = 30000", [(4000,)])
    assert peak_memory_mib(fresh, "worker-0") < 300


@pytest.mark.parametrize("kind", [CSV, ARROW])
def test_values_that_swell_are_counted_over_all_columns(fresh: Cluster, kind: str) -> None:
    names, rows = [f"c{at}" for at in range(60)], 11_000
    fresh.sql(f"CREATE STREAM s ({', '.join(f'{name} JSONB' for name in names)})")
    text = csv(",".join(names), [",".join(["1e1999"] * len(names))] * rows)
    body = text if kind == CSV else arrow(pa.table({name: ["1e1999"] * rows for name in names}))
    assert fresh.post("s", "p", 0, body, kind)[0] == 413
    assert peak_memory_mib(fresh, "gateway-0") < 800


def test_a_large_answer_over_http_is_written_as_it_is_sent(fresh: Cluster) -> None:
    status, body = fresh.request(
        "POST", "/v1/sql", b"SELECT NULL, repeat(E'\\001', 100000 + g) AS t FROM generate_series(1, 1001) g"
    )
    answer = json.loads(body)
    assert (status, answer["truncated"]) == (200, True)
    assert answer["rows"] == [[None, "\1" * (100_000 + g)] for g in range(1, 1001)]
    assert peak_memory_mib(fresh, "gateway-0") < len(body) >> 20


def test_subscriptions_are_charged_for_their_folded_constants(fresh: Cluster) -> None:
    fresh.sql("CREATE TABLE t (k INT PRIMARY KEY, x TEXT)")
    queries = [f"SELECT k FROM t WHERE k = 1 AND x <> repeat('a', {1_000_000 + at})" for at in range(500)]
    # The last one ends the request in any case. A body may be longer than 2 MB.
    status, body = fresh.request("POST", "/v1/subscribe", json.dumps({"queries": [*queries, "nonsense"]}) + " " * 3_000_000)
    assert status == 503 and b"out of memory" in body, body
