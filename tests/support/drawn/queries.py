"""Random views, and random reads of them."""

from dataclasses import dataclass

from .expressions import COMPARISONS, aggregate, condition, scalar
from .streams import COLUMNS

# The columns to join on. Bigger joins need keys with more values, or they would explode.
KEYS = ["id", "id", "a", "b", "name", "tag", "price", "load", "day", "seen", "flag"]
WIDE_KEYS = ["id", "id", "id", "name", "b", "price"]


@dataclass
class Query:
    sql: str
    kinds: list
    """Of its columns, which are named c0, c1 and so on."""
    join: str
    """Its FROM and WHERE."""


def columns_of(alias):
    return [(f't{alias}."{name}"', kind) for name, kind, _ in COLUMNS]


def draw_edges(rng, size):
    """Pairs of aliases to join, with the later one second."""
    shape = rng.choice(["chain", "star", "tree", "cycle", "cycle", "dense"])
    parent = {"star": lambda _: 0, "tree": rng.randrange}.get(shape, lambda alias: alias - 1)
    edges = [(parent(alias), alias) for alias in range(1, size)]
    if size > 2 and shape in ("cycle", "dense"):
        edges.append((0, size - 1))
    if size > 3 and shape == "dense":
        edges += [tuple(sorted(rng.sample(range(size), 2))) for _ in range(2)]
    return edges


def draw_equalities(rng, left, right, keys):
    for key in rng.sample(keys, rng.choice([1, 1, 1, 2])):
        kind = next(kind for name, kind, _ in COLUMNS if name == key)
        other = key
        if rng.random() < 0.4:
            other = rng.choice([name for name, found, _ in COLUMNS if found == kind])
        shift = " + 1" if kind == "int" and rng.random() < 0.15 else ""
        yield f't{left}."{key}"{shift} = t{right}."{other}"'


def draw_join(rng, streams, size):
    edges = draw_edges(rng, size)
    # Cycles close only on keys with few values.
    keys = WIDE_KEYS if size > 4 and len(edges) < size else KEYS
    joins = [[] for _ in range(size)]
    for left, right in edges:
        joins[right] += draw_equalities(rng, left, right, keys)
    where = [condition(rng, columns_of(rng.randrange(size))) for _ in range(rng.choice([0, 0, 1, 2]))]
    if size > 1 and rng.random() < 0.35:
        left, right = (columns_of(alias) for alias in rng.sample(range(size), 2))
        kind = rng.choice(left)[1]
        across = f"{scalar(rng, left, kind)} {rng.choice(COMPARISONS)} {scalar(rng, right, kind)}"
        where.append(rng.choice([across, across, condition(rng, left + right)]))
    tables = [f"{rng.choice(streams).name} t{alias}" for alias in range(size)]
    if rng.random() < 0.3:
        where += [equality for join in joins for equality in join]
        source = ", ".join(rng.sample(tables, size))
    else:
        later = zip(tables[1:], joins[1:])
        source = tables[0] + "".join(f" JOIN {table} ON {' AND '.join(on)}" for table, on in later)
    return f"FROM {source}" + (f" WHERE {' AND '.join(where)}" if where else "")


def draw_view(rng, streams, size):
    """A join of `size` aliases. Few streams serve many aliases, so self-joins are common."""
    join = draw_join(rng, streams, size)

    def scope():
        aliases = rng.sample(range(size), min(size, rng.choice([1, 1, 1, 2])))
        return [column for alias in aliases for column in columns_of(alias)]

    def value():
        columns = scope()
        kind = rng.choice(columns)[1]
        return scalar(rng, columns, kind), kind

    shape = rng.choice(["grouped"] * 6 + ["total", "bag", "bag", "distinct"])
    keys = [] if shape == "total" else [value() for _ in range(rng.choice([1, 1, 2, 2, 3]))]
    totals, tail = [], ""
    if shape in ("grouped", "total"):
        totals = [aggregate(rng, scope()) for _ in range(rng.randint(1, 4))]
        if keys:
            tail = " GROUP BY " + ", ".join(sql for sql, _ in keys)
        if rng.random() < 0.3:
            tail += " HAVING " + condition(rng, [*totals, aggregate(rng, scope())])
        if keys and rng.random() < 0.15:
            keys = keys[1:]
    outputs = keys + totals
    rng.shuffle(outputs)
    items = ", ".join(f"{sql} AS c{n}" for n, (sql, _) in enumerate(outputs))
    distinct = "DISTINCT " if shape == "distinct" else ""
    return Query(f"SELECT {distinct}{items} {join}{tail}", [kind for _, kind in outputs], join)


def columns_in(query):
    return [(f"c{n}", kind) for n, kind in enumerate(query.kinds)]


def draw_read(rng, view, query):
    """A filtered or top-N read, and whether its order is fixed."""
    columns = columns_in(query)
    names = [name for name, _ in columns]
    shown = rng.choice(["*", ", ".join(rng.sample(names, rng.randint(1, len(names))))])
    sql = f"SELECT {shown} FROM {view}"
    if rng.random() < 0.5:
        sql += f" WHERE {condition(rng, columns)}"
    if rng.random() < 0.25:
        return sql, False
    directions = ["", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
    rng.shuffle(names)
    sql += " ORDER BY " + ", ".join(name + rng.choice(directions) for name in names)
    if rng.random() < 0.85:
        sql += f" LIMIT {rng.choice([1, 2, 3, 5, 20])}" + rng.choice(["", "", "", " OFFSET 2"])
    return sql, True


def draw_ad_hoc(rng, view, query):
    """An aggregate over a view, which the gateway computes."""
    columns = columns_in(query)
    exact = [column for column in columns if column[1] != "mean"]
    where = f" WHERE {condition(rng, columns)}" if rng.random() < 0.6 else ""
    items = ["count(*)"]
    for name, kind in exact:
        functions = ["count({})", "count(DISTINCT {})"]
        functions += ["min({})", "max({})"] if kind != "boolean" else []
        if kind in ("int", "decimal", "double"):
            functions += ["sum({})", "avg({})", "sum({} * 2 + 1)", "sum(DISTINCT {})"]
        items.append(rng.choice(functions).format(name))
    if exact and rng.random() < 0.5:
        key = rng.choice(exact)[0]
        return f"SELECT {key}, {', '.join(items)} FROM {view}{where} GROUP BY {key}"
    return f"SELECT {', '.join(items)} FROM {view}{where}"
