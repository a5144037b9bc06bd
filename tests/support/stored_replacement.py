"""Definitions after a replacement that does without an inner view, in a control log that has no snapshot."""

import psycopg
import pytest

from support.harness import Cluster
from support.suspension import await_trimming, pass_checkpoints

ROWS = 1000


def fill(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM chatter (k INT) WITH (retention = '1 second'); CREATE STREAM d (v INT)")
    await_trimming(cluster, "chatter")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM d WHERE v = (SELECT max(v) FROM d)")
    cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM d WHERE v > 5")
    pass_checkpoints(cluster, 6)
    # The entry that drops it again names the layout's epoch.
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        cluster.sql("CREATE MATERIALIZED VIEW refused AS SELECT count(*) FROM chatter")
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY)")
    cluster.sql(f"INSERT INTO t SELECT generate_series(1, {ROWS})")
    pass_checkpoints(cluster, 2)
