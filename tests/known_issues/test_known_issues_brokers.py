"""Faults of brokers that are not cured yet. See journal/bug-silent-broker.md."""

import pytest

from support.broker_disks import NODES
from support.broker_faults import brokers, going_on_afterwards, input_leader  # noqa: F401
from support.silent_brokers import Mutes


@pytest.mark.xfail(reason="a broker can only stand aside wholly, and the other is too few to take appends", strict=False)
def test_the_cluster_goes_on_beside_a_silent_broker_while_another_is_down(tmp_path, brokers):
    relays = Mutes(brokers)
    with going_on_afterwards(tmp_path, relays):
        silent = input_leader(brokers, tmp_path)
        brokers.script("kill", silent % len(NODES) + 1)
        relays.muted = list(relays.ports)[silent - 1]
