"""Random typed expressions over a list of (SQL, kind) columns."""

from .streams import draw_value, literal

NUMBERS = ["int", "decimal", "double"]
COMPARISONS = ["=", "<>", "<", "<=", ">", ">="]


def of_kind(rng, columns, kind):
    """A column of this kind, or a constant if there is none."""
    fitting = [sql for sql, found in columns if found == kind]
    return rng.choice(fitting) if fitting else literal(draw_value(rng, kind))


def scalar(rng, columns, kind):
    """Usually a bare column. No form can overflow or divide by zero on the drawn data."""
    x, y = of_kind(rng, columns, kind), of_kind(rng, columns, kind)
    if rng.random() < 0.6:
        return x
    n = of_kind(rng, columns, "int")
    forms = [
        f"coalesce({x}, {y})",
        f"nullif({x}, {y})",
        f"CASE WHEN {condition(rng, columns)} THEN {x} ELSE {y} END",
        f"CASE WHEN {condition(rng, columns)} THEN {x} END",
    ]
    if kind in NUMBERS:
        forms += [f"({x} + {y})", f"({x} - {n})", f"({x} * {y})", f"abs({x})", f"({x} * (1 - {y}))"]
    forms += {
        "int": [f"({x} % 3)", f"({x} / 2)", f"length({of_kind(rng, columns, 'text')})"],
        "text": [f"({x} || {y})", f"substr({x}, 1, 1)"],
        "date": [f"({x} + 2)", f"CAST({of_kind(rng, columns, 'timestamp')} AS DATE)"],
        "timestamp": [f"({x} + INTERVAL '5 hours')"],
        "boolean": [f"({condition(rng, columns)})"],
    }.get(kind, [])
    return rng.choice(forms)


def comparison(rng, columns):
    x, kind = rng.choice(columns)
    if kind == "mean":
        # The engines round an average differently, so its bound is a number that none is near.
        return f"{x} {rng.choice(['<', '>'])} {rng.randrange(3)}.1234567"
    low, high = sorted(draw_value(rng, kind) for _ in range(2))
    low, high = literal(low), literal(high)
    forms = [
        f"{x} = {low}",
        f"{x} {rng.choice(COMPARISONS)} {low}",
        f"{x} {rng.choice(COMPARISONS)} {high}",
        f"{x} {rng.choice(COMPARISONS)} {of_kind(rng, columns, kind)}",
        f"{x} BETWEEN {low} AND {high}",
        f"{x} {rng.choice(['IN', 'NOT IN'])} ({low}, {high})",
        f"{x} IS {rng.choice(['NULL', 'NOT NULL', 'NOT NULL'])}",
    ]
    if kind == "text":
        forms.append(f"{x} {rng.choice(['LIKE', 'NOT LIKE'])} '{rng.choice(['a%', '%e%', '_'])}'")
    return rng.choice(forms)


def condition(rng, columns):
    p, q = comparison(rng, columns), comparison(rng, columns)
    return rng.choice([p, p, p, f"({p} OR {q})", f"({p} OR {q})", f"({p} AND {q})", f"NOT ({p})"])


def aggregate(rng, columns):
    """An aggregate call and its kind. An average has a kind of its own, as it is not exact."""
    function = rng.choice(["count(*)", "count", "distinct", "sum", "sum", "avg", "min", "max"])
    if function == "count(*)":
        return function, "int"
    allowed = NUMBERS if function in ("sum", "avg") else [*NUMBERS, "text", "date", "timestamp"]
    kinds = [kind for _, kind in columns if kind in allowed]
    if not kinds:
        return "count(*)", "int"
    kind = rng.choice(kinds)
    argument = scalar(rng, columns, kind)
    if function == "distinct":
        return f"count(DISTINCT {argument})", "int"
    return f"{function}({argument})", {"count": "int", "avg": "mean"}.get(function, kind)
