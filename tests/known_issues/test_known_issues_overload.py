"""What overload still costs. See journal/overload.md."""

import time
from pathlib import Path

from support.harness import Cluster, ndjson
from support.stalls import known_issue

# Each record is tried against every weight, so that the worker is the bottleneck.
SCHEMA = """CREATE STREAM s (n BIGINT); CREATE STREAM weights (n BIGINT);
    INSERT INTO weights SELECT * FROM generate_series(1, 400);
    CREATE MATERIALIZED VIEW pairs WITH (priority = 'critical') AS
    SELECT COUNT(*) AS n FROM weights w, s WHERE (s.n + w.n) % 2 = 0"""
REQUESTS = 20


@known_issue("a plain request is refused only after its body has crossed the network")
def test_under_a_tenth_of_a_flood_of_requests_is_sent_twice(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql(SCHEMA)
        rows, sequence, sent, refused = 100, 0, 0, 0
        while sent < REQUESTS:
            status, _ = cluster.post("s", "p", sequence, ndjson({"n": n} for n in range(rows)))
            sequence += rows * (status == 200)
            refused += status == 429
            assert refused * 10 < REQUESTS
            sent += refused > 0
            # The flood grows until it is too much for this host, and its producer heeds Retry-After.
            rows += rows // 10 * (refused == 0)
            time.sleep(1 if status == 429 else 0.2)
