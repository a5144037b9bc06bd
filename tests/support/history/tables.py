"""Tables, whose rows are replaced and deleted.

Each key has one writer, which waits until a write is visible, so it knows what its row must be. It then reads both
tables and a view that joins them, in one transaction. It also sends what must change nothing: a request that was
saved before, and a put that is older than the row or its deletion.
"""

import contextlib
import random

import psycopg

from . import web
from .readers import connect

LAST, NEWEST = "last_wins", "newest_wins"
SCHEMA = [
    f"CREATE TABLE IF NOT EXISTS {LAST} (id BIGINT PRIMARY KEY, serial BIGINT)",
    f"""CREATE TABLE IF NOT EXISTS {NEWEST} (id BIGINT PRIMARY KEY, serial BIGINT NOT NULL)
        WITH (version_column = 'serial', remember_deletions = '1 hour')""",
    f"""CREATE MATERIALIZED VIEW IF NOT EXISTS both_rows AS
        SELECT l.id, l.serial + n.serial AS serials FROM {LAST} l JOIN {NEWEST} n ON n.id = l.id""",
]
TIMEOUT = 10


class Writer:
    def __init__(self, journal, gateways, key):
        self.journal, self.gateways, self.key = journal, gateways, key
        self.sent = {LAST: [], NEWEST: []}

    def run(self, stopping):
        serial = 0
        while not stopping.wait(random.uniform(0, 0.2)):
            serial += 1
            deleted = random.random() < 0.4
            for table in self.sent:
                self.write(table, f"{self.key},{serial},{deleted}", stopping)
            if random.random() < 0.5:
                self.post(LAST, random.randrange(len(self.sent[LAST])))
                self.write(NEWEST, f"{self.key},{serial - 1},False", stopping)
            with contextlib.suppress(psycopg.Error):
                self.read(None if deleted else serial)

    def write(self, table, record, stopping):
        self.sent[table].append(record.lower())
        while self.post(table, len(self.sent[table]) - 1) != 200:
            stopping.wait(0.2)

    def post(self, table, sequence):
        path = f"/v1/streams/{table}/records?producer=row-{self.key}&sequence={sequence}&wait=visible"
        body = f"id,serial,_deleted\n{self.sent[table][sequence]}\n"
        try:
            with web.request(random.choice(self.gateways)[1], "POST", path, TIMEOUT, body, "text/csv") as answer:
                return answer.status
        except web.FAILURES:
            return None

    def read(self, serial):
        began = self.journal.now()
        with connect(random.choice(self.gateways)[0]) as connection:
            connection.execute("BEGIN READ ONLY")
            found = {name: connection.execute(f"SELECT * FROM {name}").fetchall() for name in (*self.sent, "both_rows")}
        self.journal.write("rows", began=began, key=self.key, serial=serial, **found)


def violations(reads, figures):
    """Yields (promise, what happened)."""
    for read in reads:
        figures["reads of tables"] += 1
        last, newest = dict(read[LAST]), dict(read[NEWEST])
        if len(last) != len(read[LAST]) or len(newest) != len(read[NEWEST]):
            yield "once", f"a key has two rows: {read}"
        if not last.get(read["key"]) == newest.get(read["key"]) == read["serial"]:
            yield "latest row", f"a row is not what was last written: {read}"
        joined = [(key, last[key] + newest[key]) for key in last.keys() & newest.keys()]
        if sorted(joined) != sorted(map(tuple, read["both_rows"])):
            yield "exact", f"a view is not the join of its tables: {read}"
