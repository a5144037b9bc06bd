"""What wrong clocks can still do. See journal/bug-most-clocks-ahead.md."""

from datetime import datetime, timezone

import pytest

from support.clocks import DAY, clocks  # noqa: F401
from support.harness import Cluster, ndjson


@pytest.mark.xfail(reason="a start with every clock a day ahead cannot be told from an outage of a day", strict=False)
def test_recent_records_survive_a_start_with_every_clock_ahead(tmp_path, clocks):
    with Cluster(tmp_path, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (at TIMESTAMPTZ)")
        cluster.sql("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM s WHERE at >= now() - INTERVAL '1 hour'")
        cluster.produce("s", "p", 0, ndjson([{"at": datetime.now(timezone.utc).isoformat()}]))
        cluster.await_rows("SELECT * FROM recent", [(1,)])
        cluster.stop()
        clocks.shift(time_of_day=DAY)
        clocks.lend(cluster.start)
        [(first,)] = cluster.sql("SELECT current_version()")
        cluster.await_rows(f"SELECT current_version() > {first + 5}", [(True,)])
        clocks.shift()
        assert cluster.sql("SELECT * FROM recent") == [(1,)]
