"""Draws reads of every relational shape over three small tables.

Each read has one right answer, as a bag of rows: whatever depends on an order (LIMIT, DISTINCT ON,
`row_number`) is given a total one. Its scalar expressions are few, and none can fail.
"""

from itertools import count
from typing import NamedTuple

# Doubles are multiples of a quarter, so that their sums are exact in any order.
CONSTANTS = {
    "int": ["0", "1", "2", "3", "-1"],
    "float8": [f"'{text}'::float8" for text in ["0", "-0", "0.25", "-1.5", "2", "NaN", "Infinity", "-Infinity"]],
    "text": ["'a'::text", "'b'::text", "''::text", "'B'::text"],
    "decimal(6,2)": ["0.00", "1.00", "2.50", "-0.25"],
    "timestamp": [f"TIMESTAMP '2027-01-0{day} {hour}:00:00'" for day in (1, 2) for hour in (10, 11)],
}
TYPES = list(CONSTANTS)
COLUMNS = {"k": "int", "n": "int", "f": "float8", "s": "text", "d": "decimal(6,2)", "t": "timestamp"}
TABLES = {"many": 14, "few": 5, "none": 0}
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">="]
RANGE_OFFSETS = {"int": "1", "float8": "0.25", "decimal(6,2)": "1.5", "timestamp": "INTERVAL '1 hour'"}


class Column(NamedTuple):
    sql: str
    type: str


def draw_rows(rng, table):
    """A VALUES list for `table`, or None if it is to stay empty."""

    def value(kind):
        return "NULL" if rng.random() < 0.2 else rng.choice(CONSTANTS[kind])

    rows = [f"({', '.join(map(value, COLUMNS.values()))})" for _ in range(TABLES[table])]
    return ", ".join(rows + rows[:1]) or None


class Reads:
    """`scope` is always the columns of the query at hand, and `outer` those of the queries around it."""

    def __init__(self, rng):
        self.rng, self.numbers = rng, count()

    def chance(self, probability):
        return self.rng.random() < probability

    def types(self):
        return self.rng.choices(TYPES, [5, 2, 2, 1, 1], k=self.rng.randint(1, 3))

    def query(self, types, outer, depth):
        """A query whose columns, c0 and so on, have `types`."""
        if depth > 0 and self.chance(0.15):
            operator = self.rng.choice(["UNION", "INTERSECT", "EXCEPT"]) + self.rng.choice(["", " ALL"])
            sql = f"({self.query(types, outer, depth - 1)}) {operator} ({self.query(types, outer, depth - 1)})"
        else:
            sql = self.select(types, outer, depth)
        if self.chance(0.2) and not sql.startswith("SELECT DISTINCT ON"):
            sql += f" ORDER BY {self.order(range(1, len(types) + 1))} LIMIT {self.rng.randint(0, 6)}"
            sql += self.rng.choice(["", "", " OFFSET 1"])
        return sql

    def order(self, terms):
        ways = ["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
        return ", ".join(f"{term}{self.rng.choice(ways)}" for term in terms)

    def select(self, types, outer, depth):
        source, scope = self.source(outer, depth)
        if self.chance(0.25):
            other, more = self.source(outer, depth - 1, lateral=scope)
            source, scope = f"{source}, {other}", scope + more
        rest = f" FROM {source}"
        if self.chance(0.6):
            rest += f" WHERE {self.condition(scope, outer, depth)}"
        shape = self.rng.choices(["rows", "groups", "window"], [5, 3, 2])[0]
        if shape == "groups":
            keys = self.rng.sample(scope, min(len(scope), self.rng.randint(0, 2)))
            grouped = keys + [Column(self.aggregate(kind, scope), kind) for kind in types]
            items = [self.value(kind, grouped, [], 0) for kind in types]
            rest += f" GROUP BY {', '.join(key.sql for key in keys)}" if keys else ""
            if not keys or self.chance(0.3):
                rest += f" HAVING count(*) >= {self.rng.randint(0, 2)} OR {self.condition(keys, outer, depth - 1)}"
        else:
            items = [self.value(kind, scope, outer, depth) for kind in types]
            if shape == "window":
                items[0] = self.window(types[0], scope)
        listed = ", ".join(f"{item} AS c{position}" for position, item in enumerate(items))
        if self.chance(0.07):
            return f"SELECT DISTINCT ON (1) {listed}{rest} ORDER BY {self.order(range(1, len(types) + 1))}"
        return f"SELECT {'DISTINCT ' if self.chance(0.15) else ''}{listed}{rest}"

    def source(self, outer, depth, lateral=()):
        left, scope = self.relation(outer, depth, lateral)
        if self.chance(0.6):
            return left, scope
        kind = self.rng.choice(["", "", "LEFT", "LEFT", "RIGHT", "FULL"])
        right, more = self.relation(outer, depth, scope if kind in ("", "LEFT") else ())
        if self.chance(0.2):
            other, most = self.relation(outer, 0)
            right, more = f"({right} LEFT JOIN {other} ON {self.equality(more, most)})", more + most
        elif self.chance(0.3) and all(any(c.sql.endswith(".k") for c in side) for side in (scope, more)):
            alias, kept = f"j{next(self.numbers)}", f"{scope[-1].sql} AS x, {more[-1].sql} AS y"
            columns = [Column(f"{alias}.k", "int"), Column(f"{alias}.x", scope[-1].type), Column(f"{alias}.y", more[-1].type)]
            return f"LATERAL (SELECT k, {kept} FROM {left} {kind} JOIN {right} USING (k)) {alias}", columns
        tests = [self.equality(scope, more)] if kind == "FULL" or self.chance(0.8) else []
        if not tests or self.chance(0.4):
            tests.append(self.condition(scope + more, outer, depth - 1))
        return f"{left} {kind} JOIN {right} ON {' AND '.join(tests)}", scope + more

    def relation(self, outer, depth, lateral=()):
        alias, roll = f"r{next(self.numbers)}", self.rng.random()
        if depth <= 0 or roll < 0.6:
            [table] = self.rng.choices(list(TABLES), [6, 8, 1])
            return f"{table} {alias}", [Column(f"{alias}.{name}", kind) for name, kind in COLUMNS.items()]
        types = ["int", *self.types()]
        columns = [Column(f"{alias}.c{position}", kind) for position, kind in enumerate(types)]
        visible = [*outer, *lateral]
        if roll < 0.65:
            end = self.value("int", visible, [], 0)
            return f"generate_series(0, least({end}, 3)::int) {alias}(c0)", columns[:1]
        if roll < 0.7:
            rows = (", ".join(self.value(kind, visible, [], 0) for kind in types) for _ in range(3))
            names = ", ".join(f"c{position}" for position in range(len(types)))
            return f"LATERAL (VALUES {', '.join(f'({row})' for row in rows)}) {alias}({names})", columns
        query = self.query(types, visible, depth - 1)
        if roll < 0.8:
            query = f"WITH w AS ({query}) SELECT * FROM w WHERE c0 IS NULL OR c0 IN (SELECT c0 + 1 FROM w)"
        return f"LATERAL ({query}) {alias}", columns

    def equality(self, left, right):
        pairs = [(a, b) for a in left for b in right if a.type == b.type]
        a, b = self.rng.choice(pairs)
        return f"{a.sql} = {b.sql}"

    def value(self, kind, scope, outer, depth):
        if depth > 0 and self.chance(0.12):
            return f"(SELECT * FROM ({self.query([kind], [*outer, *scope], depth - 1)}) one ORDER BY 1 LIMIT 1)"
        pool = outer if self.chance(0.3) and outer else scope
        columns = [column.sql for column in pool if column.type == kind]
        if not columns or self.chance(0.08):
            return self.rng.choice(CONSTANTS[kind])
        column = self.rng.choice(columns)
        if self.chance(0.1):
            return f"coalesce({column}, {self.rng.choice(CONSTANTS[kind])})"
        return f"(-{column})" if kind in ("int", "float8") and self.chance(0.15) else column

    def condition(self, scope, outer, depth):
        roll, kind = self.rng.random(), self.types()[0]
        if roll < 0.25:
            connective = self.rng.choice(["AND", "OR"])
            return f"({self.condition(scope, outer, depth)} {connective} {self.condition(scope, outer, depth - 1)})"
        value, operator = self.value(kind, scope, [], 0), self.rng.choice(COMPARISONS)
        if roll < 0.35:
            return f"{value} IS {self.rng.choice(['', 'NOT '])}NULL"
        if roll < 0.7 or depth <= 0:
            return f"{value} {operator} {self.value(kind, outer or scope, scope, 0)}"
        visible = [*outer, *scope] if self.chance(0.6) else []
        if roll < 0.76:
            pair = f"({value}, {self.value('int', scope, [], 0)})"
            test = f"{pair} IN ({self.query([kind, 'int'], visible, depth - 1)})"
        else:
            forms = ["EXISTS", f"{value} IN", f"{value} NOT IN", f"{value} {operator} ANY", f"{value} {operator} ALL"]
            form, query = self.rng.choice(forms), self.query([kind], visible, depth - 1)
            if form.endswith(("ANY", "ALL")) and query.startswith("("):
                query = f"SELECT * FROM ({query}) bracketed"  # The parser takes only a bare SELECT here.
            test = f"{form} ({query})"
        return self.rng.choice(["{}", "{}", "NOT {}", "({}) IS NULL"]).format(test)

    def aggregate(self, kind, scope, over=None):
        """A call that gives `kind`, or bigint for int. It always reads a column of `scope`."""
        columns = [column.sql for column in scope if column.type == kind]
        anything = self.rng.choice(scope).sql
        distinct = "DISTINCT " if over is None and self.chance(0.3) else ""
        value = self.rng.choice(columns) if columns else f"CASE WHEN {anything} IS NULL THEN {CONSTANTS[kind][0]} END"
        calls = [f"min({value})", f"max({value})"]
        if kind == "int":
            calls += ["count(*)", f"count({distinct}{anything})", f"sum({distinct}({value})::int)"]
        elif kind in ("float8", "decimal(6,2)"):
            calls.append(f"sum({distinct}{value})")
        elif kind == "text" and over is None:
            calls.append(f"string_agg({distinct}{value}, ',' ORDER BY {self.order([value])})")
        call = self.rng.choice(calls)
        if self.chance(0.2):
            call += f" FILTER (WHERE {self.condition(scope, [], 0)})"
        return call if over is None else f"{call} OVER ({over})"

    def window(self, kind, scope):
        partition = f"PARTITION BY {self.rng.choice(scope).sql} " if self.chance(0.6) else ""
        key = self.rng.choice(scope)
        with_ties = f"{partition}ORDER BY {self.order([key.sql])}"
        total = f"{with_ties}, {', '.join(column.sql for column in scope)}"
        value, roll = self.value(kind, scope, [], 0), self.rng.random()
        if roll < 0.25 and kind == "int":
            return self.rng.choice([f"rank() OVER ({with_ties})", f"dense_rank() OVER ({with_ties})",
                                    f"row_number() OVER ({total})", f"ntile(3) OVER ({total})"])
        if roll < 0.35:
            shift = f"{self.rng.choice(['lag', 'lead'])}({value}, {self.rng.randint(-1, 2)}, {CONSTANTS[kind][1]})"
            return f"{shift} OVER ({total})"
        if roll < 0.5:
            call = self.rng.choice([f"first_value({value})", f"last_value({value})", f"nth_value({value}, 2)"])
            return f"{call} OVER ({total} {self.frame('ROWS', 2)})"
        overs = [partition, with_ties, f"{total} {self.frame('ROWS', 2)}", f"{with_ties} {self.frame('GROUPS', 1)}"]
        if key.type in RANGE_OFFSETS:
            overs += [f"{with_ties} {self.frame('RANGE', RANGE_OFFSETS[key.type])}"] * 2
        return self.aggregate(kind, scope, self.rng.choice(overs))

    def frame(self, units, offset):
        bounds = ["UNBOUNDED PRECEDING", f"{offset} PRECEDING", "CURRENT ROW", f"{offset} FOLLOWING", "UNBOUNDED FOLLOWING"]
        start = self.rng.randrange(4)
        return f"{units} BETWEEN {bounds[start]} AND {bounds[self.rng.randrange(max(start, 1), 5)]}"
