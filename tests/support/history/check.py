"""Holds a history to each promise. It needs nothing but the history.

skewproof.producers says which records a version holds. That claim is not trusted: it is checked
against the requests, and every answer at the version is checked against the reference over it.
"""

import bisect
import functools
import math
from collections import Counter, defaultdict
from typing import NamedTuple

from . import followed, incidents, ledger, model, ranges, recent, samples, sinks, tables, tickets
from .freshness import staleness

REFUSALS = (400, 404, 413, 415)
# SQLSTATE classes that blame a fault. Any other says that a good query was wrong, or is a bug.
FAULT_CLASSES = ("08", "40", "53", "57", "58", "72")
HALTED = "XX001"


class Sight(NamedTuple):
    """A whole answer that a client had."""

    client: str
    question: str
    version: int | None
    rows: list
    # When a read began that was free to choose its version. None if it was not.
    began: float | None
    ended: float
    subscribed: bool = False


class Check:
    """After construction, `violations` lists (promise, what happened), and `figures` what was covered.

    `refusals` are the texts with which single gateways were expected to halt, while the cluster went on.
    """

    def __init__(self, events, fresh_within=2.0, may_halt=False, refusals=()):
        self.violations, self.figures, self.refusals = [], Counter(), refusals
        self.events = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.sights = [*self.reads(), *self.subscriptions()]
        self.prefixes = self.one_prefix_for_each_version()
        self.versions = sorted(self.prefixes)
        self.statuses_and_errors((*FAULT_CLASSES, HALTED) if may_halt else FAULT_CLASSES)
        self.only_what_was_sent()
        newest_at = self.forward()
        self.sights += self.pages("sink") + self.pages("topic")
        self.exact(newest_at)
        self.times_never_fall()
        if not may_halt:
            self.converges()
            self.violations += tickets.violations(self.events["ticket"], self.events["count"], self.figures)
        self.violations += tables.violations(self.events["rows"], self.figures)
        self.violations += recent.violations(self.events["recent"], self.events["start"][0], self.prefixes, self.figures)
        self.violations += ledger.violations(self.events["commit"], self.events["audit"], self.figures)
        self.violations += ledger.sink_violations(self.delivered("books"), self.figures)
        self.violations += samples.violations(self.events["samples"], self.events["batches"], self.figures)
        self.violations += incidents.violations(self.events["incident"], self.events["page"], self.figures)
        self.violations += followed.violations(self.events["topic"], self.events["followed"], self.figures)
        self.fresh(fresh_within)

    def broke(self, promise, what):
        self.violations.append((promise, what))

    def reads(self):
        held = {}
        for read in self.events["read"]:
            version, began = read["version"], read["began"]
            if (transaction := read["transaction"]) in held:
                first, began = held[transaction], None
                if version != first["version"]:
                    self.broke("one version", f"{read['client']} went from {first['version']} to {version}")
                seconds = int(read["began"] - first["ended"])
                self.figures["longest transaction, s"] = max(self.figures["longest transaction, s"], seconds)
            elif transaction:
                held[transaction] = read
            yield Sight(read["client"], read["question"], version, list(map(tuple, read["rows"])), began, read["ended"])

    def subscriptions(self):
        states, latest = defaultdict(Counter), {}
        for update in self.events["update"]:
            client, key, version = update["client"], update["subscription"], update["version"]
            if version <= latest.get(key, -1):
                self.broke("forward", f"{client} got version {version} after {latest[key]}")
            latest[key], state = version, states[key]
            for at, diff, *row in update["changes"]:
                if at != version or diff not in (1, -1):
                    self.broke("one version", f"{client} got ({at}, {diff}) within version {version}")
                state[tuple(row)] += diff
            if -state:
                self.broke("exact", f"{client} was told at {version} to remove rows that it lacks: {list(-state)}")
            states[key] = +state
            began = update["began"] if update["opening"] else None
            rows = [model.checked_columns(update["question"], row) for row in state.elements()]
            yield Sight(client, update["question"], version, rows, began, update["ended"], True)

    def delivered(self, sink: str) -> list[list]:
        changes, violations = sinks.in_order([it for it in self.events["delivery"] if it.get("sink", "sink") == sink])
        self.violations += violations
        return changes

    def pages(self, sink: str) -> list[Sight]:
        sights = [Sight(sink, sinks.QUESTION, *it, None, 0) for it in sinks.rows_at(self.delivered(sink), self.versions)]
        self.figures.update({f"versions of the {sink} checked": len(sights)} if sights else {})
        return sights

    def one_prefix_for_each_version(self):
        prefixes = {}
        for sight in self.sights:
            if sight.question == model.PRODUCERS:
                rows = [row for row in sight.rows if row[0] in model.STREAMS]
                prefix = {(stream, producer): ranges.held(*rest) for stream, producer, *rest in rows}
                if len(prefix) != len(rows) or prefixes.setdefault(sight.version, prefix) != prefix:
                    self.broke("one prefix", f"{sight.version} was {prefixes.get(sight.version)}, and then {rows}")
        before = {}
        for version, prefix in sorted(prefixes.items()):
            for producer, held in before.items():
                if lost := ranges.minus(held, prefix.get(producer, ())):
                    self.broke("one prefix", f"{version} lacks {lost} of {producer}, which an earlier version held")
            before = prefix
        self.figures["versions"] = len(prefixes)
        return prefixes

    def statuses_and_errors(self, excuses):
        for post in self.events["post"]:
            status = post["status"]
            self.figures[f"status {status}"] += 1
            if status not in (None, 429, 503, *((200,) if post["valid"] else REFUSALS)):
                self.broke("statuses", f"{'a good' if post['valid'] else 'a bad'} request got {status}: {post}")
            # A batch in a channel has no headers.
            if status == 429 and not post["retry_after"] and not post.get("in_channel"):
                self.broke("statuses", f"429 without Retry-After: {post}")
        first_fault = min((fault["ended"] for fault in self.events["fault"]), default=math.inf)
        for error in self.events["error"]:
            self.figures["failed reads"] += 1
            is_expected = error["sqlstate"] == HALTED and any(text in error["message"] for text in self.refusals)
            if error["sqlstate"] and not error["sqlstate"].startswith(excuses) and not is_expected:
                self.broke("errors", f"a good query failed as if it were wrong: {error}")
            elif error["ended"] < first_fault:
                self.broke("one version", f"a read failed before any fault: {error}")

    def posted(self, statuses):
        sent = defaultdict(list)
        for post in self.events["post"]:
            if post["valid"] and post["status"] in statuses:
                sent[post["stream"], post["producer"]].append((post["first"], post["end"]))
        return {producer: ranges.union(parts) for producer, parts in sent.items()}

    def only_what_was_sent(self):
        maybe_saved = self.posted((200, 503, None))
        in_order = {(post["stream"], post["producer"]) for post in self.events["post"] if post["in_order"]}
        for producer, held in (self.prefixes[self.versions[-1]] if self.versions else {}).items():
            if extra := ranges.minus(held, maybe_saved.get(producer, ())):
                self.broke("nothing saved", f"{extra} of {producer} were refused or never sent, yet are held")
        for version, prefix in self.prefixes.items():
            for producer in in_order & prefix.keys():
                if (held := prefix[producer]) and held != ((0, held[0][1]),):
                    self.broke("in sequence", f"{producer} waits for each answer, but {version} holds {held}")

    def forward(self):
        """Returns a function from a time to the newest version that anyone had been given by then."""
        times, newest = [0], [Sight("nobody", "", -1, [], None, 0)]
        for sight in sorted(self.sights, key=lambda sight: sight.ended):
            if sight.version is not None and sight.version > newest[-1].version:
                times.append(sight.ended)
                newest.append(sight)
        for sight in self.sights:
            if sight.began is not None and sight.version is not None:
                earlier = newest[bisect.bisect(times, sight.began) - 1]
                if sight.version < earlier.version:
                    what = f"{sight.client} got {sight.version} after {earlier.client} got {earlier.version}"
                    self.broke("forward", f"{what}, at {sight.began:.1f} s")
        return lambda time: newest[bisect.bisect(times, time) - 1].version

    def exact(self, newest_at):
        """An answer at a version whose prefix nobody saw must lie between its neighbours' answers."""
        exactly, lower, upper, by_version = defaultdict(list), defaultdict(list), defaultdict(list), {}
        for n, sight in enumerate(self.sights):
            if sight.question == model.PRODUCERS:
                continue
            if sight.version in self.prefixes:
                exactly[sight.version].append(sight)
                continue
            if sight.version is None:
                least, most = newest_at(sight.began), self.next_version_chosen_after(sight.ended)
            else:
                least = most = sight.version
                if by_version.setdefault((sight.version, sight.question), set(sight.rows)) != set(sight.rows):
                    self.broke("exact", f"two answers to {sight.question} at {sight.version}")
            above = bisect.bisect_left(self.versions, max(least, most))
            if above < len(self.versions):
                below = bisect.bisect(self.versions, least) - 1
                lower[self.versions[below] if below >= 0 else None].append(n)
                upper[self.versions[above]].append(n)
        floors = dict.fromkeys(lower[None], [])
        for version, view in self.replay():
            for sight in exactly[version]:
                self.figures["answers checked exactly"] += 1
                rows = view(model.QUESTIONS[sight.question].view)
                if not model.is_answer(sight.question, sight.rows, rows):
                    right = set(model.answer(sight.question, rows))
                    what = f"got {sorted(set(sight.rows) - right)[:3]} for {sorted(right - set(sight.rows))[:3]}"
                    self.broke("exact", f"{sight.client} at {version}, {sight.ended:.1f} s: {sight.question} {what}")
            floors.update((n, view(model.QUESTIONS[self.sights[n].question].view)) for n in lower[version])
            for n in upper[version]:
                sight = self.sights[n]
                self.figures["answers checked between versions"] += 1
                ceiling = view(model.QUESTIONS[sight.question].view)
                if not model.lies_between(sight.question, sight.rows, floors.pop(n), ceiling):
                    promise = "forward" if sight.version is None else "exact"
                    self.broke(promise, f"{sight.client} at {sight.version}, {sight.ended:.1f} s: {sight.rows[:3]}")

    @functools.cached_property
    def choices(self):
        return sorted((s.began, s.version) for s in self.sights if s.began is not None and s.version is not None)

    def next_version_chosen_after(self, time):
        position = bisect.bisect(self.choices, (time, math.inf))
        return self.choices[position][1] if position < len(self.choices) else math.inf

    def replay(self):
        """Yields each version, with a function from a view's name to its rows there."""
        reference, added = model.Reference(self.events["start"][0]["shift"]), {}
        for version in self.versions:
            for producer, held in self.prefixes[version].items():
                if held != (before := added.get(producer, ())):
                    for first, end in ranges.minus(held, before):
                        reference.add(*producer, first, end)
                    added[producer] = ranges.union(held + before)
            yield version, functools.cache(reference.view)

    def times_never_fall(self):
        times = sorted({(read["version"], read["version_time"]) for read in self.events["read"] if read["version"]})
        # A time that no right clock showed in the whole history may be taken back.
        never = max((event["after"] for event in self.events["wrong_times"]), default=None)
        for (version, time), (later, later_time) in zip(times, times[1:]):
            if version == later or (later_time < time and not (never and later_time < never < time)):
                self.broke("version times", f"{version} was cut at {time}, and {later} at {later_time}")

    def converges(self):
        acknowledged = self.posted((200,))
        self.figures["records acknowledged"] = sum(map(ranges.size, acknowledged.values()))
        settled = self.events["settled"]
        if not settled or settled[0]["version"] not in self.prefixes:
            self.broke("converges", "the cluster never took the last records, or never answered a read")
            return
        version = settled[0]["version"]
        for producer, saved in acknowledged.items():
            if lost := ranges.minus(saved, self.prefixes[version].get(producer, ())):
                self.broke("saved", f"{lost[:5]} of {producer} were acknowledged, but {version} lacks them")
        arrived = {sight.client for sight in self.sights if (sight.version or 0) >= version}
        arrived |= {read["client"] for read in self.events["recent"] if read["version"] >= version}
        for client in set(settled[0]["clients"]) - arrived:
            self.broke("converges", f"{client} never reached {version}")

    def fresh(self, limit):
        for period in self.events["calm"]:
            began, ended = period["began"], period["ended"]
            posts = [post for post in self.events["post"] if post["due"] and began <= post["due"] <= ended]
            delays = staleness(posts, self.sights, self.versions, self.prefixes) or [math.inf]
            p99 = delays[math.ceil(0.99 * len(delays)) - 1]
            self.figures[f"p99 staleness from {began:.0f} to {ended:.0f} s"] = round(p99, 3)
            if p99 > limit:
                self.broke("fresh", f"p99 staleness was {p99:.2f} s from {began:.0f} to {ended:.0f} s")

    def report(self):
        lines = [f"{name}: {value}" for name, value in sorted(self.figures.items())]
        for promise, count in Counter(promise for promise, _ in self.violations).items():
            lines.append(f"BROKEN, {count} times: {promise}")
            lines += [f"    {what[:600]}" for broken, what in self.violations if broken == promise][:5]
        return "\n".join([*lines, f"{len(self.violations)} violations"])
