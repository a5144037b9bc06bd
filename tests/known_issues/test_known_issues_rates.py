"""Where a rate is not Prometheus's. See journal/bug-wrong-rates.md."""

import pytest

from support.harness import Cluster
from support.rates import increase
from support.stalls import known_issue


@known_issue("both ends of an interval get equal shares of the time that has no samples")
def test_a_scrape_that_is_missed_at_the_start_gives_the_increase_of_prometheus(cluster: Cluster) -> None:
    assert increase(cluster, "(-225, 1000), (-125, 1100), (-25, 1200)") == pytest.approx(275)


@known_issue("evenly spaced samples look like one sender's, whose counter has been reset")
def test_replicas_that_overtake_by_half_their_interval_make_no_reset(cluster: Cluster) -> None:
    samples = ", ".join(f"({at}, {100_000 + at + (6 if at == -198 else 0)})" for at in range(-398, 0, 5))
    assert increase(cluster, samples) == pytest.approx(400)
