"""Writes that `skewproof.producers` cannot vouch for: those without numbers, with `wait=visible`, and of several users.

Each write has a ticket of its own, which all its records carry, and a view counts the records of each ticket.
So one row of that view says whether a write was lost or repeated. A sender reads its row on another gateway
as soon as it has an answer, and every gateway is asked for all rows when the history ends.
"""

import contextlib
import itertools
import random
from collections import Counter, defaultdict

import psycopg

from . import web
from .readers import connect

STREAM = "tickets (ticket BIGINT NOT NULL)"
VIEW = "by_ticket AS SELECT ticket, COUNT(*) AS records FROM tickets GROUP BY ticket"
UNNUMBERED, INSERT = "unnumbered", "insert"
TIMEOUT = 10
_tickets = itertools.count(1)


class Sender:
    """`manner` is UNNUMBERED, INSERT or a user's name. All users send the same producer's name and the same numbers."""

    def __init__(self, journal, gateways, manner, token=None):
        self.journal, self.gateways, self.manner, self.token = journal, gateways, manner, token
        self.sequence, self.saved, self.connections = 0, set(), {}

    def run(self, stopping):
        while not stopping.wait(random.uniform(0, 0.1)):
            ticket, size = next(_tickets), random.randint(1, 5)
            status = self.write(ticket, size)
            # Only a numbered write may be sent again. Some are, needlessly.
            while self.manner not in (UNNUMBERED, INSERT) and (status != 200 or random.random() < 0.2):
                stopping.wait(0 if status == 200 else 0.2)
                status = self.write(ticket, size)
            self.sequence += size
            if status == 200:
                self.saved.add(ticket)

    def write(self, ticket, size):
        (sql, http), *others = random.sample(self.gateways, len(self.gateways))
        reader = others[0][0] if others else sql
        # Connecting afterwards would give the records time to show.
        with contextlib.suppress(psycopg.Error):
            self.connection(reader)
        visible = self.manner != INSERT and random.random() < 0.7
        began = self.journal.now()
        status = self.insert(sql, ticket, size) if self.manner == INSERT else self.post(http, ticket, size, visible)
        facts = {"ticket": ticket, "size": size, "manner": self.manner, "visible": visible, "status": status}
        self.journal.write("ticket", began=began, **facts)
        with contextlib.suppress(psycopg.Error):
            count(self.journal, self.connection(reader), ticket)
        return status

    def connection(self, url):
        if url not in self.connections or self.connections[url].closed:
            self.connections[url] = connect(url)
        return self.connections[url]

    def post(self, url, ticket, size, visible):
        numbers = [] if self.manner == UNNUMBERED else [f"producer=shared&sequence={self.sequence}"]
        path = "/v1/streams/tickets/records?" + "&".join(numbers + ["wait=visible"] * visible)
        body = "ticket\n" + f"{ticket}\n" * size
        try:
            with web.request(url, "POST", path, TIMEOUT, body, "text/csv", self.token) as answer:
                return answer.status
        except web.FAILURES:
            return None

    def insert(self, url, ticket, size):
        try:
            self.connection(url).execute("INSERT INTO tickets VALUES " + ", ".join([f"({ticket})"] * size))
        except psycopg.Error:
            return None
        return 200


def count(journal, connection, ticket=None):
    """Reads one ticket's row, or all rows."""
    began, where = journal.now(), f" WHERE ticket = {ticket}" if ticket else ""
    rows = connection.execute(f"SELECT ticket, records FROM by_ticket{where}").fetchall()
    journal.write("count", began=began, ticket=ticket, rows=rows)


def violations(writes, counts, figures):
    """Yields (promise, what happened). A count of all tickets is made only once the cluster has settled."""
    attempts = defaultdict(list)
    for write in writes:
        attempts[write["ticket"]].append(write)
        figures[f"tickets, {write['manner']}, status {write['status']}"] += 1
        if write["status"] not in (200, 429, 503, None):
            yield "statuses", f"a good request got {write['status']}: {write}"
    if writes and not any(read["ticket"] is None for read in counts):
        yield "converges", "the tickets were never counted at the end"
    seen = defaultdict(list)
    for read in sorted(counts, key=lambda read: read["ended"]):
        found, at_end = Counter(dict(read["rows"])), read["ticket"] is None
        for ticket in attempts.keys() | found.keys() if at_end else [read["ticket"]]:
            tries, records = attempts.get(ticket, []), found[ticket]
            what = f"ticket {ticket} had {records} records at {read['ended']:.1f} s, after {tries[-3:]}"
            saved = [write for write in tries if write["status"] == 200 and write["ended"] <= read["began"]]
            awaited = any(write["visible"] for write in saved)
            figures["reads right after wait=visible"] += awaited and not at_end
            if records and all(write["status"] == 429 for write in tries):
                yield "nothing saved", what
            elif records and records > tries[0]["size"]:
                yield "once", what
            elif saved and records < saved[0]["size"] and (awaited or at_end):
                yield "saved" if at_end else "visible", what
            if any(ended < read["began"] and records < earlier for ended, earlier in seen[ticket]):
                yield "forward", what
            seen[ticket].append((read["ended"], records))
