"""An expression has PostgreSQL's name, type, value and text wherever it stands, or is refused by name.

What is drawn comes from `skewproof.functions`, which lists the tables that the binder itself uses. The
functions of the catalog, the session and the clock are not in that list, and are not compared.

Two differences that docs/using/sql.md states are allowed for. A sum of doubles is
exact, so only doubles that add exactly are summed. Of equal values that print differently, an
aggregate may show any one.

SKEWPROOF_SEED draws another sample, and SKEWPROOF_DRAWS a larger one.
"""

import itertools
import os
import random
import re
from collections import Counter, defaultdict, namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.differential.compare import (
    AGREES,
    BOTH_FAIL,
    REFUSED,
    WRONG,
    Answer,
    Failure,
    judge,
    only_columns,
    run,
)
from support.differential.expressions import SCALARS, Expressions, parse_accepted
from support.differential.values import ORDINARY_ROWS, ROWS, draw_rows, quoted, schema
from support.postgres import Postgres

SEED = int(os.environ.get("SKEWPROOF_SEED", 1))
DRAWS = int(os.environ.get("SKEWPROOF_DRAWS", 2))
EXPRESSIONS_PER_VIEW = 20
VIEWS_AT_ONCE = 8

READS = {
    "plain read": "SELECT a.id, {expression} FROM v a WHERE a.id = {row}",
    "join": "SELECT a.id, {expression} FROM v a JOIN v z ON z.id = a.id WHERE z.id = {row}",
    "subquery": "SELECT a.id, (SELECT {expression}) FROM v a WHERE a.id IN (SELECT id FROM v WHERE id = {row})",
    "window": "SELECT row_number() OVER (), first_value({expression}) OVER (ORDER BY a.id) FROM v a WHERE a.id = {row}",
}
POSITIONS = ["view", "no FROM", *READS]

# `source` is the rest of a view's query, which those with the same source can share.
Case = namedtuple("Case", "item expression source")


def with_columns(expression, spell=lambda name: f"a.{name}"):
    return re.sub("«(\\w+)»", lambda found: spell(found[1]), expression)


class Comparison:
    """Both systems with the same rows, and a tally of how their answers have compared."""

    def __init__(self, cluster, postgres):
        self.cluster, self.ours, self.theirs = cluster, cluster.connect(), postgres.connect()
        self.rng, self.names = random.Random(SEED), itertools.count()
        self.rows = draw_rows(self.rng)
        self.accepted = parse_accepted(cluster.sql("SELECT kind, name, arguments, result FROM skewproof.functions"))
        self.ordinary, self.awkward = (Expressions(self.rng, self.accepted, flag) for flag in (True, False))
        columns = ", ".join(f"{name} {ty}" for name, ty in schema().items())
        values = ", ".join(f"({', '.join(quoted(row[name]) for name in schema())})" for row in self.rows)
        listed = ", ".join(f"{name} + 0 AS {name}" if ty == "double precision" else name for name, ty in schema().items())
        for connection, kind in [(self.ours, "STREAM"), (self.theirs, "TABLE")]:
            for statement in [f"CREATE {kind} t ({columns})", f"INSERT INTO t VALUES {values}", f"CREATE MATERIALIZED VIEW v AS SELECT {listed} FROM t"]:
                assert not isinstance(outcome := run(connection, statement), Failure), outcome
        self.start()

    def start(self):
        self.tally, self.answered, self.wrong, self.refusals = defaultdict(Counter), defaultdict(set), [], Counter()

    def record(self, position, item, statement, ours, theirs):
        verdict = judge(ours, theirs)
        if verdict == WRONG and item.kind == "aggregate" and self.are_equal(item, statement, ours, theirs):
            verdict = AGREES
        self.tally[position][verdict] += 1
        if verdict == AGREES:
            self.answered[position].add(item)
        elif verdict == REFUSED:
            self.refusals[ours.message[:60]] += 1
        elif verdict == WRONG:
            self.wrong.append(f"{position}: {statement}\n    ours   {ours}\n    theirs {theirs}")

    def are_equal(self, item, statement, ours, theirs):
        """Whether two answers differ only in which of some equal values a key, MIN, MAX or DISTINCT shows."""
        if Failure in (type(ours), type(theirs)) or (ours.names, ours.types, len(ours.rows)) != (theirs.names, theirs.types, len(theirs.rows)):
            return False
        is_chosen = item.name in ("min", "max") or "DISTINCT" in statement
        types = [self.theirs.execute("SELECT %s::oid::regtype::text", [ty]).fetchone()[0] for ty in ours.types]
        types[1] = types[1] if is_chosen else "text"

        def table(answer):
            return "VALUES " + ", ".join(f"({', '.join(f'{quoted(cell)}::{ty}' for cell, ty in zip(row, types))})" for row in answer.rows)

        return run(self.theirs, f"{table(ours)} EXCEPT ALL {table(theirs)}").rows == []

    def read(self, position, item, statement):
        self.record(position, item, statement, run(self.ours, statement), run(self.theirs, statement))

    def as_view(self, query):
        name = f"drawn_{next(self.names)}"
        with self.cluster.connect() as connection:
            if isinstance(created := run(connection, f"CREATE MATERIALIZED VIEW {name} AS {query}"), Failure):
                return created
            outcome = run(connection, f"SELECT * FROM {name}")
            connection.execute(f"DROP MATERIALIZED VIEW {name}")
            return outcome

    def views(self, position, cases):
        """Those that PostgreSQL answers share views. If such a view fails, each half of it is tried."""

        def query(batch):
            key, rest = batch[0].source
            outputs = (f"{with_columns(case.expression)} AS c{place}" for place, case in enumerate(batch))
            return f"SELECT {key} AS k, {', '.join(outputs)} FROM t a {rest}"

        def outcomes(batch):
            whole = self.as_view(query(batch))
            if isinstance(whole, Answer):
                return [only_columns(whole, 0, place + 1)._replace(names=["k", "c0"]) for place in range(len(batch))]
            return [whole] if len(batch) == 1 else outcomes(batch[: len(batch) // 2]) + outcomes(batch[len(batch) // 2 :])

        expected = {case: run(self.theirs, query([case])) for case in cases}
        shared = defaultdict(list)
        for case, outcome in expected.items():
            shared[case.source if isinstance(outcome, Answer) else case].append(case)
        batches = [group[at : at + EXPRESSIONS_PER_VIEW] for group in shared.values() for at in range(0, len(group), EXPRESSIONS_PER_VIEW)]
        with ThreadPoolExecutor(VIEWS_AT_ONCE) as pool:
            for batch, results in zip(batches, pool.map(outcomes, batches)):
                for case, ours in zip(batch, results):
                    self.record(position, case.item, query([case]), ours, expected[case])

    def answerable(self, item):
        """An ordinary expression for `item`, and a row on which PostgreSQL gives it a value."""
        for _ in range(100):
            expression, row = self.ordinary.draw(item), self.rng.randrange(ORDINARY_ROWS)
            if isinstance(run(self.theirs, READS["plain read"].format(expression=with_columns(expression), row=row)), Answer):
                return expression, row
        pytest.fail(f"PostgreSQL answers nothing that is drawn for {item}, such as {expression}")

    def check(self, positions, items):
        """Reports the tally, and returns how many statements it has."""
        print(f"\nseed {SEED}", *(f"{position}: {dict(self.tally[position])}" for position in positions), self.refusals.most_common(12), sep="\n")
        assert not self.wrong, f"{len(self.wrong)} wrong answers with seed {SEED}:\n" + "\n".join(self.wrong[:300])
        for position in positions:
            tally = self.tally[position]
            assert tally[AGREES] >= 0.9 * (tally[AGREES] + tally[REFUSED]), position
            # Statements that fail in both systems prove little, so they must not crowd out the rest.
            assert tally[BOTH_FAIL] <= 0.15 * tally.total(), position
            assert not [item for item in items if item not in self.answered[position]], f"accepted, but never compared in a {position}"
        return sum(tally.total() for tally in self.tally.values())


@pytest.fixture(scope="module")
def both(cluster):
    with Postgres() as postgres:
        yield Comparison(cluster, postgres)


def test_every_accepted_expression_means_the_same_in_every_position(both):
    both.start()
    items, in_views = [item for item in both.accepted if item.kind != "aggregate"], []
    # A name with one signature is drawn more often than each of a name's many.
    overloads = Counter(item.name for item in items)
    for item in items:
        count = DRAWS * (4 if item.takes is None else 2 if overloads[item.name] <= 4 else 1) - 1
        drawn = [(both.awkward.draw(item), both.rng.randrange(ORDINARY_ROWS, ROWS)) for _ in range(count)]
        for expression, row in [both.answerable(item), *drawn]:
            in_views.append(Case(item, expression, ("a.id", f"WHERE a.id = {row}")))
            constant = with_columns(expression, lambda name: f"{quoted(both.rows[row][name])}::{schema()[name]}")
            both.read("no FROM", item, f"SELECT 1, {constant}")
            for position, statement in READS.items():
                both.read(position, item, statement.format(expression=with_columns(expression), row=row))
    both.views("view", in_views)
    assert both.check(POSITIONS, items) >= 5000


def test_every_aggregate_agrees_in_a_read_and_in_a_view(both):
    both.start()
    items, in_views = [item for item in both.accepted if item.kind == "aggregate"], []
    keys = [with_columns(both.awkward.of(ty, depth=0)) for ty in SCALARS] + ["a.i / 3.0", "round(a.n, 1)"]
    sources = [(key, f"WHERE a.id % 4 = {both.rng.randrange(4)} GROUP BY 1") for key in keys]
    sources += [("1", f"WHERE a.id {test}") for test in ["< 0", ">= 0", "% 8 = 3"]]
    sources += [("z.yes", "JOIN t z ON z.small = a.small GROUP BY 1"), ("z.yes", "JOIN t z ON z.free::numeric = a.n GROUP BY 1")]
    for item, draw in itertools.product(items, range(1 + 4 * DRAWS)):
        is_float_sum = item.name in ("sum", "avg") and item.takes == ("double precision",)
        argument = "«summable»" if is_float_sum else (both.awkward if draw else both.ordinary).of(item.takes[0])
        distinct, condition = (text if draw and both.rng.random() < 0.25 else "" for text in ["DISTINCT ", " FILTER (WHERE «yes»)"])
        source = both.rng.choice(sources) if draw else ("1", f"WHERE a.id < {ORDINARY_ROWS}")
        case = Case(item, f"{item.name}({distinct}{argument}){condition}", source)
        in_views.append(case)
        both.read("read", item, f"SELECT {source[0]}, {with_columns(case.expression)} FROM v a {source[1].replace('JOIN t', 'JOIN v')}")
    both.views("view", in_views)
    both.check(["read", "view"], items)


def test_statements_that_once_differed_agree_or_are_refused(both):
    """Each line of statements.txt is a read of `v`, or a view of `t`. Only those marked so may be refused."""
    lines = (Path(__file__).parents[1] / "support/differential/statements.txt").read_text().splitlines()
    wrong = []
    for line in (line for line in lines if line and not line.startswith("#")):
        statement, _, mark = line.partition(" -- ")
        ours = both.as_view(statement) if re.search(r"FROM t\b", statement) else run(both.ours, statement)
        if judge(ours, theirs := run(both.theirs, statement)) not in ([REFUSED] if mark == "refused" else [AGREES, BOTH_FAIL]):
            wrong.append(f"{statement}\n    ours   {ours}\n    theirs {theirs}")
    assert not wrong, "\n".join(wrong)


def test_a_view_is_ranked_and_searched_by_values_and_not_by_their_texts(both):
    query = "SELECT id, free::numeric AS x, span::interval AS y, zoned AS z, avg(b) AS mean, max(n / 3) AS most FROM t GROUP BY 1, 2, 3, 4"
    for connection in (both.ours, both.theirs):
        connection.execute(f"CREATE MATERIALIZED VIEW ranked AS {query}")
    orders = [f"ORDER BY {column} {way}, id LIMIT 9" for column in ["x", "y", "z", "mean", "most"] for way in ["", "DESC NULLS LAST"]]
    tests = ["x = 1.5", "x > 9", "y = '24 hours'", "y IN ('1 mon', '300 s')", "z = '2024-02-29 14:30+02'", "z < DATE '2022-01-01'", "mean = 4", "most >= 0.5"]
    for clause in orders + [f"WHERE {test}" for test in tests]:
        ours = run(both.ours, statement := f"SELECT * FROM ranked {clause}")
        assert isinstance(ours, Answer) and ours == run(both.theirs, statement), statement


def test_grafanas_time_macros_are_answered(both):
    """Each is written as Grafana's PostgreSQL data source expands it."""
    start, end = "'2021-01-01T05:01:17.123Z'", "'2027-06-01T05:06:17Z'"
    for time in ["at", "zoned"]:
        for statement in [
            f'SELECT id, {time} AS "time", extract(epoch from {time}) as "time" FROM v WHERE {time} BETWEEN {start} AND {end}',
            f'SELECT floor(extract(epoch from {time})/300)*300 AS "time", avg(i), count(*) FROM v WHERE {time} >= {start} AND {time} <= {end} GROUP BY 1 ORDER BY 1',
            f'SELECT floor(extract(epoch from {time})/0.5)*0.5 AS "time", max(n) FROM v GROUP BY 1 ORDER BY 1',
            'SELECT floor((b)/300)*300 AS "time", sum(j) FROM v WHERE b >= 1 AND b <= 1494497183142514872 GROUP BY 1 ORDER BY 1',
        ]:
            ours = run(both.ours, statement)
            assert isinstance(ours, Answer) and ours == run(both.theirs, statement), statement


@pytest.mark.parametrize("setting", ["DateStyle = 'German'", "IntervalStyle = sql_standard", "extra_float_digits = 0"])
def test_a_setting_that_would_change_answers_is_refused(both, setting):
    assert run(both.ours, f"SET {setting}").code == "0A000"
    assert isinstance(run(both.ours, "SET TIME ZONE 'UTC'"), Answer)


def test_values_travel_in_binary_as_in_postgresql(both):
    """Both ways: as results, and back again as parameters."""
    columns = "small::smallint, free::numeric, n / 7, span::interval, zoned, ARRAY[i, NULL], ARRAY[s, u], ARRAY[]::text[], ARRAY[zoned]"
    query = f"SELECT {columns} FROM v WHERE zoned > '0001-01-02' ORDER BY id"
    ours, theirs = (connection.execute(query, binary=True).fetchall() for connection in (both.ours, both.theirs))
    assert repr(ours) == repr(theirs)
    for row in theirs:
        sent = [value for value in row if value not in (None, [])]
        echo = f"SELECT {', '.join(['%b'] * len(sent))}"
        assert both.ours.execute(echo, sent).fetchall() == both.theirs.execute(echo, sent).fetchall()
