"""A window of samples that 0.2.0 made still serves a rate over all of it."""

from pathlib import Path

import pytest

from support.fixtures import unpacked
from support.harness import Cluster

RATE = "SELECT value FROM rate(samples, 'n', INTERVAL '5 minutes')"
DUMP = f"""
CREATE STREAM IF NOT EXISTS "samples_sent" (ts TIMESTAMPTZ NOT NULL, name TEXT NOT NULL, labels TEXT NOT NULL,
    value DOUBLE PRECISION) WITH (retention = '600 seconds');
CREATE MATERIALIZED VIEW IF NOT EXISTS "samples" AS SELECT ts, name, labels::jsonb AS labels, max(value) AS value
    FROM "samples_sent" WHERE ts >= date_bin('25 seconds', now(), TIMESTAMP '2000-01-01') - INTERVAL '300 seconds'
    GROUP BY ts, name, "samples_sent".labels;
CREATE MATERIALIZED VIEW rates AS {RATE}"""


def needed(cluster: Cluster) -> list[str]:
    quoted = DUMP.replace("'", "''")
    return [it for (it,) in cluster.sql(f"EXPLAIN DEFINITIONS '{quoted}'")]


def check(cluster: Cluster) -> None:
    cluster.sql("""INSERT INTO samples_sent SELECT now() + at * INTERVAL '1 second', 'n', '{}', 1000 + at
        FROM generate_series(-305, 300, 5) AS at""")
    assert cluster.sql(RATE) == cluster.sql("SELECT * FROM rates") == [(pytest.approx(1),)]
    assert needed(cluster) == []


def test_an_upgrade_widens_it(tmp_path: Path) -> None:
    with unpacked("27-metrics", tmp_path) as stored, stored.cluster as cluster:
        cluster.await_rows("SELECT view FROM skewproof.outdated_views", [])
        check(cluster)


def test_the_dump_of_that_release_makes_it_wide_enough(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        for statement in needed(cluster):
            cluster.sql(statement)
        check(cluster)
