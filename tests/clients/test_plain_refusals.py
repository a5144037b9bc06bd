"""What an on-call team tries first either works or is refused for its real cause."""

import json
import subprocess
from pathlib import Path

import psycopg
import pytest

from support.harness import BINARY, ROOT, Cluster


@pytest.mark.parametrize(
    ("query", "name"),
    [
        ("SELECT labels - 'cpu' FROM usage", "operator - of a JSONB"),
        ("SELECT labels || labels FROM usage", r"operator \|\| of a JSONB"),
        ("SELECT * FROM SESSION(usage, ts, INTERVAL '1 minute')", "SESSION window"),
    ],
)
def test_what_is_lacking_is_named(cluster: Cluster, query: str, name: str) -> None:
    cluster.sql("CREATE STREAM IF NOT EXISTS usage (ts TIMESTAMPTZ, labels JSONB)")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=name):
        cluster.sql(query)


def test_a_sum_of_bytes_is_printed_as_a_size(cluster: Cluster) -> None:
    sizes = "SELECT pg_size_pretty(sum(n)), pg_size_pretty(1.5), pg_size_pretty(max(n)) FROM (VALUES (10485760::bigint), (10485760)) t (n)"
    assert cluster.sql(sizes) == [("20 MB", "1.5 bytes", "10 MB")]


def test_load_says_that_it_takes_no_bucket(cluster: Cluster) -> None:
    line = [BINARY, "load", "usage", "s3://lake/part-0.parquet", "--url", cluster.http_urls[0]]
    assert "only local files" in subprocess.run(line, capture_output=True, text=True).stderr


def test_a_stream_that_was_only_loaded_once_is_not_called_silent(tmp_path: Path) -> None:
    rates = {"snapshot": "0x20 9000 0x60", "steady": "5x50 0x30"}
    series = [
        {"series": f'skewproof_stream_records_per_second{{job="j",stream="{name}"}}', "values": it} for name, it in rates.items()
    ]
    series += [
        {"series": f'skewproof_stream_last_record_age_seconds{{job="j",stream="{name}"}}', "values": "700x80"} for name in rates
    ]
    silent = {"expr": 'count by (stream) (ALERTS{alertname="SkewproofStreamSilent"})', "eval_time": "65m"}
    test = {
        "interval": "1m",
        "input_series": series,
        "promql_expr_test": [{**silent, "exp_samples": [{"labels": '{stream="steady"}', "value": 1}]}],
    }
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(ROOT / "deploy/prometheus/alerts.yml")], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
