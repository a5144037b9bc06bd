"""A record that is dated in the future outlives its stream's retention, so that it refuses no new view."""

import psycopg
import pytest

from support.checkpoints import QUICK, TRIMMED
from support.clocks import DAY, clocks  # noqa: F401
from support.harness import Cluster, ndjson, patiently
from support.suspension import cluster, trim_the_log  # noqa: F401

Unavailable = psycopg.errors.ObjectNotInPrerequisiteState


def create(cluster, name, reach="0.5 seconds"):
    cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS SELECT k, count(*) FROM s WHERE at > now() - INTERVAL '{reach}' GROUP BY k")
    return cluster.sql(f"SELECT * FROM {name} ORDER BY k")


@pytest.mark.parametrize("kind", ["TIMESTAMPTZ", "TIMESTAMP", "DATE"])
def test_a_new_view_gets_a_trimmed_record_from_the_future(cluster, kind):
    cluster.sql(f"CREATE STREAM s (k INT, at {kind}, expires TIMESTAMPTZ) {TRIMMED}")
    # A column that always lies ahead takes no room from the other.
    patiently(lambda: cluster.sql("INSERT INTO s SELECT 1, '2001-01-01', '2999-01-01' FROM generate_series(1, 10000)"))
    patiently(
        lambda: cluster.sql("INSERT INTO s VALUES (2, '2100-01-01', NULL), (2, '2100-01-01', '2999-01-01'), (3, NULL, NULL)")
    )
    trim_the_log(cluster)
    cluster.crash()
    cluster.start()
    assert create(cluster, "recent") == [(2, 2)]
    with pytest.raises(Unavailable, match="trimmed"):
        cluster.sql("CREATE MATERIALIZED VIEW whole AS SELECT count(*) FROM s")


def test_one_that_is_also_archived_counts_once(cluster):
    cluster.sql("CREATE STREAM s (k INT, at TIMESTAMPTZ) WITH (retention = '1 day')")
    patiently(lambda: cluster.sql("INSERT INTO s VALUES (2, '2100-01-01')"))
    trim_the_log(cluster)
    assert create(cluster, "recent") == [(2, 1)]


def test_a_view_is_refused_if_more_have_come_than_can_be_kept(cluster):
    cluster.sql(f"CREATE STREAM s (k INT, at TIMESTAMPTZ) {TRIMMED}")
    patiently(lambda: cluster.sql("INSERT INTO s SELECT 1, '2100-01-01' FROM generate_series(1, 10000)"))
    trim_the_log(cluster)
    with pytest.raises(Unavailable, match="trimmed"):
        create(cluster, "recent")


def test_a_longer_range_is_refused_once_the_records_own_time_has_passed_the_retention(cluster):
    cluster.sql(f"CREATE STREAM s (k INT, at TIMESTAMPTZ) {TRIMMED}")
    [(logged,)] = cluster.sql("SELECT now()")
    patiently(lambda: cluster.sql(f"INSERT INTO s VALUES (1, '{logged}'::timestamptz + INTERVAL '12 seconds')"))
    cluster.await_rows(f"SELECT now() > '{logged}'::timestamptz + INTERVAL '14 seconds'", [(True,)])
    patiently(lambda: cluster.sql("INSERT INTO s VALUES (2, '2001-01-01')"))
    trim_the_log(cluster)
    # This reaches back past the record's own time, but not to when it was logged.
    [(now,)] = cluster.sql("SELECT now()")
    with pytest.raises(Unavailable, match="trimmed"):
        create(cluster, "recent", f"{(now - logged).seconds - 2} seconds")


def test_one_gateways_fast_clock_gives_up_no_record_from_the_future(tmp_path, clocks):
    with Cluster(tmp_path, *QUICK, "--gateways", 2, "--no-restart", workers=2) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM s (k INT, at TIMESTAMPTZ) {TRIMMED}")
        [(tomorrow,)] = cluster.sql("SELECT now() + INTERVAL '1 day'")
        cluster.produce("s", "p", 0, ndjson([{"k": 1, "at": tomorrow.isoformat()}]))
        clocks.shift(time_of_day=2 * DAY)
        clocks.restart(cluster, "gateway-1")
        cluster.produce("s", "p", 1, ndjson([{"k": 2, "at": "2001-01-01T00:00:00Z"}]), gateway=1)
        trim_the_log(cluster)
        assert create(cluster, "recent") == [(1, 1)]


@pytest.mark.parametrize("constants", ["(VALUES (1), (2)) c (k)", "generate_series(1, 2) c (k)"])
def test_constant_rows_beside_a_range_need_no_trimmed_record(cluster, constants):
    cluster.sql(f"CREATE STREAM s (k INT, at TIMESTAMPTZ) {TRIMMED}")
    patiently(lambda: cluster.sql("INSERT INTO s VALUES (1, '2001-01-01'), (2, '2100-01-01')"))
    trim_the_log(cluster)
    joined = f"{constants} LEFT JOIN s ON s.k = c.k AND at > now() - INTERVAL '0.5 seconds'"
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT c.k, count(s.k) FROM {joined} GROUP BY 1")
    assert cluster.sql("SELECT * FROM v ORDER BY k") == [(1, 0), (2, 1)]
    cluster.sql("DROP MATERIALIZED VIEW v")
