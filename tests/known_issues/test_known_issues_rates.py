"""Where a rate is not Prometheus's. See journal/bug-wrong-rates.md."""

import pytest

from support.harness import Cluster
from support.stalls import known_issue


def increase(cluster: Cluster, samples: str) -> float:
    """Over 400 s, of samples whose times are given in seconds from the interval's end."""
    [(value,)] = cluster.sql(f"""WITH samples AS (SELECT now() + (at - 9) * INTERVAL '1 second' AS ts, 'n' AS name,
        '{{}}'::jsonb AS labels, value::float8 FROM (VALUES {samples}) AS it (at, value))
        SELECT value FROM increase(samples, 'n', INTERVAL '400 seconds')""")
    return float(value)


@known_issue("both ends of an interval get equal shares of the time that has no samples")
def test_a_scrape_that_is_missed_at_the_start_gives_the_increase_of_prometheus(cluster: Cluster) -> None:
    assert increase(cluster, "(-225, 1000), (-125, 1100), (-25, 1200)") == pytest.approx(275)


@known_issue("scrapes that overtake one another by a second or more look like a reset")
def test_two_replicas_of_a_slow_target_make_no_reset(cluster: Cluster) -> None:
    assert increase(cluster, "(-390, 100000), (-200, 100190), (-198, 100189), (-10, 100380)") == pytest.approx(400)
