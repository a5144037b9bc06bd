"""A Python subscriber that moves to another gateway is given that one's rows, even if no version has come between."""

from types import SimpleNamespace
from typing import Any

import pytest

from skewproof import subscription
from skewproof.subscription import Follower, Update


def test_a_move_at_the_version_last_shown_gives_a_snapshot_of_the_next(monkeypatch: pytest.MonkeyPatch) -> None:
    def feed(name: str) -> Any:
        return SimpleNamespace(name=name, may_go_on=SimpleNamespace(release=lambda: None), stop=lambda: None)

    first, rival = feed("first"), feed("rival")
    wide = [{"k": k, "note": None} for k in range(3)]
    arrivals = iter(
        [
            (first, Update(5, True, [{"k": 0}, {"k": 1}], [])),
            (rival, Update(5, True, [wide[0], wide[1], wide[1]], [])),
            (rival, Update(6, False, [wide[2]], [wide[1]])),
            (rival, Update(7, False, [], [wide[0]])),
        ]
    )
    monkeypatch.setattr(subscription, "Feed", lambda *_: first)
    monkeypatch.setattr(Follower, "_wait", lambda _: next(arrivals))
    follower = Follower(None, "SELECT * FROM t", float)
    follower.next()
    assert [follower.next(), follower.next()] == [Update(6, True, wide, []), Update(7, False, [], [wide[0]])]
