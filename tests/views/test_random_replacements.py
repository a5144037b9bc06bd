"""A replaced view equals a fresh one over the same history, or the statement is refused and changes nothing."""

import random
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from pathlib import Path

import psycopg
import pytest

from support.harness import Cluster, patiently
from support.suspension import trim_the_log

COLUMNS = "(k INT, x INT, started TIMESTAMP, seen TIMESTAMP, tags JSONB)"
PASSED = "k, x, started, seen"


def union(operand: str) -> str:
    return f"({operand} UNION ALL {operand}) u"


SOURCES = [
    "{s}",
    "{s} JOIN t USING (k)",
    "{s}, jsonb_array_elements_text(tags) AS tag",
    "HOP({s}, started, INTERVAL '1 minute', INTERVAL '2 minutes')",
    union(f"SELECT x > 1 AS is_big, {PASSED} FROM {{s}}"),
    union(f"SELECT {PASSED} FROM {{s}} WHERE x > 1"),
    union("SELECT k, 12 / x AS x, started, seen FROM {s}"),
]
RANGES = [
    "true",
    "seen > now() - INTERVAL '{hours} hours'",
    "seen BETWEEN now() - INTERVAL '{hours} hours' AND now()",
    "started > now() - INTERVAL '{hours} hours' AND seen > now() - INTERVAL '3 hours'",
]
KEYS = ["k", "k", "seen", "started", "k % 2"]
AGGREGATES = ["count(*)", "sum(x)", "sum(12 / x)", "max(started)", "min(k)"]


@dataclass(frozen=True)
class Query:
    source: str
    range: str
    key: str
    aggregate: str
    hours: int = 24
    condition: str = "true"
    label: str = "n"

    def text(self, stream: str) -> str:
        where = f"{self.range.format(hours=self.hours)} AND {self.condition}"
        source = self.source.format(s=stream)
        return f"SELECT {self.key} AS item, {self.aggregate} AS {self.label} FROM {source} WHERE {where} GROUP BY 1"

    def edited(self, draw: random.Random) -> tuple["Query", bool]:
        """Also says whether the manual promises that the edit keeps the old rows."""
        return draw.choice(
            [
                (replace(self, label="renamed"), True),
                (replace(self, hours=12), self.range != RANGES[-1]),
                (replace(self, condition="k <> 3"), self.key == "k" and "UNION" not in self.source),
                (replace(self, key=draw.choice(KEYS)), False),
                (replace(self, aggregate=draw.choice(AGGREGATES)), False),
                (replace(self, source=draw.choice(SOURCES)), False),
            ]
        )


TWO_RANGES = Query("{s}", RANGES[-1], "k", "count(*)")
RATIOS = Query(SOURCES[6], "true", "k", "sum(x)")
FLAGGED = Query(SOURCES[4], "true", "k", "count(*)")
QUOTIENTS = Query("{s}", "true", "k", "sum(12 / x)")
ONCE_WRONG = [
    (TWO_RANGES, replace(TWO_RANGES, hours=12), False),
    (TWO_RANGES, replace(TWO_RANGES, key="started"), False),
    (RATIOS, replace(RATIOS, aggregate="count(*)"), False),
    (FLAGGED, replace(FLAGGED, source=SOURCES[5]), False),
    (QUOTIENTS, replace(QUOTIENTS, condition="k <> 3"), True),
]


def draw_edits(seed: int) -> list[tuple[Query, Query, bool]]:
    draw = random.Random(seed)
    queries = [Query(source, *map(draw.choice, (RANGES, KEYS, AGGREGATES))) for source in SOURCES * 3]
    return [(query, *query.edited(draw)) for query in queries]


@pytest.mark.parametrize("edits", [ONCE_WRONG, draw_edits(1), draw_edits(2)], ids=["once-wrong", "seed-1", "seed-2"])
def test_a_replaced_view_equals_its_untrimmed_twin(tmp_path: Path, edits: list[tuple[Query, Query, bool]]) -> None:
    now = f"TIMESTAMP '{datetime.now(UTC):%F %T}' - INTERVAL '1 minute'"
    times = f"{now} - n % 3 * INTERVAL '9 hours', {now} - n % 7 / 4 * INTERVAL '14 hours'"
    records = f"SELECT n % 5, n % 4, {times}, '[1, 2]'::jsonb FROM generate_series(1, 100) AS numbers (n)"

    def insert() -> None:
        for stream in "s", "whole":
            cluster.sql(f"INSERT INTO {stream} ({PASSED}, tags) {records}")

    def define(name: str, query: str) -> None:
        cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW {name} WITH (history = 'retained', on_error = 'skip') AS {query}")

    def rows(name: str) -> list[str]:
        return sorted(map(repr, patiently(lambda: cluster.sql(f"SELECT * FROM {name}"))))

    with Cluster(tmp_path, "--checkpoint-interval-ms", 200, "--input-partitions", 2, workers=2) as cluster:
        cluster.sql(f"CREATE STREAM s {COLUMNS} WITH (retention = '1 second'); CREATE STREAM whole {COLUMNS}")
        cluster.sql("CREATE STREAM chatter (k INT) WITH (retention = '1 second')")
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)")
        for n, (before, _, _) in enumerate(edits):
            define(f"v{n}", before.text("s"))
        insert()
        trim_the_log(cluster)
        cluster.sql("ALTER STREAM s ADD COLUMN note TEXT")
        cluster.sql("ALTER TABLE t ADD COLUMN owner TEXT")
        for n, (before, after, keeps_rows) in enumerate(edits):
            try:
                define(f"v{n}", after.text("s"))
            except psycopg.errors.ObjectNotInPrerequisiteState:
                assert not keeps_rows, (before, after)
                define(f"twin{n}", before.text("whole"))
            else:
                define(f"twin{n}", after.text("whole"))
        insert()
        for n, edit in enumerate(edits):
            assert rows(f"v{n}") == rows(f"twin{n}") != [], edit
