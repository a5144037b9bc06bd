"""Draws one round of sessions that commit to a few shared tables, runs it, and records its history.

Transactions first run their statements one after another. Then they all commit, beside lone statements, a producer
that sends its old numbers again, readers of every kind, and perhaps a fault.
"""

import contextlib
import json
import os
import random
import signal
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlencode, urlsplit

import psycopg

from support.commit_model import History, Read, Row, Rows, State, Statement, Transaction, Write
from support.harness import PATIENCE, Cluster, eventually, ndjson
from support.late_gateways import Relay

KEYS = 4
COLUMNS = "(k INT PRIMARY KEY, v TEXT, x NUMERIC)"
LOGS = [
    "STREAM @log (k INT, v TEXT)",
    "TABLE @log (k INT, v TEXT)",
    "TABLE @log (k INT NOT NULL, v TEXT PRIMARY KEY) WITH (version_column = 'k')",
]
LEVELS = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]
KINDS = "transfer transfer rescale skew reload reload first_load first_load switch rebuild swap put put append delete".split()
FAULTS = ["one by one", "one by one", "none", "none", "paused gateway", "cut link", "paused router"]
# Each gives `name, k, v, x`. The producer's own keys are left out.
SELECT = "SELECT '{0}', k, v, x::text FROM @{0} WHERE k < 100"
EVERYTHING = " UNION ALL ".join([*map(SELECT.format, ["a", "b", "live"]), "SELECT 'log', 0, v, '' FROM @log"])


def inserting(name: str, rows: Rows) -> str:
    return f"INSERT INTO @{name} VALUES {', '.join(str((key, *row)) for key, row in rows.items())}"


class Round:
    def __init__(self, cluster: Cluster, relay: Relay, seed: int) -> None:
        self.cluster, self.relay, self.prefix, self.draw = cluster, relay, f"r{seed}_", random.Random(seed)
        tables = {name: self.draw_rows(name) if self.draw.random() < 0.65 else {} for name in "ab"}
        self.history = History(State(tables, {"a": "a", "b": "b", "live": "a"}))
        # Few kinds in a round, so that those of one kind meet.
        kinds = self.draw.sample(KINDS, self.draw.randint(1, 4))
        self.kinds = [self.draw.choice(kinds) for _ in range(self.draw.randint(2, 5))]
        self.fault, self.is_over = self.draw.choice(FAULTS), threading.Event()

    def named(self, sql: str) -> str:
        return sql.replace("@", self.prefix)

    def draw_rows(self, tag: str) -> Rows:
        return dict.fromkeys(self.draw.sample(range(KEYS), self.draw.randint(1, KEYS)), (tag, "1.0"))

    def draw_statement(self, kind: str, tag: str) -> Statement:
        name, key = self.draw.choice("aab"), self.draw.randrange(KEYS)
        if kind == "put":
            return Statement(sql=inserting(name, {key: (tag, "1.0")}), name=name, key=key, put=(tag, "1.0"))
        if kind == "delete":
            return Statement(sql=f"DELETE FROM @{name} WHERE k = {key}", name=name, key=key, change=lambda _: None)
        sql = f"UPDATE @{name} SET v = v || ' {tag}' WHERE k = {key}"
        return Statement(sql=sql, name=name, key=key, change=lambda row: (f"{row[0]} {tag}", row[1]))

    def draw_write(self, kind: str, tag: str) -> Write:
        if kind in ("put", "append", "delete"):
            return self.draw_statement(kind, tag)
        own, first, steps = Transaction(tag=tag, isolation=self.draw.choice(LEVELS)), self.history.first, []
        rows = self.draw_rows(tag)

        def update(name: str, assignment: str, changed: Any) -> None:
            key = min(first.tables[name], default=0) if self.draw.random() < 0.7 else self.draw.randrange(KEYS)
            steps.append(f"UPDATE @{name} SET {assignment} WHERE k = {key}")
            if row := first.tables[name].get(key):
                own.updated[name, key] = changed(*row)

        def insert(name: str) -> None:
            steps.append(inserting(name, rows))
            own.inserted |= {(name, key): row for key, row in rows.items()}

        def truncate(name: str) -> None:
            steps.append(f"TRUNCATE @{name}")
            own.emptied.add(name)

        def create(state: State, name: str) -> bool:
            state.tables[tag], state.names[name] = dict(rows), tag
            return True

        def point_at_b(state: State) -> bool:
            state.names["live"] = state.names["b"]
            return True

        def swap(state: State) -> bool:
            state.names["a"], state.names["b"] = state.names["b"], state.names["a"]
            return True

        match kind:
            case "transfer":
                for name in "ab":
                    update(name, f"v = v || ' {tag}'", lambda v, x: (f"{v} {tag}", x))
            case "rescale":
                number = "1." + "0" * (2 + len(self.history.writes))
                update("a", f"x = {number}", lambda v, _: (v, number))
            case "skew":
                read, name = self.draw.sample("ab", 2)
                own.isolation, own.reads = "SERIALIZABLE", {read}
                steps.append(f"SELECT * FROM @{read}")
                insert(name)
            case "reload":
                truncate("a")
                truncate("b")
                insert(self.draw.choice("ab"))
            case "first_load":
                steps += [f"CREATE TABLE IF NOT EXISTS @c {COLUMNS}", "TRUNCATE @c", inserting("c", rows)]
                own.define = lambda state: "c" not in state.names and create(state, "c")
            case "switch":
                insert("b")
                steps.append("CREATE OR REPLACE VIEW @live AS SELECT * FROM @b")
                truncate("a")
                own.define = point_at_b
            case "rebuild":
                steps += ["DROP TABLE @b", f"CREATE TABLE @b {COLUMNS}", inserting("b", rows)]
                own.define = lambda state: state.names["live"] != state.names["b"] and create(state, "b")
            case _:
                steps += [f"ALTER TABLE @{old} RENAME TO @{new}" for old, new in [("a", "z"), ("b", "a"), ("z", "b")]]
                own.define = swap
        own.sql = "; ".join([f"BEGIN ISOLATION LEVEL {own.isolation}", *steps, f"INSERT INTO @log VALUES (0, '{tag}')"])
        return own

    def set_up(self) -> None:
        """The producer gives `a` its rows."""
        steps = [f"CREATE TABLE IF NOT EXISTS @{name} {COLUMNS}" for name in "ab"]
        steps += ["CREATE " + self.draw.choice(LOGS).replace("@", "IF NOT EXISTS @")]
        steps += ["CREATE OR REPLACE VIEW @live AS SELECT * FROM @a"]
        steps += [inserting("b", rows) for rows in [self.history.first.tables["b"]] if rows]
        self.insist(lambda: self.cluster.sql(self.named("; ".join(steps))))
        self.send(0)
        eventually(lambda: self.look().holds_in(self.history.first))

    def send(self, more: int) -> None:
        rows = self.history.first.tables["a"] | dict.fromkeys(range(100, 101 + more), ("", "0"))
        self.cluster.produce(f"{self.prefix}a", "p", 0, ndjson({"k": k, "v": v, "x": x} for k, (v, x) in rows.items()))

    @staticmethod
    def insist(action: Any) -> Any:
        """Calls it again after the errors that a fault may cause."""

        def attempt() -> list[Any]:
            with contextlib.suppress(psycopg.OperationalError):
                return [action()]
            return []

        return eventually(attempt)[0]

    def select(self, session: psycopg.Connection[Any], name: str | None) -> Read:
        """Reads one relation, or all but `c`."""
        read = Read(time.monotonic(), found={it: {} for it in ([name] if name else ["a", "b", "live"])})
        try:
            found = session.execute(self.named(SELECT.format(name) if name else EVERYTHING)).fetchall()
        except psycopg.errors.UndefinedTable:
            assert name == "c"
            read.found, found = {"c": None}, []
        tags = [v for it, _, v, _ in found if it == "log"]
        assert len(tags) == len(set(tags)), f"a commit counts twice: {tags}"
        read.found |= {
            it: {k: (v, x) for own, k, v, x in sorted(found) if own == it} for it, rows in read.found.items() if rows == {}
        }
        read.log, read.end = None if name else set(tags), time.monotonic()
        return read

    def look(self, name: str | None = None, follows: Write | None = None) -> Read:
        def attempt() -> Read:
            with self.cluster.connect() as session:
                return self.select(session, name)

        read: Read = self.insist(attempt)
        read.follows = follows
        return read

    def subscribe(self, name: str, gateway: int) -> Read:
        """The first version of a subscription."""
        start, rows = time.monotonic(), dict[int, Row]()
        query = urlencode({"sql": self.named(f"SELECT k, v, x::text AS x FROM @{name} WHERE k < 100")})
        address = urlsplit(self.cluster.http_urls[gateway]).netloc
        with contextlib.closing(HTTPConnection(address, timeout=PATIENCE)) as connection:
            connection.request("GET", f"/v1/subscribe?{query}")
            with connection.getresponse() as answer:
                for event in (json.loads(line[5:]) for line in answer if line.startswith(b"data:")):
                    if event.get("diff") == 0:
                        return Read(start, time.monotonic(), {name: dict(sorted(rows.items()))})
                    if row := event.get("row"):
                        rows[row["k"]] = row["v"], row["x"]
        raise psycopg.OperationalError("the subscription has ended")

    def watch(self, gateway: int, draw: random.Random) -> None:
        with self.cluster.connect(gateway) as session:
            while not self.is_over.wait(draw.random() / 100):
                name = draw.choice([None, "a", "b", "c", "live", "live"])
                with contextlib.suppress(psycopg.OperationalError):
                    is_subscriber = name in ("a", "b", "live") and draw.random() < 0.3
                    self.history.reads.append(self.subscribe(str(name), gateway) if is_subscriber else self.select(session, name))

    def produce(self) -> None:
        more = 0
        while not self.is_over.wait(0.003):
            self.send(more := more + 1)

    def commit(self, write: Write, session: psycopg.Connection[Any], delay: float) -> None:
        time.sleep(delay)
        write.start = time.monotonic()
        try:
            write.count = session.execute("COMMIT" if isinstance(write, Transaction) else self.named(write.sql)).rowcount
            write.outcome = "confirmed"
        except (psycopg.OperationalError, psycopg.errors.DependentObjectsStillExist) as error:
            if error.sqlstate in (None, "08007"):
                write.outcome = "unanswered"
                self.history.reads.append(self.look(follows=write))
        write.end = time.monotonic()

    @contextlib.contextmanager
    def faulty(self) -> Iterator[None]:
        if self.fault == "cut link":
            with self.relay.holding():  # type: ignore[no-untyped-call]
                yield
            return
        node = "gateway-1" if self.fault == "paused gateway" else "router-0"
        pid = self.cluster.by_hand[-1].pid if node == "gateway-1" else self.cluster.node(node)["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def suffer(self, at_risk: dict[Future[None], socket.socket]) -> None:
        """During the fault, the clients of the second gateway hang up. They then look on the first."""
        time.sleep(self.draw.random() * self.draw.choice([0.02, 0.1, 0.3]))
        with self.faulty():
            time.sleep(self.draw.random() / 2)
            for connection in at_risk.values():
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
            wait(at_risk, timeout=0 if self.fault == "paused router" else 5)

    def run(self) -> History:
        self.set_up()
        history, draw = self.history, self.draw
        with contextlib.ExitStack() as stack:
            ready = []
            for number, kind in enumerate(self.kinds):
                write, gateway = self.draw_write(kind, f"w{number}"), draw.randrange(2)
                history.writes.append(write)
                session = stack.enter_context(contextlib.closing(self.cluster.connect(gateway)))
                with contextlib.suppress(psycopg.OperationalError):
                    if isinstance(write, Transaction):
                        session.execute(self.named(write.sql))
                    ready.append((write, session, gateway))
            pool = stack.enter_context(ThreadPoolExecutor(len(ready) + 3))
            stack.callback(self.is_over.set)
            beside = [pool.submit(self.watch, gateway, random.Random(draw.random())) for gateway in range(2)]
            # Its numbers would be new to another table of that name.
            beside += [pool.submit(self.produce)] if "swap" not in self.kinds and draw.random() < 0.6 else []
            commits, at_risk = [], dict[Future[None], socket.socket]()
            for write, session, gateway in ready:
                own_socket = stack.enter_context(socket.socket(fileno=os.dup(session.fileno())))
                commits.append(pool.submit(self.commit, write, session, draw.random() * draw.choice([0, 0.03, 0.1])))
                at_risk |= {commits[-1]: own_socket} if gateway == 1 else {}
                if self.fault == "one by one":
                    commits[-1].result()
            if self.fault not in ("one by one", "none"):
                self.suffer(at_risk)
            for it in commits:
                it.result()
            self.is_over.set()
            for it in beside:
                it.result()
        self.finish()
        return history

    def finish(self) -> None:
        """Once the faults are over no row stays locked, and a view that is built from the log equals its table."""
        self.insist(lambda: self.cluster.sql(self.named("UPDATE @a SET v = v WHERE k < 100"), gateway=1))
        self.history.reads += [last := self.look(), self.look("c")]
        rebuilding = "CREATE MATERIALIZED VIEW IF NOT EXISTS @rebuilt AS SELECT k, v, x FROM @a WHERE k >= 0"
        self.insist(lambda: self.cluster.sql(self.named(rebuilding)))
        assert self.look("rebuilt").found["rebuilt"] == last.found["a"]
        dropping = "DROP MATERIALIZED VIEW IF EXISTS @rebuilt; DROP VIEW IF EXISTS @live; DROP TABLE IF EXISTS @a, @b, @c"
        self.insist(lambda: self.cluster.sql(self.named(dropping)))
