"""A window of samples that 0.2.0 made still serves a rate over all of it."""

from pathlib import Path

import psycopg
import pytest

from support.fixtures import unpacked
from support.harness import Cluster, eventually
from support.stored_rates import BEYOND_RENEWAL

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


@pytest.mark.parametrize("fixture", ["27-metrics", "27-kept-metrics"])
def test_an_upgrade_widens_it(tmp_path: Path, fixture: str) -> None:
    with unpacked(fixture, tmp_path) as stored, stored.cluster as cluster:
        cluster.await_rows("SELECT view FROM skewproof.outdated_views", [])
        cluster.sql("ALTER STREAM samples_sent SET (retention = '600 seconds')")
        check(cluster)


def test_the_dump_of_that_release_makes_it_wide_enough(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        for statement in needed(cluster):
            cluster.sql(statement)
        check(cluster)


def test_a_rate_that_cannot_be_renewed_is_stopped(tmp_path: Path) -> None:
    with unpacked("27-rates", tmp_path) as stored, stored.cluster as cluster:
        log = Path(cluster.node("gateway-0")["output"])
        eventually(lambda: all(f"view {name} keeps any mistake" in log.read_text() for name in BEYOND_RENEWAL))
        for name in BEYOND_RENEWAL:
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=f'"{name}" is stopped: an earlier release'):
                cluster.sql(f"SELECT * FROM {name}")
        cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW of_own_window AS {RATE}; ALTER MATERIALIZED VIEW of_trimmed RESUME")
        assert cluster.sql("SELECT * FROM of_own_window") == cluster.sql("SELECT * FROM of_trimmed") == []


def test_a_rate_that_was_written_out_at_a_renaming_is_renewed(tmp_path: Path) -> None:
    with unpacked("27-rates", tmp_path) as stored, stored.cluster as cluster:
        cluster.await_rows("SELECT view FROM skewproof.outdated_views ORDER BY 1", [(it,) for it in BEYOND_RENEWAL])
        # Two replicas' scrapes have overtaken one another, which 0.2.0 took for a reset.
        cluster.sql("""INSERT INTO samples_sent SELECT now() + at * INTERVAL '1 second', 'n', '{}', value
            FROM (SELECT at, 100000 + at FROM generate_series(-305, 300, 5) AS at UNION ALL SELECT -20.5, 99981) AS it (at, value)""")
        for name in "rates", "plain_rates":
            assert cluster.sql(f"SELECT * FROM {name}") == [(pytest.approx(1),)], name
