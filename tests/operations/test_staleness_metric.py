"""The staleness in the metrics counts what subscribers have been given, and not only what workers have applied."""

import re
from urllib.parse import urlencode
from urllib.request import urlopen

from support.harness import Cluster, eventually, ndjson

# A worker takes milliseconds to test this on each row whose text is not empty. One row must stay far under the limit on its work.
COSTLY = "SELECT k FROM v WHERE repeat(s, 4000) LIKE '%' || repeat(s, 2000) || 'b'"


def metric(text: str, name: str) -> float:
    return max(float(value) for value in re.findall(rf"^skewproof_{name}\b.* (\S+)$", text, re.MULTILINE))


def test_a_subscription_that_lags_behind_its_view_shows_on_every_gateway(tmp_path):
    with Cluster(tmp_path, "--gateways", 2, workers=1) as cluster:
        cluster.sql("CREATE STREAM t (k BIGINT, s TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, s, COUNT(*) FROM t GROUP BY k, s")

        def figures() -> tuple[float, float, float]:
            text = cluster.request("GET", "/metrics", gateway=1)[1].decode()
            names = "staleness_seconds", "view_subscribers_staleness_seconds", "view_lag_seconds"
            cluster_wide, subscribers, view = (metric(text, name) for name in names)
            return cluster_wide, subscribers, view

        def only_subscribers_lag() -> bool:
            cluster_wide, subscribers, view = figures()
            return cluster_wide >= subscribers > 2 and view < 0.25

        with urlopen(f"{cluster.http_urls[0]}/v1/subscribe?{urlencode({'sql': COSTLY})}") as updates:
            assert updates.readline()
            eventually(lambda: figures()[1] > 0)
            cluster.produce("t", "p", 0, ndjson({"k": k, "s": "a"} for k in range(500)))
            eventually(only_subscribers_lag)
        eventually(lambda: figures()[1] == 0)
