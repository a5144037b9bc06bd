"""The measures of the fault scenarios, on made-up histories: standstills, and errors in versions' times."""

import math
from datetime import datetime, timezone

import pytest

from support.faults.clocks import largest_error
from support.history import model, standstill

SECONDS, EPOCH = 40, 1_000_000


def history(answers=lambda question, second: True, held=lambda second: second + 1, clock_error=lambda second: 0):
    """Record n is sent at second n, and a transaction reads everything half a second later."""
    events = [{"kind": "start", "unix_time": EPOCH, "ended": 0}, {"kind": "fault", "text": "the fault", "ended": 10}]
    for n in range(SECONDS):
        request = {"stream": "jobs", "producer": "p", "first": n, "end": n + 1, "valid": True}
        events.append({"kind": "post", **request, "due": n + 0.01, "began": n, "ended": n + 0.1})
        cut = datetime.fromtimestamp(EPOCH + n + 0.25 + clock_error(n), timezone.utc).isoformat()
        facts = {"kind": "read", "client": "probe", "transaction": n, "version_time": cut, "ended": n + 0.5}
        for question in (model.PRODUCERS, *model.VIEWS):
            rows = [["jobs", "p", held(n), ""]] if question == model.PRODUCERS else []
            events += [{**facts, "question": question, "rows": rows}] if answers(question, n) else []
    return events


def longest(events):
    by_fault = standstill.longest_by_fault(events, ["probe"], 0, SECONDS - 2)
    (_, what), seconds = max(by_fault.items(), key=lambda item: item[1])
    return what, pytest.approx(seconds, abs=2 * standstill.STEP)


def in_fault(second):
    return 10 <= second < 22


def test_a_healthy_cluster_waits_only_for_its_next_record():
    assert longest(history())[1] == 1.5


def test_one_view_that_does_not_answer_is_a_standstill():
    assert longest(history(answers=lambda question, n: question != "by_job" or not in_fault(n))) == ("the fault", 13.5)


def test_so_are_answers_that_hold_nothing_new():
    assert longest(history(held=lambda n: 10 if in_fault(n) else n + 1)) == ("the fault", 13.5)


def test_one_that_never_ends_is_infinite():
    assert longest(history(answers=lambda _, n: n < 10))[1] == math.inf


@pytest.mark.parametrize("client, seconds", [("probe", 8.5), ("another", 13.5)])
def test_only_a_clients_own_outage_is_left_out(client, seconds):
    outage = {"kind": "outage", "clients": [client], "began": 10, "ended": 15}
    assert longest([*history(answers=lambda _, n: not in_fault(n)), outage])[1] == seconds


@pytest.mark.parametrize("error, found", [(0, 0), (5, 4.75), (-5, 4.75)])
def test_a_versions_time_is_compared_with_the_true_time(error, found):
    assert largest_error(history(clock_error=lambda n: error * in_fault(n))) == pytest.approx(found)
