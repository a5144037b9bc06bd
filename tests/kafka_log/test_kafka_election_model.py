"""Every small history of one partition, in which one disk goes back to any earlier state, against the guard's ranking.

This checks the rule of Commits.java and BrokerGate.java, not their code. It leaves out the in-sync set: any copy with all
that is committed may be made leader, which allows more histories than Kafka does.
"""

from collections import namedtuple

import pytest

NODES, BAD = range(3), 0
EPOCHS, ENTRIES = 4, 2

# A log is the epoch of each entry. A note is an epoch and the log that it began with; `notes` are those on good disks.
State = namedtuple("State", "logs backup notes leader epoch began committed")


def holds(log, entries):
    return log[: len(entries)] == entries


def elected(logs, notes):
    def rank(log):
        position = (log[-1] if log else -1, len(log))
        return max([position, *((epoch, len(began)) for epoch, began in notes if holds(log, began))]), position

    return max(logs, key=rank)


def steps(state, noted_on):
    led, note = state.logs[state.leader], (state.epoch, state.began)
    is_noted = {"no disk": True, "the leader's": state.leader == BAD or note in state.notes, "two": note in state.notes}

    def with_log(node, log):
        return state._replace(logs=(*state.logs[:node], log, *state.logs[node + 1 :]))

    yield state._replace(backup=state.logs[BAD])
    if len(led) < ENTRIES:
        yield with_log(state.leader, (*led, state.epoch))
    if state.began and not is_noted[noted_on]:
        yield state._replace(notes=state.notes | {note})
    for node, log in enumerate(state.logs):
        if state.epoch < EPOCHS and holds(log, state.committed):
            yield state._replace(leader=node, epoch=state.epoch + 1, began=log)
        if node == state.leader:
            continue
        yield with_log(node, led[: len(log) + 1] if holds(led, log) else log[:-1])
        may_commit = len(log) > len(state.began) or (log == state.began and is_noted[noted_on])
        if holds(led, log) and may_commit and len(log) > len(state.committed):
            yield state._replace(committed=log)


def a_loss(noted_on):
    """A state in which an outage, and the bad disk's return to its backup, would lose a committed entry."""
    seen = {State(((), (), ()), (), frozenset(), node, 1, (), ()) for node in NODES}
    unvisited = list(seen)
    while unvisited:
        state = unvisited.pop()
        if not holds(elected((state.backup, *state.logs[BAD + 1 :]), state.notes), state.committed):
            return state
        new = set(steps(state, noted_on)) - seen
        seen |= new
        unvisited += new
    return None


def test_no_history_loses_an_entry_if_a_note_is_on_two_disks():
    assert a_loss(noted_on="two") is None


@pytest.mark.parametrize("noted_on", ["no disk", "the leader's"])
def test_the_model_finds_a_loss_with_fewer(noted_on):
    assert a_loss(noted_on)
