"""What views cost, as EXPLAIN ANALYZE shows it."""

import random
import re
from pathlib import Path

import pytest
from psycopg import errors

from support.harness import CSV, Cluster, eventually
from support.stalls import csv


def costs(cluster: Cluster, view: str) -> dict[str, list[float]]:
    """By part: the rows received and stored, the bytes in memory and frozen, and the CPU seconds."""
    lines = (re.fullmatch(r"(?:cost of (.*)|total cost): (.*)", line) for (line,) in cluster.sql(f"EXPLAIN ANALYZE {view}"))
    return {line[1] or "total": [float(it) for it in re.findall(r"[\d.]+", line[2])] for line in lines if line}


def test_explain_analyze_shows_each_part_and_their_totals(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (k INT, x INT); CREATE VIEW plain AS SELECT * FROM s")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM (SELECT k, sum(x) n FROM s GROUP BY k) t GROUP BY n")
        cluster.sql("INSERT INTO s SELECT g, g % 7 FROM generate_series(1, 5000) g")
        eventually(lambda: costs(cluster, "v")["total"][1] >= 5007)
        parts = costs(cluster, "v")
        total = parts.pop("total")
        assert len(parts) == 2 and parts["v"][1] < 100 and total[0] >= 5000 and total[2] > 0 and total[4] > 0
        assert total == pytest.approx([sum(column) for column in zip(*parts.values(), strict=True)], abs=0.002)
        with pytest.raises(errors.WrongObjectType):
            cluster.sql("EXPLAIN ANALYZE plain")
        with pytest.raises(errors.FeatureNotSupported):
            cluster.sql("EXPLAIN ANALYZE SELECT * FROM v")


def test_approx_percentile_keeps_one_small_row_for_each_group(tmp_path: Path) -> None:
    groups, records, rng = 500, 120_000, random.Random(1)
    query = "SELECT k, approx_percentile(x, 0.5) AS a, approx_percentile(x, 0.99) AS b FROM s GROUP BY k"
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM s (k INT, x DOUBLE PRECISION); CREATE MATERIALIZED VIEW v AS {query}")
        cluster.produce("s", "p", 0, csv("k,x", (f"{n % groups},{rng.random()}" for n in range(records))), CSV)
        cluster.await_rows("SELECT count(*) FROM s", [(records,)])
        cluster.await_rows("SELECT * FROM v ORDER BY k", cluster.sql(f"{query} ORDER BY k"))
        eventually(lambda: costs(cluster, "v")["v"][2] > 800 * groups)
        _, stored, memory, *_ = costs(cluster, "v")["v"]
        assert stored <= 2 * groups and memory < 10_000 * groups


def test_approx_percentile_stays_right_in_a_join_as_rows_leave_and_after_a_restart(tmp_path: Path) -> None:
    query = """SELECT g, approx_percentile(x, 0.3) AS a, approx_percentile(x * w, 0.9) AS b,
        approx_percentile(w, 1) FILTER (WHERE w < 3) AS c FROM t JOIN u USING (k) GROUP BY g"""
    corners = ["NULL", "'NaN'", "'-Infinity'", "'-0'", "0", "5e-324"]
    with Cluster(tmp_path, "--checkpoint-interval-ms", 200, workers=2) as cluster:
        cluster.sql(
            "CREATE TABLE t (id INT PRIMARY KEY, k INT, x FLOAT8); CREATE TABLE u (id INT PRIMARY KEY, k INT, g INT, w FLOAT8)"
        )
        cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}; CREATE MATERIALIZED VIEW top AS SELECT max(a) FROM v")
        for change in [
            "INSERT INTO t SELECT i, i % 20, sin(i) * i FROM generate_series(1, 3000) i",
            "INSERT INTO u SELECT i, i % 26, i % 9, 1 + i % 5 FROM generate_series(1, 60) i",
            "INSERT INTO t VALUES " + ", ".join(f"({-n}, {20 + n}, {x})" for n, x in enumerate(corners)),
            "DELETE FROM t WHERE id % 3 = 1",
            "UPDATE u SET g = k WHERE k >= 15",
            None,
            "UPDATE t SET x = x + 100 WHERE id > 2000",
            "DELETE FROM u WHERE g < 5",
        ]:
            if change:
                cluster.sql(change)
            else:
                cluster.kill("worker-0")
                cluster.await_rows("SELECT count(*) > 0 FROM v", [(True,)])
            as_text = "SELECT g, a::text, b::text, c::text FROM ({}) r ORDER BY g"
            assert cluster.sql(as_text.format("SELECT * FROM v")) == cluster.sql(as_text.format(query)), change
            assert cluster.sql("SELECT max::text FROM top") == cluster.sql("SELECT max(a)::text FROM v")
