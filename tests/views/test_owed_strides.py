"""A stride that a router has no room for reaches every view. See journal/bug-team-views-count-too-little.md."""

import secrets
from pathlib import Path

from support.harness import Cluster, ndjson

VIEWS, ROWS, ROW_BYTES = 4, 130, 100_000


def test_views_that_do_not_fit_in_one_payment_get_their_rows_in_the_next(tmp_path: Path) -> None:
    """Beside a critical view, each of these views has more rows for the worker than one delivery takes."""
    with Cluster(tmp_path, "--stride-ms", 600, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT, w TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW vital WITH (priority = 'critical') AS SELECT count(*) FROM s")
        for view in range(VIEWS):
            # They differ in more than a constant, so that they share nothing.
            cluster.sql(f"CREATE MATERIALIZED VIEW v{view} AS SELECT k{' + k' * view} AS x, w FROM s")
        cluster.produce("s", "p", 0, ndjson({"k": k, "w": secrets.token_hex(ROW_BYTES // 2)} for k in range(ROWS)))
        cluster.await_rows("SELECT * FROM vital", [(ROWS,)])
        assert [cluster.sql(f"SELECT count(*) FROM v{view}") for view in range(VIEWS)] == [[(ROWS,)]] * VIEWS
