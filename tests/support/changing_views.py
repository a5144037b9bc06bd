"""Compares views with PostgreSQL while random rows arrive late, change and go."""

import random
from collections.abc import Callable, Sequence
from typing import Any

import psycopg

from support.differential.compare import AGREES, judge, run, run_when_live

Connection = psycopg.Connection[Any]
COLUMNS = "id INT, k INT, at TIMESTAMPTZ, n INT, f DOUBLE PRECISION, d DECIMAL(6, 2), s TEXT, j JSONB"
DOCUMENTS = ['{"env": "prod", "n": 1.0, "tags": ["a", "b"]}', '{"env": "dev", "tags": [], "k8s": {"pod": null}}', "{}"]


def draw_row(rng: random.Random, number: int) -> str:
    """Half of the rows have one key. Doubles add up exactly."""
    values = [
        rng.choice([1, 1, 1, 2, 3, 4]),
        f"2026-01-01 00:{rng.randrange(40):02}:00+00",
        rng.randrange(-3, 9),
        rng.randrange(1, 40) / 4,
        rng.randrange(900) / 100,
        rng.choice(["a", "b,c", "", "é,a,a"]),
        rng.choice(DOCUMENTS),
    ]
    return f"({number}, {', '.join('NULL' if rng.random() < 0.1 else repr(str(value)) for value in values)})"


class Pair:
    """Both systems, each with the table `t`, and with `e`, which here is a stream."""

    def __init__(self, ours: Connection, theirs: Connection) -> None:
        self.ours, self.theirs, self.rng, self.rows = ours, theirs, random.Random(1), 0
        for connection, kind in [(ours, "STREAM"), (theirs, "TABLE")]:
            connection.execute(f"CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id))".encode())
            connection.execute(f"CREATE {kind} e ({COLUMNS})".encode())

    def execute(self, statement: str) -> None:
        for connection in (self.ours, self.theirs):
            connection.execute(statement.encode())

    def change(self, rows: int) -> None:
        for name in "te":
            self.execute(f"INSERT INTO {name} VALUES {', '.join(draw_row(self.rng, self.rows + at) for at in range(rows))}")
        self.rows += rows
        moved, gone = (", ".join(str(self.rng.randrange(self.rows)) for _ in range(1 + rows // 8)) for _ in range(2))
        self.execute(f"UPDATE t SET n = n + 1, at = at - INTERVAL '7 minutes' WHERE id IN ({moved})")
        self.execute(f"DELETE FROM t WHERE id IN ({gone})")

    def follow(self, queries: Sequence[str | tuple[str, str]], steps: Sequence[int | Callable[[], object]]) -> None:
        """A query may come with another spelling for PostgreSQL. A step is a number of new rows, or an action."""
        pairs = [(query, query) if isinstance(query, str) else query for query in queries]
        for number, (query, _) in enumerate(pairs):
            self.ours.execute(f"CREATE MATERIALIZED VIEW v{number} AS {query}".encode())
        wrong: dict[str, str] = {}
        for step in steps:
            if isinstance(step, int):
                self.change(step)
            else:
                step()
            for number, (query, same) in enumerate(pairs):
                ours, theirs = run_when_live(self.ours, f"SELECT * FROM v{number}"), run(self.theirs, same)
                if judge(ours, theirs) != AGREES:
                    wrong.setdefault(query, f"{query}\n    ours   {ours}\n    theirs {theirs}")
        for number in range(len(pairs)):
            self.ours.execute(f"DROP MATERIALIZED VIEW v{number}".encode())
        assert not wrong, "\n".join(wrong.values())
