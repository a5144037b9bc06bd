"""Every small history of one partition, in which one disk goes back to any earlier state, against the guard's ranking.

This checks the rule of Commits.java and BrokerGate.java, not their code. It leaves out the in-sync set: any copy with all
that is committed may be made leader, which allows more histories than Kafka does.
"""

from collections import namedtuple

import pytest

NODES, BAD = range(3), 0
EPOCHS, ENTRIES = 4, 2

# A log is the epoch of each entry. A note is an epoch, and the log that it began with.
Disk = namedtuple("Disk", "log notes")
State = namedtuple("State", "disks backup leader epoch began committed")
EMPTY = Disk((), frozenset())


def holds(log, entries):
    return log[: len(entries)] == entries


def elected(disks):
    def rank(node):
        log = disks[node].log
        position = (log[-1] if log else -1, len(log))
        noted = [(epoch, len(began)) for disk in disks for epoch, began in disk.notes if holds(log, began)]
        return max([position, *noted]), position

    return [node for node in NODES if rank(node) == max(map(rank, NODES))]


def replaced(disks, node, disk):
    return (*disks[:node], disk, *disks[node + 1 :])


def steps(state, disks_with_note):
    """`disks_with_note` is how many a leader waits for before it commits only older entries."""
    disks, leader = state.disks, state.leader
    led, note = disks[leader].log, (state.epoch, state.began)

    def change(node, **fields):
        return state._replace(disks=replaced(disks, node, disks[node]._replace(**fields)))

    yield state._replace(backup=disks[BAD])
    if len(led) < ENTRIES:
        yield change(leader, log=(*led, state.epoch))
    for node, disk in enumerate(disks):
        if state.epoch < EPOCHS and holds(disk.log, state.committed):
            yield state._replace(leader=node, epoch=state.epoch + 1, began=disk.log)
        if disks_with_note and state.began and (node == leader or note in disks[leader].notes):
            yield change(node, notes=disk.notes | {note})
        if node == leader:
            continue
        if not holds(led, disk.log):
            yield change(node, log=disk.log[:-1])
            continue
        yield change(node, log=led[: len(disk.log) + 1])
        is_noted = sum(note in other.notes for other in disks) >= disks_with_note
        may_commit = len(disk.log) > len(state.began) or (disk.log == state.began and is_noted)
        if may_commit and len(disk.log) > len(state.committed):
            yield state._replace(committed=disk.log)


def a_loss(disks_with_note):
    """A state in which an outage, and the bad disk's return to its backup, would lose a committed entry."""
    seen = {State((EMPTY,) * 3, EMPTY, node, 1, (), ()) for node in NODES}
    unvisited = list(seen)
    while unvisited:
        state = unvisited.pop()
        restored = replaced(state.disks, BAD, state.backup)
        for disks in (state.disks, restored):
            if not all(holds(disks[node].log, state.committed) for node in elected(disks)):
                return state
        new = set(steps(state, disks_with_note)) - seen
        seen |= new
        unvisited += new
    return None


def test_no_history_loses_an_entry_if_a_note_is_on_two_disks():
    assert a_loss(disks_with_note=2) is None


@pytest.mark.parametrize("disks_with_note", [0, 1])
def test_the_model_finds_a_loss_with_fewer(disks_with_note):
    assert a_loss(disks_with_note)
