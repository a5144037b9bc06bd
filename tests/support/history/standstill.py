"""How long each gateway went without showing new records.

A wait begins at any moment. It ends when one transaction has read every view at a version which holds
something that each producer sent after that moment. So it covers saving, routing, joining and reading.
"""

import bisect
import itertools
import math
from collections import defaultdict

from . import model, ranges

STEP = 0.1


def _sent(events):
    """For each producer, when its requests began, and how far its numbers had reached by each."""
    posts = defaultdict(list)
    for post in events:
        if post["kind"] == "post" and post["valid"]:
            posts[post["stream"], post["producer"]].append((post["began"], post["end"]))
    sent = {}
    for producer, requests in posts.items():
        times, ends = zip(*sorted(requests))
        sent[producer] = times, list(itertools.accumulate(ends, max))
    return sent


def _shown(events, client):
    """When each of the client's transactions had read everything, and how far it saw each producer's numbers."""
    transactions = defaultdict(dict)
    for read in events:
        if read["kind"] == "read" and read["client"] == client:
            transactions[read["transaction"]].setdefault(read["question"], read)
    shown = []
    for reads in transactions.values():
        if reads.keys() >= {model.PRODUCERS, *model.VIEWS}:
            held = {(stream, name): ranges.held(*rest) for stream, name, *rest in reads[model.PRODUCERS]["rows"]}
            ends = {producer: parts[-1][1] for producer, parts in held.items() if parts}
            shown.append((max(read["ended"] for read in reads.values()), ends))
    return sorted(shown, key=lambda sight: sight[0])


def waits(events, client, began, ended):
    """Yields (moment, seconds) for moments from `began` to `ended`. Time in the client's outages does not count."""
    sent, shown = _sent(events), _shown(events, client)
    outages = [(e["began"], e["ended"]) for e in events if e["kind"] == "outage" and client in e["clients"]]
    outages = ranges.union(outages)
    for step in range(int((ended - began) / STEP)):
        moment = began + step * STEP
        reached = {p: ends[n - 1] if (n := bisect.bisect(times, moment)) else 0 for p, (times, ends) in sent.items()}
        first = bisect.bisect(shown, False, key=lambda s: all(s[1].get(p, 0) > end for p, end in reached.items()))
        until = shown[first][0] if first < len(shown) else math.inf
        yield moment, ranges.size(ranges.minus([(moment, until)], outages))


def longest_by_fault(events, clients, began, ended):
    """The longest wait of any of the clients after each fault, by the time and the text of that fault."""
    faults = [(0, "no fault"), *((event["ended"], event["text"]) for event in events if event["kind"] == "fault")]
    longest = {}
    for client in clients:
        for moment, seconds in waits(events, client, began, ended):
            # A wait that a fault prolongs may have begun just before it.
            fault = faults[bisect.bisect(faults, moment + min(seconds / 2, 5), key=lambda fault: fault[0]) - 1]
            longest[fault] = max(longest.get(fault, 0), seconds)
    return dict(sorted(longest.items()))
