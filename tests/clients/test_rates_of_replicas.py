"""A counter that falls a little is told from two replicas' scrapes of a slow target, which overtake one another."""

import pytest

from support.harness import Cluster
from support.rates import increase


def test_two_replicas_of_a_slow_target_make_no_reset(cluster: Cluster) -> None:
    assert increase(cluster, "(-390, 100000), (-200, 100190), (-198, 100189), (-10, 100380)") == pytest.approx(400)


@pytest.mark.parametrize("restart", [0, -200])
def test_replicas_may_overtake_at_every_scrape_and_a_restart_still_counts(cluster: Cluster, restart: int) -> None:
    def value(at: int) -> int:
        return at - restart if restart and at > restart else at + 100_000

    samples = ", ".join(f"({at}, {value(at + 4)}), ({at + 3}, {value(at + 3)})" for at in range(-395, 0, 15))
    assert increase(cluster, samples) == pytest.approx(400, rel=0.05)


def test_one_sender_that_restarts_near_its_old_value_has_been_reset(cluster: Cluster) -> None:
    samples = ", ".join(f"({at}, {100 if at < -200 else 95})" for at in range(-398, 0, 5))
    assert increase(cluster, samples) == pytest.approx(95 * 400 / 395)
