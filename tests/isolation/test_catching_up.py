"""A view that has fallen behind a table skips to its newest version. See journal/bug-slow-catching-up.md."""

from pathlib import Path

import pytest

from support.harness import Cluster
from support.suspension import rewrite_a_table_many_times


@pytest.mark.alone
def test_a_view_catches_up_with_its_table_soon_after_a_burst(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=2) as cluster:
        expected = rewrite_a_table_many_times(cluster)
        cluster.await_rows("SELECT DISTINCT x FROM t", expected)
        with cluster.connect() as connection:
            connection.execute("SET statement_timeout = 10000")
            assert connection.execute("SELECT DISTINCT x FROM sums").fetchall() == expected
