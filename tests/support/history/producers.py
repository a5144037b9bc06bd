"""Producers that behave as badly as the interface allows, and write down every request."""

import random
import threading
import time
from collections import defaultdict

import pyarrow as pa

from . import model, ranges, web

TICK = 0.1
# Short, so that requests are abandoned while a paused gateway still holds them.
TIMEOUT = 3
MOST_RECORDS = 100_000
ARROW = "application/vnd.apache.arrow.stream"


def encode(columns):
    table, sink = pa.table(columns), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


class Poster:
    """Posts to any gateway, but seldom to one that has just failed."""

    def __init__(self, journal, urls):
        self.journal = journal
        self.weights = dict.fromkeys(urls, 1.0)
        self.acknowledged = defaultdict(list)

    def is_within(self, rows):
        """Whether these rows of skewproof.producers hold all that has been acknowledged."""
        held = {(stream, producer): ranges.held(*rest) for stream, producer, *rest in rows}
        return not any(ranges.minus(ranges.union(saved), held.get(key, ())) for key, saved in self.acknowledged.items())

    def choose(self):
        return random.choices(list(self.weights), list(self.weights.values()))[0]

    def post(self, stream, producer, first, end, body, kind=ARROW, **facts):
        gateway = self.choose()
        began, status, retry_after = self.journal.now(), None, None
        try:
            path = f"/v1/streams/{stream}/records?producer={producer}&sequence={first}"
            with web.request(gateway, "POST", path, TIMEOUT, body, kind) as answer:
                status, retry_after = answer.status, answer.getheader("Retry-After")
                said = answer.read().decode()
        except web.FAILURES as error:
            said = repr(error)
        request = {"stream": stream, "producer": producer, "first": first, "end": end}
        self.note(gateway, began, request, status, retry_after, said, facts)
        return status

    def note(self, gateway, began, request, status, retry_after, said, facts):
        if status == 200:
            self.acknowledged[request["stream"], request["producer"]].append((request["first"], request["end"]))
        self.weights[gateway] = 0.03 if status in (None, 503) else 1.0
        outcome = {"status": status, "retry_after": retry_after, "said": None if status == 200 else said}
        self.journal.write("post", began=began, **request, gateway=web.address(gateway), **outcome, **facts)


class Producer:
    """Sends `rate()` records a second. What falls due while it waits is sent later, in larger requests."""

    def __init__(self, poster, shift, stream, name, rate, in_flight=1, gives_up=False):
        self.poster, self.shift, self.stream, self.name, self.rate = poster, shift, stream, name, rate
        self.in_flight, self.gives_up = in_flight, gives_up
        self.slots = threading.Semaphore(in_flight)
        self.next = 0

    def run(self, stopping):
        due, last = 0.0, self.poster.journal.now()
        while not stopping.wait(random.uniform(0.5, 1.5) * TICK):
            self.slots.acquire()
            now = self.poster.journal.now()
            due += self.rate() * (now - last)
            first, self.next = self.next, min(int(due), self.next + MOST_RECORDS)
            if self.gives_up:
                due = min(due, self.next + 1)
            threading.Thread(target=self.deliver, args=(first, self.next, last), daemon=True).start()
            last = now
        for _ in range(self.in_flight):
            self.slots.acquire()

    def deliver(self, first, end, due):
        if self.in_flight > 1 and random.random() < 0.1:
            time.sleep(2 * TICK)  # Later requests overtake this one.
        pending = [(first, end)] if first < end else []
        while pending:
            start, stop = pending.pop(0)
            status, due = self.post(start, stop, due), None
            if status == 200 and random.random() < 0.1:
                self.post(*self.overlapping(start, stop), None)
            elif status != 200 and not (status == 429 and self.gives_up):
                middle = random.randrange(start, stop)
                halves = [(start, middle), (middle, stop)]
                split = start < middle and not pending and random.random() < 0.3
                pending[:0] = halves[:: 1 if self.in_flight == 1 else -1] if split else [(start, stop)]
                time.sleep(2 * TICK)
        self.slots.release()

    def overlapping(self, start, stop):
        """A needless retry, cut differently. What has been given up stays given up."""
        reach = 0 if self.gives_up else min(stop - start, 1000)
        return max(0, start - random.randint(0, reach)), random.randint(start + 1, stop)

    def post(self, first, end, due):
        body = encode(model.records(self.stream, self.name, first, end, self.shift))
        in_order = self.in_flight == 1 and not self.gives_up
        return self.poster.post(self.stream, self.name, first, end, body, valid=True, in_order=in_order, due=due)


def spoil(poster, stopping):
    """Sends requests that start well and then go wrong. None of their records may be saved."""
    good = encode({"job": [1, 2, 3]})
    requests = [
        ("jobs", b'{"job":1}\n{"job":2}\n{"job":"three"}\n', "application/x-ndjson"),
        ("jobs", b"job\n1\n2\n3.5\n", "text/csv"),
        ("jobs", encode({"job": [1, 2, None]}), ARROW),
        ("jobs", good[:-20], ARROW),
        ("jobs", good, "image/png"),
        ("no_such_stream", good, ARROW),
    ]
    first = 0
    while not stopping.wait(0.5):
        stream, body, kind = random.choice(requests)
        poster.post(stream, "spoiled", first, first + 3, body, kind, valid=False, in_order=False, due=None)
        first += 3
