"""The checker objects to each kind of doctored history of commits, metrics and pages."""

import itertools
from collections import Counter

import pytest

from support.history import followed, incidents, ledger, samples


def audit(transfers: int, began: float) -> dict:
    parties = [ledger.parties(number) for number in range(1, transfers + 1)]
    balances = {
        table: [[account, sum(it[2] for it in parties if it[side] == account)] for account in range(ledger.ACCOUNTS)]
        for side, table in enumerate(("payers", "payees"))
    }
    return {
        **balances,
        **{table: [[transfers, ledger.LOADED_ROWS]] for table in ("emptied", "remade")},
        **{"version": transfers, "began": began, "ended": began + 1, "transfers": [[1, transfers + 1]], "repeated": []},
        "sums": [sum(it[2] for it in parties)] * 5,
        "turns": [[turn, turn] for turn in range(1, transfers + 1)],
    }


def followed_rows(count: int) -> list:
    states = (next(itertools.islice(followed.events(it), count - 1, None))[1] for it in range(followed.PARTITIONS))
    return [row for rows in states for row in rows.items()]


@pytest.fixture
def history() -> dict[str, list]:
    """Each kind of commit succeeds at 10 s and at 40 s, and fails at 70 s."""
    outcomes = {1: ledger.COMMITTED, 2: ledger.COMMITTED, 3: ledger.UNSAVED}
    return {
        "commits": [
            {"work": work, "number": number, "outcome": outcome, "began": 30 * number - 21, "ended": 30 * number - 20}
            for work in ("transfer", "turn", "load")
            for number, outcome in outcomes.items()
        ],
        "audits": [audit(1, 30), audit(2, 80)],
        "books": [[0, 1, 1, 5, 5, 5, 5], [1, 2, -1, 5, 5, 5, 5], [2, 2, 1, 9, 9, 9, 9]],
        "posts": [{"protocol": "otlp", "batch": 0, "status": 200}],
        "counts": [{"is_final": True, "rows": [["otlp", 0, samples.SERIES, sum(range(samples.SERIES))]], "ended": 90}],
        "followed": [{"rows": followed_rows(count), "ended": count} for count in (5, 9)],
        "incidents": [{"incident": 1, "status": "firing", "began": 1}],
        "pages": [{"incident": 1, "status": "firing", "ended": 2}],
    }


def broken(history: dict[str, list]) -> set[str]:
    violations = [
        *ledger.violations(history["commits"], history["audits"], Counter()),
        *ledger.sink_violations(history["books"], Counter()),
        *samples.violations(history["posts"], history["counts"], Counter()),
        *incidents.violations(history["incidents"], history["pages"], Counter()),
        *followed.violations([{"written": 9}], history["followed"], Counter()),
    ]
    return {promise for promise, _ in violations}


DOCTORED = {
    "half a transfer": ("atomic", lambda h: h["audits"][0].update(payees=h["audits"][1]["payees"])),
    "a view that is behind its tables": ("atomic", lambda h: h["audits"][1]["sums"].append(h["audits"][0]["sums"][0])),
    "two loads mixed": ("atomic", lambda h: h["audits"][1]["emptied"].append([1, 10])),
    "half a transfer in a sink": ("atomic", lambda h: h["books"][2].append(5)),
    "a sink that removes no row": ("exact", lambda h: h["books"].pop(1)),
    "a transfer repeated": ("once", lambda h: h["audits"][1].update(repeated=[[1, 2]])),
    "a transfer lost": ("saved", lambda h: h["commits"][2].update(outcome=ledger.COMMITTED)),
    "a load lost": ("saved", lambda h: h["commits"][8].update(outcome=ledger.COMMITTED)),
    "a refused transfer saved": ("nothing saved", lambda h: h["commits"][1].update(outcome=ledger.UNSAVED)),
    "a doubtful transfer saved late": ("void in time", lambda h: h["commits"][1].update(outcome="08007", began=1, ended=2)),
    "a transfer seen and then gone": ("one prefix", lambda h: h["audits"][0].update(version=9)),
    "one turn taken twice": ("serializable", lambda h: h["audits"][1].update(turns=[[1, 1], [1, 2]])),
    "a sample counted twice": ("once", lambda h: h["counts"][0]["rows"].append(["otlp", 1, samples.SERIES + 1, 0])),
    "samples lost": ("saved", lambda h: h["counts"][0]["rows"].pop()),
    "a followed table that goes back": ("follows", lambda h: h["followed"].append(h["followed"][0])),
    "a followed table that stops": ("converges", lambda h: h["followed"].pop()),
    "a second page": ("pages once", lambda h: h["pages"].append(h["pages"][0])),
    "no page": ("pages once", lambda h: h["pages"].pop()),
    "a page resolved without cause": ("pages once", lambda h: h["pages"].append(h["pages"][0] | {"status": "resolved"})),
}


def test_a_true_history_passes(history):
    assert not broken(history)


@pytest.mark.parametrize("name", DOCTORED)
def test_a_doctored_history_fails(history, name):
    promise, doctor = DOCTORED[name]
    doctor(history)
    assert promise in broken(history)
