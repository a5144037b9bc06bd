"""Drawn sessions commit to shared tables, and some order of their commits must explain all that they saw.

Set SKEWPROOF_COMMIT_SEEDS, as in `1000-1200`, to try other seeds.
"""

import os

import pytest

from support import late_gateways
from support.commit_model import History, Read, State, Statement, Transaction
from support.commit_rounds import Round
from support.harness import Cluster

cluster, relay = late_gateways.cluster, late_gateways.relay

SEEDS = range(*map(int, os.environ.get("SKEWPROOF_COMMIT_SEEDS", "0-40").split("-")))


@pytest.mark.parametrize("seed", SEEDS)
def test_some_order_explains_every_answer(cluster: Cluster, relay: late_gateways.Relay, seed: int) -> None:
    late_gateways.catch_up(cluster)
    drawn = Round(cluster, relay, seed)
    history = drawn.run()
    assert history.is_explained(), f"{drawn.fault}\n{history}"
    if drawn.fault == "one by one":
        assert any(it.outcome != "failed" for it in history.writes), f"the first commit has no rival\n{history}"


def test_the_search_refuses_a_lost_write_a_late_one_and_half_a_commit() -> None:
    old, new = ("old", "1"), ("new", "1")

    def is_explained(outcome: str, *found: tuple[tuple[str, str], set[str]]) -> bool:
        first = State({"a": {0: old}}, {"a": "a"})
        write = Transaction(0, 3, outcome=outcome, tag="w", updated={("a", 0): new})
        reads = [Read(1 + 3 * at, 2 + 3 * at, {"a": {0: row}}, log) for at, (row, log) in enumerate(found)]
        reads[0].follows = write if outcome == "unanswered" else None
        return History(first, [write, Statement(outcome="failed")], reads).is_explained()

    before, after = (old, set()), (new, {"w"})
    assert is_explained("confirmed", before, after)
    assert is_explained("unanswered", before, before)
    assert is_explained("unanswered", after, after)
    assert not is_explained("confirmed", before, before)
    assert not is_explained("unanswered", before, after)
    assert not is_explained("confirmed", (new, set()), after)
