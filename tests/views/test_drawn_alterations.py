"""After any ALTER, each view means what it does in PostgreSQL, a dump rebuilds it, and neither that nor its file is an edit."""

import random
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg
import pytest

from support.harness import Cluster
from support.postgres import Postgres

STEPS = 8
NAMES = ["k", "a", "b", "c", "d", "id", "n", "total", '"Odd name"', "spare", "other"]
# Braces stand for the present name of a relation or a column. The first of a pair says whether it is materialized.
FILED = [
    (False, "SELECT * FROM {s} x WHERE x.{a} > 1"),
    (True, "SELECT p.k, sum(p.b) AS total FROM v0 p GROUP BY 1"),
    (True, "SELECT y.*, max(p.total) AS best FROM {t} y JOIN v1 p ON p.k = y.{id} GROUP BY y.{id}"),
    (True, "WITH w AS (SELECT * FROM {t}) SELECT w.{c} AS c, count(*) AS n FROM {s} x JOIN w ON w.{id} = x.{k} GROUP BY 1"),
    (True, "SELECT x.{k} AS k, count(*) AS n FROM {s} x WHERE EXISTS (SELECT * FROM {t} y WHERE y.{id} = x.{k}) GROUP BY 1"),
    (False, "SELECT public.{t}.{c} AS c FROM public.{t}"),
    (True, "SELECT public.{s}.{a} AS a, count(*) AS n FROM public.{s} GROUP BY 1"),
    (False, "SELECT p.*, y.{d} AS d FROM v1 p LEFT JOIN {t} y ON y.{id} = p.k"),
    (True, "SELECT p.k, p.d FROM v7 p"),
    (True, "SELECT count(*) AS n FROM (SELECT DISTINCT * FROM {s}) x"),
    (True, "SELECT y.{c} AS c FROM (SELECT * FROM {t} z ORDER BY z.{id} DESC LIMIT 2) y"),
    (True, "SELECT x.{a} AS v FROM {s} x UNION ALL SELECT y.{d} FROM {t} y"),
    (True, "SELECT y.{id} AS id, y.{d} AS d, count(x.{b}) AS n FROM {t} y LEFT JOIN {s} x ON x.{k} = y.{id} GROUP BY y.{id}"),
    (True, "SELECT * FROM (SELECT x.{a} AS a, rank() OVER (ORDER BY x.{a}) AS place FROM {s} x) r WHERE place < 9"),
    (False, "SELECT y.{id} AS id, (SELECT max(x.{b}) FROM {s} x WHERE x.{k} = y.{id}) AS top FROM {t} y"),
    (True, "SELECT * FROM {t} y FULL JOIN (SELECT p.k AS key FROM v1 p) q ON q.key = y.{id}"),
    (False, "WITH w AS (SELECT x.{k} AS k FROM {s} x) SELECT * FROM w, generate_series(1, 2) AS g (place)"),
]
# A new name can make these ambiguous, or give them another meaning, so no file is kept for them.
UNFILED = [
    (True, "SELECT c, sum(a) AS total FROM s JOIN t ON k = id GROUP BY c"),
    (False, "SELECT id FROM t WHERE EXISTS (SELECT FROM s WHERE a = c)"),
    (True, "SELECT count(*) AS n FROM s NATURAL JOIN (SELECT id AS k, d FROM t) y"),
    (False, "SELECT a AS d FROM s ORDER BY d LIMIT 3"),
    (True, "SELECT first FROM t AS y (first)"),
]
FIRST_COLUMNS = {"s": ["k", "a", "spare_s", "b"], "t": ["id", "c", "spare_t", "d"]}


def definition(number: int, is_materialized: bool, query: str, options: str = "") -> str:
    return f"CREATE MATERIALIZED VIEW v{number} {options} AS {query}" if is_materialized else f"CREATE VIEW v{number} AS {query}"


def needed(connection: psycopg.Connection[Any], statements: list[str]) -> list[str]:
    script = ";\n".join(statements).replace("'", "''")
    return [it for (it,) in connection.execute(f"EXPLAIN DEFINITIONS '{script}'")]


def contents(connection: psycopg.Connection[Any], view: int) -> tuple[list[str], list[str]]:
    cursor = connection.execute(f"SELECT * FROM v{view}")
    return [it.name for it in cursor.description or []], sorted(str([value and int(value) for value in row]) for row in cursor)


class Trial:
    """The same relations here and in PostgreSQL, and the files that their user keeps."""

    def __init__(self, ours: psycopg.Connection[Any], theirs: psycopg.Connection[Any], seed: int) -> None:
        self.ours, self.theirs, self.dice, self.last_id = ours, theirs, random.Random(seed), 0
        self.columns = {relation: list(columns) for relation, columns in FIRST_COLUMNS.items()}
        self.names = {it: it for relation, columns in self.columns.items() for it in [relation, *columns]}
        # A view with * keeps any column from being dropped, so some trials have none.
        has_stars = seed % 2 == 0
        self.views = {
            number: (is_materialized, query if has_stars or number else "SELECT x.{k} AS k, x.{b} AS b FROM {s} x")
            for number, (is_materialized, query) in enumerate(FILED + UNFILED)
            if number in (0, 1, 7) or (self.dice.random() < 0.8 and (has_stars or number not in (2, 3, 4, 9, 10, 15)))
        }
        for statement in self.sources():
            self.run(statement)
        for number, (is_materialized, query) in self.views.items():
            ours.execute(definition(number, is_materialized, query.format(**self.names)))
            theirs.execute(definition(number, False, query.format(**self.names)))

    def run(self, statement: str) -> None:
        self.theirs.execute(statement.replace(" STREAM ", " TABLE "))
        self.ours.execute(statement)

    def sources(self) -> list[str]:
        s, t = (", ".join(f"{self.names[it]} INT" for it in self.columns[relation]) for relation in "st")
        return [
            f"CREATE STREAM {self.names['s']} ({s})",
            f"CREATE TABLE {self.names['t']} ({t}, PRIMARY KEY ({self.names['id']}))",
        ]

    def files(self, options: str = "") -> list[str]:
        filed = {number: view for number, view in self.views.items() if number < len(FILED)}
        return self.sources() + [definition(number, it[0], it[1].format(**self.names), options) for number, it in filed.items()]

    def insert(self) -> None:
        for relation in "sst":
            self.last_id += relation == "t"
            values = [self.last_id if it == "id" else self.dice.randrange(1, 5) for it in self.columns[relation]]
            self.run(f"INSERT INTO {self.names[relation]} VALUES ({', '.join(map(str, values))})")

    def alter(self, step: int) -> None:
        relation, action = self.dice.choice("st"), self.dice.choice(["add", "add", "drop", "drop", "rename", "rename", "move"])
        columns, start = self.columns[relation], f"ALTER {'STREAM' if relation == 's' else 'TABLE'} {self.names[relation]}"
        free = self.dice.choice([it for it in NAMES if it not in (self.names[column] for column in columns)])
        if action == "add":
            self.run(f"{start} ADD COLUMN {free} INT")
            columns.append(f"added{step}")
            self.names[columns[-1]] = free
        elif action == "rename":
            column = self.dice.choice(columns)
            self.run(f"{start} RENAME COLUMN {self.names[column]} TO {free}")
            self.names[column] = free
        elif action == "move":
            self.run(f"{start} RENAME TO {relation}{step}")
            self.names[relation] = f"{relation}{step}"
        elif spare := [it for it in columns if it.startswith(("spare", "added"))]:
            column = self.dice.choice(spare)
            try:
                self.run(f"{start} DROP COLUMN {self.names[column]}")
                columns.remove(column)
            except psycopg.errors.DependentObjectsStillExist as refusal:
                assert "other objects depend on it" in str(refusal), "only this cluster refuses it"

    def dump(self) -> list[str]:
        return [it for (it,) in self.ours.execute("EXPLAIN DEFINITIONS")]

    def compare(self, connection: psycopg.Connection[Any]) -> None:
        for view in self.views:
            assert contents(connection, view) == contents(self.theirs, view), self.dump()

    def check_files(self) -> None:
        assert needed(self.ours, self.dump()) == []
        assert needed(self.ours, self.files()) == [], self.dump()
        with_option = needed(self.ours, self.files("WITH (history = 'retained')"))
        assert with_option and all(it.startswith("ALTER ") for it in with_option)
        for number, (is_materialized, query) in self.views.items():
            if is_materialized and number < len(FILED):
                edited = definition(number, True, f"SELECT * FROM ({query.format(**self.names)}) AS edited WHERE 1 > 2")
                assert len(needed(self.ours, [edited])) == 1, edited


@pytest.fixture(scope="module")
def postgres() -> Iterator[Postgres]:
    with Postgres() as running:
        yield running


@pytest.mark.parametrize("seed", range(6))
def test_definitions_keep_their_meaning(tmp_path: Path, postgres: Postgres, seed: int) -> None:
    with Cluster(tmp_path / "first", workers=1) as cluster, cluster.connect() as ours, postgres.connect() as theirs:
        theirs.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        trial = Trial(ours, theirs, seed)
        for step in range(STEPS):
            trial.insert()
            trial.alter(step)
            trial.insert()
            trial.compare(ours)
            trial.check_files()
        # Its readers are compiled again from their texts.
        ours.execute(trial.files()[3].replace("CREATE", "CREATE OR REPLACE") + " HAVING count(*) > 0")
        trial.compare(ours)
        with Cluster(tmp_path / "second", workers=1) as second, second.connect() as rebuilt:
            for statement in needed(rebuilt, trial.dump()):
                rebuilt.execute(statement)
            for relation in (trial.names[it] for it in "st"):
                for row in theirs.execute(f"SELECT * FROM {relation}"):
                    rebuilt.execute(f"INSERT INTO {relation} VALUES ({', '.join(str(it or 'NULL') for it in row)})")
            trial.compare(rebuilt)
