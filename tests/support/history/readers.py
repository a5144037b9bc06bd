"""Readers, transactions and subscribers, which write down all that they get and reconnect for ever."""

import contextlib
import http.client
import itertools
import json
import random
from urllib.parse import quote

import psycopg

from . import model, web

# A machine that loses power closes no connections.
KEEPALIVE = {"keepalives_idle": 5, "keepalives_interval": 2, "keepalives_count": 5, "tcp_user_timeout": 15_000}
VERSION = "current_version(), current_version_time()"
_ids = itertools.count(1)


def connect(url):
    return psycopg.connect(url, autocommit=True, connect_timeout=5, prepare_threshold=None, **KEEPALIVE)


def _integers(rows):
    """A sum comes as a decimal."""
    return [tuple(map(int, row)) for row in rows]


class Reader:
    """One client of one gateway. Each public method is a way of reading that goes on until it fails."""

    def __init__(self, journal, name, url, stopping):
        self.journal, self.name, self.url, self.stopping = journal, name, url, stopping
        self.transaction, self.commits = None, 0
        # The newest version that it has been given, and the last complete transaction's producers.
        self.version, self.producers = -1, []
        self.defining_since = 0

    def keep(self, way, *arguments):
        while not self.stopping.is_set():
            try:
                way(self, *arguments)
            except (psycopg.Error, OSError, http.client.HTTPException) as error:
                failure = {"sqlstate": getattr(error, "sqlstate", None), "message": str(error)}
                self.journal.write("error", client=self.name, transaction=self.transaction, **failure)
                self.transaction = None
                self.stopping.wait(0.2)

    def _note(self, question, began, rows, version=None, version_time=None):
        facts = {"version": version, "version_time": version_time and version_time.isoformat(timespec="microseconds")}
        self.journal.write(
            "read", client=self.name, transaction=self.transaction, question=question, began=began, rows=rows, **facts
        )

    def poll(self, is_dashboard=False):
        """Single statements. Some ask for their version, which may take another path through the gateway.

        A dashboard also asks for aggregates, and has all its reads kept, however cheap they are.
        """
        with connect(self.url) as connection:
            if is_dashboard:
                connection.execute("SET keep_reads = 0")
            while not self.stopping.wait(random.uniform(0, 0.2)):
                question = random.choice(model.DASHBOARDS if is_dashboard else model.SELECTIONS)
                sql, began = model.sql_of(question), self.journal.now()
                if random.random() < 0.3:
                    self._note(question, began, _integers(connection.execute(sql)))
                elif rows := connection.execute(sql.replace("*", f"{VERSION}, *")).fetchall():
                    self._note(question, began, _integers(row[2:] for row in rows), *rows[0][:2])

    def transact(self, shortest, longest):
        """Reads everything, holds the version for a while, and reads everything again."""
        with connect(self.url) as connection:
            while not self.stopping.is_set():
                connection.execute("BEGIN READ ONLY")
                self.transaction = next(_ids)
                self.version, self.producers = self._read_everything(connection)
                self.stopping.wait(random.uniform(shortest, longest))
                self._read_everything(connection)
                connection.execute("COMMIT")
                self.transaction, self.commits = None, self.commits + 1

    def _read_everything(self, connection):
        answers = {}
        for question in random.sample([model.PRODUCERS, *model.VIEWS], 1 + len(model.VIEWS)):
            began = self.journal.now()
            answers[question] = [model.checked_columns(question, row) for row in connection.execute(model.sql_of(question))]
            version = connection.execute(f"SELECT {VERSION}").fetchone()
            self._note(question, began, answers[question], *version)
        return version[0], answers[model.PRODUCERS]

    def define(self, other_url, leftovers):
        """Creates a copy of a view, at once reads it through another gateway, and drops it."""
        with connect(self.url) as connection, connect(other_url) as other:
            while not self.stopping.wait(2):
                while leftovers:
                    connection.execute(f"DROP MATERIALIZED VIEW IF EXISTS {leftovers[-1]}")
                    leftovers.pop()
                view, name = random.choice(list(model.VIEWS)), f"copy_{next(_ids)}"
                leftovers.append(name)
                self.defining_since = self.journal.now()
                connection.execute(f"CREATE MATERIALIZED VIEW {name} AS {model.VIEWS[view]}")
                began = self.journal.now()
                other.execute("BEGIN READ ONLY")
                rows = other.execute(f"SELECT * FROM {name}").fetchall()
                self._note(view, began, rows, *other.execute(f"SELECT {VERSION}").fetchone())
                other.execute("COMMIT")

    def subscribe(self, question):
        began = self.journal.now()
        with contextlib.closing(connect(self.url)) as connection:
            with connection.cursor().copy(f"COPY (SUBSCRIBE ({model.sql_of(question)})) TO STDOUT") as copy:
                lines = (bytes(line).decode().rstrip("\n").split("\t") for line in copy)
                self._follow(question, began, ([int(x) if x.lstrip("-").isdigit() else x for x in row] for row in lines))

    def listen(self, question):
        """The same, as server-sent events."""
        began = self.journal.now()
        with web.request(self.url, "GET", f"/v1/subscribe?sql={quote(model.sql_of(question))}", timeout=15) as answer:
            if answer.status != 200:
                raise http.client.HTTPException(f"{answer.status}: {answer.read().decode()}")
            self._follow(question, began, _events(answer))

    def _follow(self, question, began, lines):
        subscription, changes, opening = next(_ids), [], True
        for version, diff, *row in lines:
            if diff:
                changes.append((version, diff, *row))
                continue
            facts = {"subscription": subscription, "question": question, "began": began, "opening": opening}
            self.journal.write("update", client=self.name, version=version, changes=changes, **facts)
            self.version, changes, opening = version, [], False
            if self.stopping.is_set():
                raise ConnectionAbortedError("the recording is over")
        raise ConnectionError("the subscription ended")


def _events(answer):
    for line in answer:
        if line.startswith(b"data:") and line.endswith(b"\n"):
            event = json.loads(line[5:])
            if "version" not in event:
                raise http.client.HTTPException(str(event))
            yield event["version"], event["diff"], *event.get("row", {}).values()
