"""Transactions: transfers that write to four relations at once, SERIALIZABLE turns, and tables that are loaded anew.

An audit reads everything at one version. The transfers that it lists must explain every balance.
"""

import contextlib
import itertools
import random
import threading
from collections import Counter
from collections.abc import Callable, Iterator

import psycopg

from . import ranges
from .journal import Journal
from .readers import connect

ACCOUNTS, LOADED_ROWS = 12, 50
COMMITTED, UNKNOWN, UNANSWERED, UNSAVED = "committed", "08007", "no answer", "unsaved"
# A commit that got 08007 is void after this many seconds.
VOID_AFTER = 11
# All four sums are equal in every version.
BOOKS = """SELECT (SELECT -sum(balance) FROM payers) AS paid, (SELECT sum(balance) FROM payees) AS got,
    (SELECT coalesce(sum(amount), 0) FROM transfers) AS moved, (SELECT coalesce(sum(amount), 0) FROM slips) AS noted"""
_ZEROS = ", ".join(f"({account}, 0, 0)" for account in range(ACCOUNTS))
_LOADED = "(id INT PRIMARY KEY, batch BIGINT)"
SCHEMA = [
    "CREATE TABLE payers (account INT PRIMARY KEY, balance BIGINT, edition BIGINT NOT NULL)",
    "CREATE TABLE payees (account INT PRIMARY KEY, balance BIGINT, edition BIGINT NOT NULL) WITH (version_column = 'edition')",
    "CREATE STREAM transfers (id BIGINT, amount BIGINT) WITH (retention = '1 hour')",
    "CREATE TABLE slips (id BIGINT, amount BIGINT)",
    f"INSERT INTO payers VALUES {_ZEROS}; INSERT INTO payees VALUES {_ZEROS}",
    "CREATE MATERIALIZED VIEW booked AS SELECT id, count(*) AS copies FROM transfers GROUP BY id",
    f"CREATE MATERIALIZED VIEW books AS {BOOKS}",
    "CREATE TABLE day_turns (id BIGINT PRIMARY KEY, turn BIGINT)",
    "CREATE STREAM night_turns (id BIGINT, turn BIGINT) WITH (retention = '2 seconds')",
    "CREATE MATERIALIZED VIEW turns AS SELECT id, turn FROM day_turns UNION ALL SELECT id, turn FROM night_turns",
    f"CREATE TABLE emptied {_LOADED}",
    f"CREATE TABLE remade {_LOADED}",
]
# `remade` is missing from the catalog of a transaction that began before its last commit.
EXCUSES = ("08", "40", "53", "57", "58", "72", "42P01")


def _load(table: str, batch: int) -> str:
    """Batches have different keys, so that two of them cannot hide each other."""
    return f"INSERT INTO {table} VALUES " + ", ".join(f"({batch % 7 * 20 + n}, {batch})" for n in range(LOADED_ROWS))


def parties(number: int) -> tuple[int, int, int]:
    """A transfer's payer, payee and amount."""
    draw = random.Random(number)
    return draw.randrange(ACCOUNTS), draw.randrange(ACCOUNTS), draw.randrange(1, 1000)


class Clerks:
    """Each public method is one transaction, on any gateway."""

    def __init__(self, journal: Journal, urls: list[str]) -> None:
        self.journal, self.urls = journal, urls
        self.numbers = {kind: itertools.count(1) for kind in ("transfer", "turn", "load")}

    def keep(self, work: Callable[[], object], pause: float, stopping: threading.Event) -> None:
        while not stopping.wait(random.uniform(0, 2 * pause)):
            with contextlib.suppress(psycopg.OperationalError):
                work()

    @contextlib.contextmanager
    def _transaction(self, kind: str, level: str) -> Iterator[tuple[psycopg.Connection, int]]:
        with contextlib.closing(connect(random.choice(self.urls))) as connection:
            number, began, is_sent, outcome, failure = next(self.numbers[kind]), self.journal.now(), False, COMMITTED, {}
            try:
                connection.execute(f"BEGIN ISOLATION LEVEL {level}")
                yield connection, number
                is_sent = True
                connection.execute("COMMIT")
            except psycopg.Error as error:
                failure = {"sqlstate": error.sqlstate, "message": str(error)}
                doubts = {None: UNANSWERED, UNKNOWN: UNKNOWN}
                outcome = doubts.get(error.sqlstate, UNSAVED) if is_sent else UNSAVED
            self.journal.write("commit", work=kind, number=number, began=began, outcome=outcome, **failure)

    def transfer(self) -> None:
        with self._transaction("transfer", random.choice(["READ COMMITTED", "REPEATABLE READ"])) as (connection, number):
            payer, payee, amount = parties(number)
            statements = [
                f"UPDATE payers SET balance = balance - {amount} WHERE account = {payer}",
                f"UPDATE payees SET balance = balance + {amount}, edition = edition + 1 WHERE account = {payee}",
                f"INSERT INTO transfers (id, amount) VALUES ({number}, {amount})",
                f"INSERT INTO slips (id, amount) VALUES ({number}, {amount})",
            ]
            for statement in random.sample(statements, len(statements)):
                connection.execute(statement)

    def take_turn(self) -> None:
        """No two write the same row, so only SERIALIZABLE keeps their turns apart."""
        with self._transaction("turn", "SERIALIZABLE") as (connection, number):
            [(last,)] = connection.execute("SELECT coalesce(max(turn), 0) FROM turns").fetchall()
            connection.execute(f"INSERT INTO {random.choice(['day_turns', 'night_turns'])} VALUES ({number}, {last + 1})")

    def reload(self) -> None:
        with self._transaction("load", "READ COMMITTED") as (connection, number):
            connection.execute(f"TRUNCATE emptied; DROP TABLE remade; CREATE TABLE remade {_LOADED}")
            connection.execute(f"{_load('emptied', number)}; {_load('remade', number)}")

    def audit(self) -> None:
        with contextlib.closing(connect(random.choice(self.urls))) as connection:
            began = self.journal.now()
            try:
                self.journal.write("audit", began=began, **read_all(connection))
            except psycopg.Error as error:
                if error.sqlstate and not error.sqlstate.startswith(EXCUSES):
                    self.journal.write("error", client="auditor", sqlstate=error.sqlstate, message=str(error))
                raise psycopg.OperationalError from error


def read_all(connection: psycopg.Connection) -> dict:
    def rows(query: str) -> list[list[int]]:
        return [list(map(int, row)) for row in connection.execute(query)]

    connection.execute("BEGIN READ ONLY")
    loads = {name: rows(f"SELECT batch, count(*) FROM {name} GROUP BY 1") for name in ("remade", "emptied")}
    booked = rows("SELECT id, copies FROM booked")
    return loads | {
        "version": rows("SELECT current_version()")[0][0],
        "transfers": ranges.union([(number, number + 1) for number, _ in booked]),
        "repeated": [row for row in booked if row[1] != 1],
        "payers": rows("SELECT account, -balance FROM payers"),
        "payees": rows("SELECT account, balance FROM payees"),
        # The routers compute the second from the log.
        "sums": rows("SELECT * FROM books")[0] + rows("SELECT coalesce(sum(amount), 0) FROM transfers")[0],
        "turns": sorted(rows("SELECT turn, id FROM turns")),
    }


def _held(audit: dict) -> dict[str, set[int]]:
    transfers = {number for first, end in audit["transfers"] for number in range(first, end)}
    return {"transfer": transfers, "turn": {number for _, number in audit["turns"]}}


def flaws(audit: dict, known: dict[int, tuple[int, int, int]]) -> Iterator[tuple[str, str]]:
    """What is wrong within one version. `known` remembers each transfer's parties."""
    at, paid, got = f"at {audit['version']}", Counter[int](), Counter[int]()
    for number in _held(audit)["transfer"]:
        payer, payee, amount = known.get(number) or known.setdefault(number, parties(number))
        paid[payer] += amount
        got[payee] += amount
    for table, right in ("payers", paid), ("payees", got):
        if sorted(audit[table]) != [[account, right[account]] for account in range(ACCOUNTS)]:
            yield "atomic", f"{at}, {table} has {sorted(audit[table])}, and the transfers give {sorted(right.items())}"
    if set(audit["sums"]) != {paid.total()}:
        yield "atomic", f"{at}, the sums are {audit['sums']}, and the transfers give {paid.total()}"
    if audit["repeated"]:
        yield "once", f"{at}, transfers are repeated: {audit['repeated'][:5]}"
    if odd := [row for turn, row in enumerate(audit["turns"], 1) if row[0] != turn]:
        yield "serializable", f"{at}, a turn is repeated or missing before {odd[0]}"
    if audit["emptied"] != audit["remade"] or [rows for _, rows in audit["remade"]] not in ([], [LOADED_ROWS]):
        yield "atomic", f"{at}, a load is not whole: {audit['emptied']} and {audit['remade']}"


def _disagreements(audit: dict, commits: list[dict], final: dict[str, set[int]]) -> Iterator[tuple[str, str]]:
    """Between one version and the answers that commits got."""
    held, loaded = _held(audit), [batch for batch, _ in audit["remade"]]
    load = next((it for it in commits if it["work"] == "load" and it["number"] in loaded), None)
    for commit in commits:
        work, outcome, is_earlier = commit["work"], commit["outcome"], commit["ended"] < audit["began"]
        is_held = commit["number"] in held.get(work, loaded)
        if is_held and (outcome == UNSAVED or commit["began"] > audit["ended"]):
            yield "nothing saved", f"{audit['version']} holds {commit}"
        elif outcome == COMMITTED and is_earlier and not is_held:
            # A later load replaces it, unless that one had been answered before it began.
            if work != "load" or not load or (load["outcome"] != UNANSWERED and load["ended"] < commit["began"]):
                yield "saved", f"{audit['version']} lacks {commit}"
        elif outcome == UNKNOWN and not is_held and commit["number"] in final.get(work, ()):
            if commit["ended"] + VOID_AFTER < audit["began"]:
                yield "void in time", f"{commit} took effect after {audit['began']:.1f} s"


def violations(commits: list[dict], audits: list[dict], figures: Counter) -> Iterator[tuple[str, str]]:
    """Yields (promise, what happened)."""
    for commit in commits:
        figures[f"{commit['work']}s: {commit['outcome']}"] += 1
        if commit.get("sqlstate") and not commit["sqlstate"].startswith(EXCUSES):
            yield "errors", f"a good transaction failed as if it were wrong: {commit}"
    audits = sorted(audits, key=lambda audit: audit["version"])
    known: dict[int, tuple[int, int, int]] = {}
    for audit in audits:
        figures["audits"] += 1
        yield from flaws(audit, known)
        yield from _disagreements(audit, commits, _held(audits[-1]))
    for earlier, later in itertools.pairwise(audits):
        if any(numbers - _held(later)[work] for work, numbers in _held(earlier).items()):
            yield "one prefix", f"{later['version']} lacks a commit that {earlier['version']} held"


def sink_violations(changes: list[list], figures: Counter) -> Iterator[tuple[str, str]]:
    """Of the sink on `books`, which also has the versions that no reader had."""
    shown = None
    for _, version, diff, *row in (change for change in changes if change[2]):
        figures["changes of the books in a sink"] += 1
        if len(set(row)) != 1:
            yield "atomic", f"the sink has {row} at {version}"
        if (diff, shown) not in ((1, None), (-1, row)):
            yield "exact", f"the sink had {shown}, and got {diff} of {row} at {version}"
        shown = row if diff > 0 else None
