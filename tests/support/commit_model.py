"""What docs/using/transactions.md promises, as a dictionary of tables, and a search for an order that explains a history.

An order explains a history if it respects real time, every read gives what the model then holds, every confirmed
commit is possible in its place, and every unanswered one falls before its client's next look or nowhere.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from copy import deepcopy
from dataclasses import dataclass, field

# A row's tags, which name the writes that made it, and a number as it prints.
Row = tuple[str, str]
Rows = dict[int, Row]


@dataclass
class State:
    tables: dict[str, Rows]
    """By their first names, which stand for their ids."""
    names: dict[str, str]
    """The table that each name now means. `live` is a plain view."""
    log: set[str] = field(default_factory=set)
    """The tags of the transactions that have committed."""
    serialized: set[str] = field(default_factory=set)
    """The tables that a SERIALIZABLE transaction has written to."""

    def rows(self, name: str) -> Rows | None:
        return self.tables[self.names[name]] if name in self.names else None


@dataclass(eq=False)
class Event:
    start: float = 0.0
    end: float = math.inf


@dataclass(eq=False)
class Read(Event):
    found: dict[str, Rows | None] = field(default_factory=dict)
    log: set[str] | None = None
    follows: "Write | None" = None
    """The unanswered commit that it looks for."""

    def holds_in(self, state: State) -> bool:
        return all(state.rows(name) == rows for name, rows in self.found.items()) and self.log in (None, state.log)


@dataclass(eq=False)
class Write(Event):
    sql: str = ""
    outcome: str = "failed"
    """Or `confirmed`, or `unanswered`."""
    count: int | None = None
    """How many rows a lone statement said that it changed."""

    def results(self, state: State, history: "History") -> Iterator[State]:
        """The states that it may lead to. There are none if it cannot take effect here."""
        raise NotImplementedError


@dataclass(eq=False)
class Statement(Write):
    """One that is a whole transaction, and writes one key."""

    name: str = ""
    key: int = 0
    put: Row | None = None
    change: Callable[[Row], Row | None] = lambda row: row

    def results(self, state: State, history: "History") -> Iterator[State]:
        state = deepcopy(state)
        rows = state.tables[state.names[self.name]]
        if self.put or self.count in (None, int(self.key in rows)):
            old = rows.pop(self.key, None)
            if new := self.put or (old and self.change(old)):
                rows[self.key] = new
            yield state


@dataclass(eq=False)
class Transaction(Write):
    """One whose statements ran in the history's first state."""

    tag: str = ""
    isolation: str = "READ COMMITTED"
    reads: set[str] = field(default_factory=set)
    emptied: set[str] = field(default_factory=set)
    updated: dict[tuple[str, int], Row] = field(default_factory=dict)
    inserted: dict[tuple[str, int], Row] = field(default_factory=dict)
    define: Callable[[State], bool] = lambda _: True
    """Applies its definitions, and says whether they may be."""

    def results(self, state: State, history: "History") -> Iterator[State]:
        first, state = history.first, deepcopy(state)
        deleted = {(name, key): None for name in self.emptied for key in first.tables[name]}
        writes = deleted | self.updated | self.inserted
        written = {name for name, _ in writes}
        if any(state.names[name] != name for name in written) or not self.define(state):
            return
        if self.isolation == "SERIALIZABLE":
            if self.reads & state.serialized:
                return
            state.serialized |= written
        for name in self.emptied:
            kept = [*first.tables[name].items(), *history.blind_rows()]
            if any(it not in kept for it in state.tables[name].items()):
                return
        state.log.add(self.tag)
        # A put that comes while the commit is under way may count as later, however early it is seen.
        puts = [it for it in history.writes if isinstance(it, Statement) and it.put and it.end > self.start]
        raced = [(name, key) for name, key in writes if any(state.tables[name].get(key) == it.put for it in puts)]
        for is_kept in itertools.product([False, True], repeat=len(raced)):
            spared = set(itertools.compress(raced, is_kept))
            if all(state.tables[name].get(key) == first.tables[name][key] for name, key in self.updated.keys() - spared):
                result = deepcopy(state)
                for name, key in writes.keys() - spared:
                    result.tables[name].pop(key, None)
                    if row := writes[name, key]:
                        result.tables[name][key] = row
                yield result


@dataclass
class History:
    first: State
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)

    def blind_rows(self) -> Iterator[tuple[int, Row]]:
        """Those that were put without a look at their table. They fail no TRUNCATE."""
        for write in self.writes:
            if isinstance(write, Statement) and write.put:
                yield write.key, write.put
            elif isinstance(write, Transaction):
                yield from ((key, row) for (name, key), row in write.inserted.items() if name not in write.emptied)

    def is_explained(self) -> bool:
        return self._explains(self.first, [it for it in self.writes if it.outcome != "failed"], list(self.reads))

    def _explains(self, state: State, writes: list[Write], reads: list[Read]) -> bool:
        def next_end() -> float:
            return min((it.end for it in [*writes, *reads]), default=math.inf)

        # It never harms to take a read as soon as it fits.
        while True:
            horizon = next_end()
            left = [it for it in reads if it.start > horizon or it.follows in writes or not it.holds_in(state)]
            if len(left) == len(reads):
                break
            reads = left
        for write in (it for it in writes if it.start <= horizon):
            others = [it for it in writes if it is not write]
            results = [*write.results(state, self), *[state] * (write.outcome == "unanswered")]
            if any(self._explains(it, others, reads) for it in results):
                return True
        return not writes and not reads

    def __str__(self) -> str:
        def line(it: Read | Write) -> str:
            what = f"{it.outcome} ({it.count}): {it.sql}" if isinstance(it, Write) else f"{it.found} {it.log}"
            return f"{it.start:.3f} to {it.end:.3f} {what}"

        alike = defaultdict(list)
        for read in self.reads:
            alike[str((read.found, read.log))].append(read)
        # Of the reads that found the same, those that end first and begin last say the most.
        ends = {it for same in alike.values() for it in (min(same, key=lambda it: it.end), max(same, key=lambda it: it.start))}
        events: list[Read | Write] = [*self.writes, *ends]
        return "\n".join([str(self.first), *map(line, sorted(events, key=lambda it: it.start))])
