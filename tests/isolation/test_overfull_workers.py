"""A view that overfills a worker is suspended only if no plan would fit."""

import pytest
from psycopg import errors

from support.harness import Cluster, eventually, patiently
from support.stored_rows import LIMIT_MIB, TASKS, add_tasks, create_streams


def load(cluster, tasks):
    create_streams(cluster)
    for first in range(0, tasks, 20_000):
        add_tasks(cluster, first, 20_000)
    # A second view lets the first be suspended at any time.
    cluster.sql("CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM jobs")


def test_an_ordinary_view_can_be_created_over_a_quiet_key_that_is_too_large_for_one_worker(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", LIMIT_MIB, workers=4) as cluster:
        load(cluster, 200_000)
        cluster.sql(f"CREATE MATERIALIZED VIEW v AS {TASKS}")

        def is_spread():
            assert cluster.sql("SELECT state FROM skewproof.views WHERE view = 'v'") != [("suspended",)]
            sizes = cluster.sql("SELECT state_bytes FROM skewproof.workers WHERE view = 'v' AND cells = 1")
            return [0 < size >> 20 < LIMIT_MIB for (size,) in sizes] == [True] * 4

        eventually(is_spread, 30)
        cluster.await_rows("SELECT count(*) FROM v", [(200_000,)])


def test_a_view_that_fits_under_no_plan_is_still_suspended(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", LIMIT_MIB, workers=2) as cluster:
        load(cluster, 600_000)
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="reached its memory limit"):
            cluster.sql(f"CREATE MATERIALIZED VIEW v AS {TASKS}")
            # The limit is checked only now and then, so the build may just have ended.
            eventually(lambda: patiently(lambda: cluster.sql("SELECT count(*) FROM v WHERE job = 1")) is None)
        cluster.await_rows("SELECT * FROM other", [(1,)])
