"""See "What remains" in journal/review-of-losses.md."""

from datetime import UTC, datetime, timedelta

import psycopg
import pytest

from support.checkpoints import QUICK, TRIMMED
from support.harness import Cluster, eventually, ndjson
from support.suspension import resume, suspend, trim_the_log


@pytest.mark.xfail(
    raises=psycopg.errors.ObjectNotInPrerequisiteState,
    strict=False,
    reason="an archived record that has left its shelf counts as gone, unless it was logged too late to be shelved",
)
def test_a_long_range_that_is_suspended_before_its_first_checkpoint_survives_a_record_from_the_future(tmp_path):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM s (at TIMESTAMPTZ) {TRIMMED}")
        cluster.produce("s", "p", 0, ndjson([{"at": "2001-01-01T00:00:00Z"}]))
        trim_the_log(cluster)
    with Cluster(tmp_path, "--checkpoint-interval-ms", 3_600_000, "--input-partitions", 2, workers=2) as cluster:
        cluster.sql("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM s WHERE at > now() - INTERVAL '1 hour'")
        soon = datetime.now(UTC) + timedelta(seconds=6)
        cluster.produce("s", "p", 1, ndjson([{"at": soon.isoformat()}]))
        suspend(cluster, "recent")
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        eventually(lambda: datetime.now(UTC) > soon + timedelta(seconds=2))
        cluster.produce("s", "p", 2, ndjson([{"at": soon.isoformat()}]))
        trim_the_log(cluster)
        resume(cluster, "recent")
        assert cluster.sql("SELECT * FROM recent") == [(2,)]
