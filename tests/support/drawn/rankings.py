"""Draws views that rank rows, or that use windows or statistical aggregates, nested in each other.

Each comes with a twin for PostgreSQL, which says outright how ties are broken, and spells out the
aggregates that PostgreSQL lacks.
"""

from collections import namedtuple

COLUMNS = "k INT, g TEXT, n BIGINT, d DOUBLE PRECISION, price DECIMAL(24,2), at TIMESTAMP"
KINDS = {"k": "int", "g": "text", "n": "int", "d": "double", "price": "decimal", "at": "time"}
NUMBERS = ("int", "double", "decimal")

# The value that `approx_percentile` rounds to: the nearest with seven bits.
COARSE = """
CREATE FUNCTION coarse(x FLOAT8) RETURNS FLOAT8 LANGUAGE sql AS $$
    SELECT CASE WHEN x = 0 THEN 0 ELSE sign(x) * floor(abs(x) / unit + 0.5) * unit END
    FROM (SELECT 2 ^ (floor(ln(nullif(abs(x), 0)) / ln(2::FLOAT8) + 1e-12) - 6) AS unit) AS step
$$"""

# `kinds` has the kind of each column, by name. The two texts are queries.
Query = namedtuple("Query", "ours theirs kinds")


def row(rng):
    """The values of `COLUMNS`, with many ties and one hot key."""
    values = [
        rng.choice([0, 0, rng.randrange(6)]),
        rng.choice(["''", "'a'", "'ab'", "'b'", "'é'"]),
        rng.choice([rng.randrange(-3, 4), rng.randrange(-10**6, 10**6)]),
        rng.randrange(-800, 800) / 4,
        rng.choice([rng.randrange(5), rng.randrange(-9999, 9999) / 100, rng.randrange(10**21)]),
        f"'2026-01-01 00:{rng.randrange(3)}:{rng.randrange(0, 60, 3)}'",
    ]
    return ", ".join("NULL" if rng.random() < 0.08 else str(value) for value in values)


def view(rng, spells_out_ties=False):
    """A query over the stream `arrivals` and the table `stock`, which both have `COLUMNS`.

    PostgreSQL's always spells out how ties are broken. Ours may too, which changes no draw.
    """
    query = source(rng)
    for _ in range(rng.choice([1, 1, 2, 2, 3])):
        query = rng.choice([limited, distinct_on, ranked, ranked, grouped, windowed])(rng, Select(rng, query, spells_out_ties))
    return query


def source(rng):
    name = rng.choice(["arrivals", "stock"])
    every = ", ".join(KINDS)
    if rng.random() < 0.6:
        return Query(*[f"SELECT {every} FROM {name}"] * 2, KINDS)
    if rng.random() < 0.5:
        joined = f"SELECT a.k, b.g, a.n + b.k AS n, b.d, a.price, b.at FROM {name} a JOIN stock b ON a.n = b.n"
        return Query(joined, joined, KINDS)
    slide, size = rng.choice([(10, 10), (60, 60), (10, 30), (20, 50), (30, 10)])
    lengths = f"INTERVAL '{size}' SECOND" if slide == size else f"INTERVAL '{slide} s', INTERVAL '{size} s'"
    function = "TUMBLE" if slide == size else "HOP"
    call = rng.choice([f"{function}({name}, at, {lengths})", f"TABLE({function}(TABLE {name}, DESCRIPTOR(at), {lengths}))"])
    starts = f"generate_series(TIMESTAMP '2025-12-31 23:58', '2026-01-01 00:04', '{slide} s') AS window_start"
    end = f"window_start + INTERVAL '{size} s'"
    theirs = f"SELECT {every}, window_start, {end} AS window_end FROM {name}, {starts} WHERE at >= window_start AND at < {end}"
    return Query(f"SELECT * FROM {call}", theirs, KINDS | {"window_start": "time", "window_end": "time"})


class Select:
    """The makings of a SELECT from one query."""

    def __init__(self, rng, query, spells_out_ties):
        self.spells_out_ties = spells_out_ties
        self.rng, self.query, self.kinds = rng, query, query.kinds
        self.condition = f" WHERE {rng.choice(list(self.kinds))} IS NOT NULL" if rng.random() < 0.2 else ""

    def value(self, *kinds):
        """An expression and its kind, which is one of `kinds` if any are given."""
        names = [name for name, kind in self.kinds.items() if not kinds or kind in kinds]
        if not names:
            return "2::INT", "int"
        name = self.rng.choice(names)
        computed = {
            "int": [(f"s.{name} % 3", "int"), (f"s.{name} / 7.0", "numeric")],
            "text": [(f"length(s.{name})", "int")],
            "time": [(f"s.{name} - TIMESTAMP '2026-01-01'", "interval")],
        }.get(self.kinds[name])
        return self.rng.choice(computed) if computed and not kinds and self.rng.random() < 0.2 else (f"s.{name}", self.kinds[name])

    def values(self, least, most):
        return [self.value() for _ in range(self.rng.randint(least, most))]

    def order(self, terms):
        return [term + self.rng.choice(["", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"]) for term in terms]

    def orders(self, order, outputs):
        """The terms of ORDER BY for each system."""
        whole = order + tie_breakers(outputs)
        return whole if self.spells_out_ties else order, whole

    def finish(self, ours, theirs, kinds):
        """Puts the FROM and WHERE clauses in place of `{}`."""
        texts = [text.format(f"FROM ({inner}) s{self.condition}") for text, inner in [(ours, self.query.ours), (theirs, self.query.theirs)]]
        return Query(*texts, {f"c{at}": kind for at, kind in enumerate(kinds)})


def listed(values):
    return ", ".join(f"{value} AS c{at}" for at, value in enumerate(values))


def clause(words, terms):
    return f"{words} {', '.join(terms)}" if terms else ""


def tie_breakers(outputs):
    """The columns in order, and then the texts of those that can be equal and yet print differently."""
    return [text for text, _ in outputs] + [f"({text})::TEXT" for text, kind in outputs if kind in ("numeric", "interval")]


def limited(rng, select):
    outputs = select.values(1, 3)
    texts, kinds = zip(*outputs)
    own = [rng.choice([f"c{at}", str(at + 1)]) for at in range(len(texts)) if rng.random() < 0.3]
    order = select.order(own + [text for text, _ in select.values(0, 2)])
    count, offset = rng.choice([0, 1, 1, 3, 10, 1000]), rng.choice(["", "", " OFFSET 2"])
    if order and not offset and rng.random() < 0.2:
        text = f"SELECT {listed(texts)} {{}} {clause('ORDER BY', order)} FETCH FIRST {count} ROWS WITH TIES"
        return select.finish(text, text, kinds)
    forms = (f"SELECT {listed(texts)} {{}} {clause('ORDER BY', terms)} LIMIT {count}{offset}" for terms in select.orders(order, outputs))
    return select.finish(*forms, kinds)


def distinct_on(rng, select):
    keys, outputs = [text for text, _ in select.values(1, 2)], select.values(1, 3)
    texts, kinds = zip(*outputs)
    order = keys + select.order([text for text, _ in select.values(0, 2)])
    start = f"SELECT DISTINCT ON ({', '.join(keys)}) {listed(texts)} {{}} "
    return select.finish(*(start + clause("ORDER BY", terms) for terms in select.orders(order, outputs)), kinds)


def ranked(rng, select):
    function, outputs = rng.choice(["row_number", "row_number", "rank", "dense_rank"]), select.values(1, 3)
    if rng.random() < 0.2:
        outputs.append((f"count(*) OVER (PARTITION BY {select.value()[0]})", "int"))
        function = "rank"
    texts, kinds = zip(*outputs)
    partition = clause("PARTITION BY", [text for text, _ in select.values(0, 2)])
    order = select.order([text for text, _ in select.values(0, 2)])
    bound = rng.choice(["{} = 1", "{} <= 1", "{} <= 3", "5 > {}", "{} BETWEEN 2 AND 4", "{} IN (1, 3)", "{} < 2.5 AND c0 IS NOT NULL"])
    shown = len(texts) + rng.randrange(2)

    def form(terms):
        inner = listed([*texts, f"{function}() OVER ({partition} {clause('ORDER BY', terms)})"])
        return f"SELECT {', '.join(f'c{at}' for at in range(shown))} FROM (SELECT {inner} {{}}) r WHERE {bound.format(f'c{len(texts)}')}"

    ours, theirs = select.orders(order, outputs) if function == "row_number" else (order, order)
    return select.finish(form(ours), form(theirs), [*kinds, "int"][:shown])


def aggregate(rng, select):
    """A call for each system, and its kind."""
    condition = rng.choice(["TRUE", "TRUE", f"{select.value('int')[0]} <> 0"])
    only = "" if condition == "TRUE" else f" FILTER (WHERE {condition})"
    number, kind = select.value(*NUMBERS)
    match rng.randrange(4):
        case 0:
            (value, kind), (key, _) = select.value(), select.value()
            name, way = rng.choice([("arg_min", ""), ("arg_max", " DESC")])
            order = f"{key}{way}, {value}{way} NULLS LAST, ({value})::TEXT"
            theirs = f"(array_agg({value} ORDER BY {order}) FILTER (WHERE {condition} AND ({key}) IS NOT NULL))[1]"
            return f"{name}({value}, {key}){only}", theirs, kind
        case 1:
            fraction = rng.choice([0, 0.1, 0.5, 0.99, 1])
            ours = rng.choice([f"({number}, {fraction})", f"({fraction}) WITHIN GROUP (ORDER BY {number})"])
            return f"approx_percentile{ours}{only}", f"coarse(percentile_disc({fraction}) WITHIN GROUP (ORDER BY {number}){only}::FLOAT8)", "rounded"
        case 2:
            call = f"{rng.choice(['variance', 'var_pop', 'var_samp', 'stddev', 'stddev_pop'])}({number}){only}"
            # PostgreSQL rounds at every step, so only the first digits of doubles agree.
            return (*[f"round({call} + 0.1234567)::BIGINT"] * 2, "int") if kind == "double" else (call, call, "numeric")
    return *[rng.choice(["count(*)", f"count({number})"]) + only] * 2, "int"


def grouped(rng, select):
    keys = [value for value in select.values(0, 2) if value[1] not in ("numeric", "interval")]
    ours, theirs, kinds = zip(*[(text, text, kind) for text, kind in keys], *(aggregate(rng, select) for _ in range(rng.randint(1, 3))))
    by = clause("GROUP BY", [str(at + 1) for at in range(len(keys))])
    if rng.random() < 0.7 or {"numeric", "interval"} & set(kinds):
        return select.finish(*(f"SELECT {listed(texts)} {{}} {by}" for texts in (ours, theirs)), kinds)
    order = select.order([rng.choice(["count(*)", f"c{len(kinds) - 1}"])])
    ties = [str(at + 1) for at in range(len(kinds))]
    forms = (f"SELECT {listed(texts)} {{}} {by} {clause('ORDER BY', terms)} LIMIT 3" for texts, terms in [(ours, order), (theirs, order + ties)])
    return select.finish(*forms, kinds)


def windowed(rng, select):
    def over():
        return f"OVER ({clause('PARTITION BY', [text for text, _ in select.values(0, 2)])})"

    (number, kind), (key, key_kind) = select.value("int", "decimal"), select.value("int", "text", "time")
    if rng.random() < 0.3:
        outputs = [(key, key_kind), (f"100 * count(*) / sum(count(*)) OVER (PARTITION BY {key} IS NULL)", "numeric")]
        rest = f" GROUP BY {key}"
    else:
        calls = [(f"count(*) {over()}", "int"), (f"{number} - min({number}) {over()}", "numeric"), (f"avg({number}) {over()}", "numeric")]
        outputs, rest = select.values(1, 2) + rng.sample(calls + [(f"max({number}) {over()}", kind)], rng.randint(1, 2)), ""
    texts, kinds = zip(*outputs)
    return select.finish(*[f"SELECT {listed(texts)} {{}}{rest}"] * 2, kinds)
