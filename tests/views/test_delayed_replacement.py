"""A replacement is checked again at its place in the log. See journal/bug-refused-on-replay.md."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.dropping import FLAGS, reroute
from support.harness import PATIENCE, Cluster, patiently
from support.late_gateways import Relay, catch_up
from support.stalls import LONGEST_SECONDS

WINDOWS = "TABLE(TUMBLE(TABLE v, DESCRIPTOR(at), INTERVAL '1 hour')) w (t, x, y)"


@pytest.mark.timeout(LONGEST_SECONDS)
def test_a_delayed_replacement_keeps_the_columns_of_a_new_window_of_time(tmp_path):
    with Cluster(tmp_path, *FLAGS, workers=1) as cluster, ThreadPoolExecutor() as pool:
        cluster.sql("CREATE STREAM s (at TIMESTAMP, a INT, b INT); CREATE MATERIALIZED VIEW v AS SELECT at, a, b FROM s")
        patiently(lambda: cluster.sql("INSERT INTO s VALUES ('2024-01-01', 1, 2)"))
        relay = reroute(cluster, Relay)
        with relay.server:
            with relay.holding(b"CREATE OR REPLACE"):
                replacing = pool.submit(cluster.sql, "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT at, b, a FROM s", gateway=1)
                assert relay.is_holding.wait(PATIENCE)
                cluster.sql(f"CREATE VIEW reader AS SELECT x FROM {WINDOWS}")
            wait([replacing])
            catch_up(cluster)
        assert cluster.sql("SELECT x FROM reader") == [(1,)]
