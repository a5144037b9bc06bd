"""A view whose only copy was in a store that is lost for good. See journal/bug-deferred-only-copy.md."""

from pathlib import Path

import psycopg

from support.checkpoints import QUICK, TRIMMED
from support.harness import Cluster
from support.stalls import known_wrong, should_be
from support.suspension import lose_the_store, resume, suspend, trim_the_log


@known_wrong("neither the log, the store nor any worker has its records")
def test_a_suspended_view_outlasts_its_store(tmp_path: Path) -> None:
    with Cluster(tmp_path, *QUICK, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM s (k INT) {TRIMMED}")
        cluster.sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) FROM s GROUP BY k")
        cluster.sql("INSERT INTO s SELECT generate_series(1, 100)")
        trim_the_log(cluster)
        suspend(cluster, "totals")
        lose_the_store(cluster)
        found: object
        try:
            resume(cluster, "totals")
            found = cluster.sql("SELECT count(*) FROM totals")
        except psycopg.errors.ObjectNotInPrerequisiteState as refusal:
            found = refusal
        assert found == [(100,)] or isinstance(found, psycopg.Error)
        should_be(found, [(100,)])
