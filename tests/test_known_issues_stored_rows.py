"""What planning from the stored rows does not cover. See journal/bug-collapsed-key.md."""

import pytest

from harness import Cluster, eventually
from test_stored_rows import LIMIT_MIB, TASKS, add_tasks, create_streams


@pytest.mark.xfail(reason="a new view's first plan is a guess, and the view is suspended before it is planned again", strict=False)
def test_an_ordinary_view_can_be_created_over_a_quiet_key_that_is_too_large_for_one_worker(tmp_path):
    with Cluster(tmp_path, "--memory-limit-mib", LIMIT_MIB, workers=4) as cluster:
        create_streams(cluster)
        for first in range(0, 200_000, 20_000):
            add_tasks(cluster, first, 20_000)
        # A second view lets the first be suspended at any time.
        cluster.sql("CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM jobs")
        cluster.sql(f"CREATE MATERIALIZED VIEW v AS {TASKS}")

        def is_spread():
            assert cluster.sql("SELECT state FROM skewproof.views WHERE view = 'v'") != [("suspended",)]
            sizes = cluster.sql("SELECT state_bytes FROM skewproof.workers WHERE view = 'v' AND cells = 1")
            return [0 < size >> 20 < LIMIT_MIB for (size,) in sizes] == [True] * 4

        eventually(is_spread, 30)
