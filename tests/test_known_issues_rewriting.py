"""A view that is the only record of trimmed input, and is not known to be. See journal/bug-ranged-drop.md."""

import time

import pytest
from psycopg import errors

from harness import Cluster, eventually, patiently
from stalls import known_issue

RECENT = "SELECT count(*) FROM s WHERE at > now() - INTERVAL '1 second'"


@known_issue("a range within the retention is taken to need no trimmed record, even one from the future")
def test_a_ranged_view_that_could_not_be_built_again_is_not_dropped_without_force(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 200, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (at TIMESTAMPTZ) WITH (retention = '2 seconds')")
        cluster.sql(f"CREATE MATERIALIZED VIEW recent AS {RECENT}")
        patiently(lambda: cluster.sql("INSERT INTO s VALUES ('2999-01-01')"))

        def cannot_be_built():
            patiently(lambda: cluster.sql("INSERT INTO s VALUES (now())"))
            try:
                cluster.sql(f"CREATE MATERIALIZED VIEW again AS {RECENT}")
            except errors.ObjectNotInPrerequisiteState:
                return True
            cluster.sql("DROP MATERIALIZED VIEW again FORCE")
            time.sleep(2)  # Each new view holds the log back for a few checkpoints.

        eventually(cannot_be_built)
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="FORCE"):
            cluster.sql("DROP MATERIALIZED VIEW recent")
