"""Draws queries in which outer joins, subqueries, set operations and rankings nest in each other.

The relations are tiny and their values few, so that NULLs, duplicates and missing partners are
common. No query can fail, and each has exactly one right answer, so PostgreSQL can be asked for it.

To draw a new construct, add a method, and list it in `Draw.query`, `Draw.item` or `Draw.test`.
"""

from collections import namedtuple

INT, TEXT, DECIMAL, BOOL = "int", "text", "decimal", "bool"
Column = namedtuple("Column", "sql kind")

# `c` is a stream on the cluster. The others are tables, whose rows change.
DEFINITIONS = {
    "a": "(id INT, k INT, x INT, t TEXT, d DECIMAL(4,1), PRIMARY KEY (id))",
    "b": "(id INT, k BIGINT, y INT, t TEXT, f BOOLEAN, PRIMARY KEY (id))",
    "c": "(k INT, z INT, t TEXT, d DECIMAL(5,2))",
}
COLUMNS = {
    "a": {"id": INT, "k": INT, "x": INT, "t": TEXT, "d": DECIMAL},
    "b": {"id": INT, "k": INT, "y": INT, "t": TEXT, "f": BOOL},
    "c": {"k": INT, "z": INT, "t": TEXT, "d": DECIMAL},
}
IDS = 8
CONSTANTS = {
    INT: ["0", "1", "2", "3", "4"],
    TEXT: ["'p'", "'q'", "'r'"],
    DECIMAL: ["0.5", "1.0", "2.0", "2.5"],
    BOOL: ["true", "false"],
}
COMPARISONS = ["=", "<>", "<", "<=", ">", ">="]


def draw_row(rng, relation, key=None):
    def value(name, kind):
        return str(key) if name == "id" else "NULL" if rng.random() < 0.15 else rng.choice(CONSTANTS[kind])

    return f"({', '.join(value(name, kind) for name, kind in COLUMNS[relation].items())})"


def draw_query(rng, constructs):
    """A query with about this many constructs, each of which needs a few inner views."""
    draw = Draw(rng, constructs)
    return draw.query([], [draw.kind() for _ in range(rng.randint(1, 3))])


class Draw:
    """`own` is the columns of the innermost FROM, and `outer` those of the queries around it."""

    def __init__(self, rng, constructs):
        self.rng, self.left, self.aliases = rng, constructs, 0

    def chance(self, probability):
        return self.rng.random() < probability

    def nests(self, probability):
        """Whether to spend one of the constructs here."""
        does = self.left > 0 and self.chance(probability)
        self.left -= does
        return does

    def kind(self):
        return self.rng.choice([INT, INT, INT, INT, TEXT, DECIMAL, BOOL])

    def alias(self):
        self.aliases += 1
        return f"r{self.aliases}"

    def query(self, outer, kinds):
        """Its columns are called c0, c1 and so on, and have these kinds."""
        if self.nests(0.2):
            return self.rng.choice([self.set_operation, self.limited, self.ranked, self.distinct_on])(outer, kinds)
        return self.rng.choice([self.plain, self.plain, self.plain, self.grouped, self.grouped, self.total])(outer, kinds)

    def set_operation(self, outer, kinds):
        operator = self.rng.choice(["UNION", "UNION", "INTERSECT", "EXCEPT"]) + self.rng.choice(["", " ALL"])
        sides = [self.query(outer, kinds) for _ in range(2)]
        return f"SELECT * FROM (({sides[0]}) {operator} ({sides[1]})) {self.alias()}"

    def order(self, kinds):
        """One by all the columns, so that rows which tie are equal."""
        ways = ["", "", " DESC", " NULLS FIRST"]
        return ", ".join(f"c{at}{self.rng.choice(ways)}" for at in range(len(kinds)))

    def limited(self, outer, kinds, most=3):
        limit = f"LIMIT {self.rng.randint(1, most)}{self.rng.choice(['', '', ' OFFSET 1'])}"
        rows = self.rng.choice([self.plain, self.plain, self.grouped])(outer, kinds)
        if rows.startswith("SELECT DISTINCT"):
            rows = f"SELECT * FROM ({rows}) {self.alias()}"
        return f"{rows} ORDER BY {self.order(kinds)} {limit}"

    def ranked(self, outer, kinds):
        columns, rank = ", ".join(f"c{at}" for at in range(len(kinds))), self.rng.choice(["row_number", "rank", "dense_rank"])
        window = f"{rank}() OVER (PARTITION BY c{len(kinds)} ORDER BY {self.order(kinds)})"
        rows = f"SELECT *, {window} AS n FROM ({self.query(outer, [*kinds, INT])}) {self.alias()}"
        return f"SELECT {columns} FROM ({rows}) {self.alias()} WHERE n <= {self.rng.randint(1, 2)}"

    def distinct_on(self, outer, kinds):
        return f"SELECT DISTINCT ON (c0) * FROM ({self.query(outer, kinds)}) {self.alias()} ORDER BY {self.order(kinds)}"

    def select(self, outputs, kinds, rest, distinct=False):
        # Equal decimals can print differently, and either may be the one that a group shows.
        outputs = [f"({sql})::decimal(12,2)" if kind == DECIMAL else sql for sql, kind in zip(outputs, kinds)]
        named = ", ".join(f"{sql} AS c{at}" for at, sql in enumerate(outputs))
        return f"SELECT {'DISTINCT ' if distinct else ''}{named} {rest}"

    def plain(self, outer, kinds):
        rows, own = self.rows(outer)
        return self.select([self.value(own, outer, kind) for kind in kinds], kinds, rows, self.chance(0.15))

    def total(self, outer, kinds):
        rows, own = self.rows(outer)
        having = f" HAVING count(*) {self.rng.choice(COMPARISONS)} {self.rng.randrange(3)}" if self.chance(0.15) else ""
        return self.select([self.aggregate(own, outer, kind) for kind in kinds], kinds, rows + having)

    def grouped(self, outer, kinds):
        rows, own = self.rows(outer)
        keys = self.rng.sample(own, min(len(own), self.rng.randint(1, 2)))

        def output(kind):
            is_key = any(key.kind == kind for key in keys) and self.chance(0.6)
            return self.value(keys, outer, kind) if is_key else self.aggregate(own, outer, kind)

        rows += f" GROUP BY {', '.join(key.sql for key in keys)}"
        if self.chance(0.3):
            rows += f" HAVING {self.aggregate(own, outer, INT)} {self.rng.choice(COMPARISONS)} {self.value(keys, outer, INT)}"
        return self.select([output(kind) for kind in kinds], kinds, rows)

    def aggregate(self, own, outer, kind):
        # An argument that read only outer columns would make it the outer query's aggregate.
        anchor = self.rng.choice(own).sql
        has_kind = any(column.kind == kind for column in own)
        argument = self.column(own, kind) if has_kind else f"CASE WHEN {anchor} IS NOT NULL THEN {self.constant(kind)} END"
        if self.nests(0.1):
            argument = f"coalesce({argument}, {self.scalar(own + outer, kind)})"
        functions = {INT: ["min", "max", "sum"], TEXT: ["min", "max"], DECIMAL: ["max", "sum", "avg"], BOOL: ["bool_or", "bool_and"]}
        calls = [f"{function}({argument})" for function in functions[kind]]
        if kind == INT:
            calls += ["count(*)", f"count({anchor})", f"count(DISTINCT {anchor})", "count(*) + 1", f"2 * max({argument})"]
        return f"({self.rng.choice(calls)})::int" if kind == INT else self.rng.choice(calls)

    def rows(self, outer):
        """FROM and WHERE, and the columns that they provide."""
        joined, own = self.joined(outer)
        if self.nests(0.1):
            item, columns = self.derived(own + outer)
            link = self.rng.choice([f", LATERAL {item}", f" LEFT JOIN LATERAL {item} ON {self.rng.choice(['true', self.test(columns, [])])}"])
            joined, own = joined + link, own + columns
        tests = [self.link(own, outer)] if outer and self.chance(0.8) else []
        tests += [self.test(own, outer) for _ in range(self.rng.choice([0, 1, 1, 1, 2]))]
        return f"FROM {joined}" + (f" WHERE {' AND '.join(tests)}" if tests else ""), own

    def joined(self, outer):
        sql, own = self.item(outer)
        while True:
            is_outer = self.nests(0.4)
            if not is_outer and not self.chance(0.12):
                return sql, own
            kind = self.rng.choice(["LEFT", "LEFT", "LEFT", "RIGHT", "FULL"]) if is_outer else "INNER"
            right, columns = self.item(outer)
            # PostgreSQL needs an equality in a full join.
            tests = [self.equality(columns, own) if kind == "FULL" else self.link(columns, own)]
            if self.chance(0.35):
                tests.append(self.test(*self.rng.choice([(own, []), (columns, []), (own + columns, outer)])))
            sql, own = f"{sql} {kind} JOIN {right} ON {' AND '.join(tests)}", own + columns

    def item(self, outer):
        if self.nests(0.1):
            return self.derived(outer if self.chance(0.3) else [])
        if self.nests(0.08):
            return self.using()
        if self.nests(0.08):
            (left, ours), (right, theirs) = self.item(outer), self.item(outer)
            return f"({left} {self.rng.choice(['LEFT', 'INNER'])} JOIN {right} ON {self.link(theirs, ours)})", ours + theirs
        name, alias = self.rng.choice(list(COLUMNS)), self.alias()
        return f"{name} {alias}", [Column(f"{alias}.{column}", kind) for column, kind in COLUMNS[name].items()]

    def derived(self, outer):
        kinds, alias = [INT, self.kind()], self.alias()
        return f"({self.query(outer, kinds)}) {alias}", [Column(f"{alias}.c{at}", kind) for at, kind in enumerate(kinds)]

    def using(self):
        """A join with bare names, some of them merged."""
        kind, alias = self.rng.choice(["LEFT", "RIGHT", "FULL"]), self.alias()
        join = self.rng.choice([f"a {kind} JOIN b USING (k, t)", f"a NATURAL {kind} JOIN c", f"b {kind} JOIN c USING (t, k)"])
        other = "x" if join.startswith("a") else "y"
        columns = [Column(f"{alias}.k", INT), Column(f"{alias}.t", TEXT), Column(f"{alias}.{other}", INT)]
        return f"(SELECT k, t, {other} FROM {join}) {alias}", columns

    def equality(self, own, outer):
        ours = self.rng.choice([column for column in own if column.kind == INT])
        return f"{ours.sql} = {self.column(outer, INT)}"

    def link(self, own, outer):
        """A condition between two sets of columns, most often an equality."""
        kind = self.rng.choice([INT, INT, INT, INT, TEXT, DECIMAL])
        ours, theirs = self.column(own, kind), self.column(outer, INT if kind == DECIMAL and self.chance(0.3) else kind)
        forms = [f"{ours} = {theirs}"] * 5 + [f"{theirs} = {ours}"] * 3
        forms += [f"{ours} {self.rng.choice(COMPARISONS)} {theirs}", f"{ours} IS NOT DISTINCT FROM {theirs}"]
        forms += [f"({ours} = {theirs} OR {ours} IS NULL)", f"{ours} = coalesce({theirs}, {self.constant(kind)})"]
        return self.rng.choice(forms + ([f"{ours} + 1 = {theirs}"] if kind == INT else []))

    def test(self, own, outer):
        if self.nests(0.6):
            found = self.rng.choice([self.exists, self.exists, self.membership, self.quantified, self.compared])(own, outer)
            return self.rng.choice([found] * 4 + [f"NOT ({found})", f"({self.simple(own, outer)} OR {found})", f"({found}) IS NOT FALSE"])
        return self.simple(own, outer)

    def simple(self, own, outer):
        column = self.rng.choice(own)
        other = self.column(own + outer, column.kind) if self.chance(0.3) else self.constant(column.kind)
        compared = f"{column.sql} {self.rng.choice(['<>', '<>', '<=', '>=', '<', '='])} {other}"
        return self.rng.choice([compared, compared, compared, f"{column.sql} IS NULL", f"{column.sql} IS NOT NULL"])

    def visible(self, own, outer):
        """What a subquery may read: often nothing, or it would nearly always be correlated."""
        return self.rng.choice([[], own, own, own + outer])

    def exists(self, own, outer):
        return f"{self.rng.choice(['', 'NOT '])}EXISTS ({self.query(self.visible(own, outer) or own, [INT])})"

    def membership(self, own, outer):
        kinds = [self.kind() for _ in range(self.rng.choice([1, 1, 1, 2]))]
        sought = ", ".join(self.column(own, kind) for kind in kinds)
        return f"({sought}) {self.rng.choice(['IN', 'NOT IN'])} ({self.query(self.visible(own, outer), kinds)})"

    def quantified(self, own, outer):
        kind, operator = self.kind(), f"{self.rng.choice(COMPARISONS)} {self.rng.choice(['ANY', 'ALL'])}"
        return f"{self.column(own, kind)} {operator} ({self.query(self.visible(own, outer), [kind])})"

    def compared(self, own, outer):
        kind = self.kind()
        return f"{self.column(own, kind)} {self.rng.choice(COMPARISONS)} {self.scalar(self.visible(own, outer), kind)}"

    def scalar(self, outer, kind):
        """A subquery that has at most one row."""
        if self.chance(0.2):
            return f"({self.limited(outer, [kind], most=1)})"
        return f"({self.rng.choice([self.total, self.total, self.by_key])(outer, [kind])})"

    def by_key(self, outer, kinds):
        name, alias = self.rng.choice("ab"), self.alias()
        own = [Column(f"{alias}.{column}", kind) for column, kind in COLUMNS[name].items()]
        rows = f"FROM {name} {alias} WHERE {alias}.id = {self.column(outer, INT)}"
        return self.select([self.value(own, outer, kind) for kind in kinds], kinds, rows)

    def value(self, own, outer, kind):
        if self.nests(0.25):
            if kind == BOOL:
                self.left += 1
                return f"({self.test(own, outer)})"
            scalar = self.scalar(self.visible(own, outer), kind)
            guarded = f"CASE WHEN {self.simple(own, outer)} THEN {scalar} ELSE {self.column(own, kind)} END"
            return self.rng.choice([scalar, scalar, guarded, f"coalesce({self.column(own, kind)}, {scalar})"])
        column = self.column(own + outer if self.chance(0.15) else own, kind)
        return f"coalesce({column}, {self.constant(kind)})" if self.chance(0.1) else column

    def column(self, columns, kind):
        """A column of this kind, or else a constant."""
        fitting = [column.sql for column in columns if column.kind == kind]
        return self.rng.choice(fitting) if fitting else self.constant(kind)

    def constant(self, kind):
        return self.rng.choice(CONSTANTS[kind]) + ("::text" if kind == TEXT else "")
