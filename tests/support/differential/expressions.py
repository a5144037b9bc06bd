"""Draws typed expressions. A column is written «name», so that each position can spell it in its own way."""

from collections import namedtuple

from .values import AS_TEXT, COLUMNS, POOLS, ZONED, draw_value, quoted

Accepted = namedtuple("Accepted", "kind name takes returns")

SCALARS = [name for name in POOLS if "(" not in name and name != "jsonb"]
TYPES = SCALARS + [f"{name}[]" for name in SCALARS]
# Each converts to those after it without being asked.
WIDENINGS = [["smallint", "integer", "bigint", "numeric", "double precision"], ["date", "timestamp", ZONED]]

LENGTHS = ["day", "month", "year", "quarter", "week", "hour", "minute", "second", "milliseconds", "microseconds"]
FIELDS = ["epoch", *LENGTHS, "dow", "isodow", "doy", "isoyear"]
ZONES = ["UTC", "Europe/Berlin", "America/New_York", "asia/kolkata", "Australia/Lord_Howe"]
LIKE = ["s%", "%o_w%", "_e", "%", "100\\%%", "H%S", "%é%", ""]
CHAINS = [
    "s",
    "^h.l+",
    "([a-z]+) (\\w*)$",
    "b*",
    "[^[:alpha:]]",
    "\\d{1,2}",
    "(a.?)c",
    "\\yw",
    "[]a-c-]+",
    "\\S\\s?",
    "É",
    "x*$",
    "",
    "\\.",
]
PATTERNS = [*CHAINS, "^(se|hosts)$", "(?:abc){2}", "o.+?d", "(a|b)+,", "^$", "o.l"]
FORMATS = [
    "YYYY-MM-DD",
    "YYYY-MM-DD HH24:MI:SS.MS",
    'IYYY-"W"IW-ID',
    "FMDay, FMDD FMMonth YY",
    "Dy Mon dd hh12:mi am US",
    "MONTH day DDD D WW Q",
    'yyyy-mm-dd"T"HH24:MI:SSOF TZ TZH:TZM',
    "FMHH:FMMI FMMS FMYYYY FMOF tz DY",
    "",
]
READABLE_FORMATS = ["YYYY-MM-DD HH24:MI:SS.US", "YYYY-MM-DD", "dd/mm/yyyy hh24:mi", "YYYYMMDD", "YYYY-MM"]
COUNTS = [3, 0, 1, 2, 7, -1, -2, 20]

# Constants for the arguments that take only certain values. The first of each is ordinary.
CONSTANTS = {
    **{(name, 0): FIELDS for name in ["extract", "date_part"]},
    **{(name, 1): LIKE for name in ["~~", "~~*", "!~~", "!~~*"]},
    **{(name, 1): PATTERNS for name in ["~", "~*", "!~", "!~*"]},
    **{(name, 1): COUNTS for name in ["repeat", "lpad", "rpad", "round", "trunc"]},
    **{(name, 1): [1, 1, 1, 0, 2] for name in ["array_length", "array_lower", "array_upper"]},
    ("parse_ident", 0): ["public.v", ' "A.b""c" . É_1$', "a..b", "1a", '""'],
    ("date_trunc", 0): LENGTHS,
    ("date_trunc", 2): ZONES,
    ("timezone", 0): ZONES,
    ("to_char", 1): FORMATS,
    ("regexp_match", 1): CHAINS,
    ("regexp_match", 2): ["", "i"],
    ("substring", 1): CHAINS,
    ("regexp_replace", 1): CHAINS,
    ("regexp_replace", 2): ["-", "\\&x", "<\\2\\1>", "\\\\\\n", ""],
    ("regexp_replace", 3): ["g", "", "i", "gi"],
    ("string_to_array", 1): [",", "", " ", None, "bc"],
    ("split_part", 1): [",", "", " "],
}


def parse_accepted(rows):
    """From the rows of `skewproof.functions`."""
    return [
        Accepted(kind, name, tuple(filter(None, takes.split(", "))) if returns else None, returns)
        for kind, name, takes, returns in rows
    ]


class Expressions:
    """An ordinary expression has only ordinary constants, and arguments of exactly their declared types."""

    def __init__(self, rng, accepted, is_ordinary):
        self.rng, self.is_ordinary = rng, is_ordinary
        self.accepted = [item for item in accepted if item.takes is not None and item.kind != "aggregate"]

    def pick(self, *choices):
        return self.rng.choice(choices)

    def of(self, ty, depth=1):
        """An expression of exactly this type, which reads a column."""
        if not self.is_ordinary and depth > 0 and self.rng.random() < 0.35:
            makers = [item for item in self.accepted if item.returns == ty and item.takes]
            name = self.pick(*sorted({item.name for item in makers}))
            return f"({self.call(self.pick(*[item for item in makers if item.name == name]), depth - 1, is_exact=True)})"
        if ty.endswith("[]"):
            items = [self.of(ty[:-2], 0) for _ in range(self.rng.randint(1, 3))]
            return f"(ARRAY[{', '.join(items)}])"
        name = self.pick(*[name for name, pool in COLUMNS.items() if pool.split("(")[0] == ty])
        return f"«{name}»::{ty}" if COLUMNS[name] in AS_TEXT else f"«{name}»"

    def text_of(self, ty):
        if not ty.endswith("[]"):
            return draw_value(self.rng, ty, self.is_ordinary)
        items = [self.text_of(ty[:-2]) for _ in range(self.rng.randint(0, 3))]
        escaped = [item and item.replace("\\", "\\\\").replace('"', '\\"') for item in items]
        return "{" + ", ".join("NULL" if item is None else f'"{item}"' for item in escaped) + "}"

    def constant(self, ty):
        """Never NULL: PostgreSQL would then skip the rest of the call, and the errors in it."""
        while (text := self.text_of(ty)) is None:
            pass
        if ty in ("integer", "numeric") and (ty == "integer" or "." in text):
            return f"({text})"
        return f"{quoted(text)}::{ty}"

    def like(self, ty, depth=1):
        """Something that will do for this type: a constant, a quoted literal, or a narrower type."""
        chance = 1 if self.is_ordinary else self.rng.random()
        narrower = [other for chain in WIDENINGS if ty in chain for other in chain[: chain.index(ty)]]
        if chance < 0.08 and (text := self.text_of(ty)) is not None:
            return quoted(text)
        if chance < 0.3:
            return self.constant(ty)
        return self.of(self.pick(*narrower) if chance < 0.45 and narrower else ty, depth)

    def argument(self, item, place, depth, is_exact):
        ty, constants = item.takes[place], CONSTANTS.get((item.name, place))
        if constants and ty == ("integer" if isinstance(constants[0], int) else "text"):
            value = constants[0] if self.is_ordinary else self.pick(*constants)
            return f"({value})" if ty == "integer" else quoted(value)
        return self.of(ty, depth) if is_exact or place == 0 and self.rng.random() < 0.7 else self.like(ty, depth)

    def call(self, item, depth=1, is_exact=False):
        if item.kind == "cast":
            source = self.of(item.takes[0], depth)
            # Few texts can be read as another type, apart from those that were written from it.
            is_parsed = item.takes[0] == "text" or item.takes[0] == "text[]" and item.returns != "text"
            if is_parsed and (self.is_ordinary or self.rng.random() < 0.9):
                source = f"{self.of(item.returns, depth)}::{item.takes[0]}"
            return self.pick(f"CAST({source} AS {item.returns})", f"{source}::{item.returns}")
        if item.name in ("to_timestamp", "to_date") and len(item.takes) == 2:
            written = quoted(self.pick(*READABLE_FORMATS))
            return f"{item.name}(to_char({self.of('timestamp', depth)}, {written}), {written})"
        args = [self.argument(item, place, depth, is_exact) for place in range(len(item.takes))]
        if item.name == "extract":
            return f"extract({args[0]} FROM {args[1]})"
        if item.kind == "operator":
            return f"{args[0]} {item.name} {args[1]}" if len(args) == 2 else f"{item.name} {args[0]}"
        return f"{item.name}({', '.join(args)})"

    def draw(self, item):
        """An expression with `item` at its root. It is a KeyError if this module does not know how."""
        if item.takes is not None:
            return self.call(item)
        ty = self.pick(*SCALARS)
        return self.pick(*self.forms(ty, self.of(ty), self.like(ty), self.like(ty))[item.name])

    def forms(self, ty, a, b, c):
        """The ways to write what takes many types. `a`, `b` and `c` are of the type `ty`."""
        pick, of = self.pick, self.of
        no, order, test = pick("", "NOT "), pick("=", "<>", "<", "<=", ">", ">=", "!="), of("boolean")
        s, i, time = of("text"), of("integer"), of(pick("timestamp", ZONED))
        row, other = f"({a}, {i})", f"ROW({b}, {self.like('integer')})"
        places, length = self.rng.randint(0, 6), self.rng.randint(1, 6)
        return {
            "column": [f"«{pick(*COLUMNS)}»"],
            "literal": [
                self.constant(ty),
                f"{ty} {quoted(POOLS[ty][0][0])}",
                "-2147483648",
                "-(2147483648)",
                "1e3",
                ".5",
                "E'a\\tb'",
                "$$it's$$",
            ],
            "parentheses": [f"(({a}))"],
            "AND, OR, NOT": [f"{test} AND NOT «yes»", f"«yes» OR {test} AND «i» > 2", f"NOT {a} = {b} OR «yes»"],
            "row comparison": [
                f"{row} {order} {other}",
                f"{row} {no}IN ({other}, ({c}, 2))",
                f"{row} IS {no}NULL",
                f"{row} IS {no}DISTINCT FROM {other}",
            ],
            "operator": [
                "«i» + «j» * «b» % 7 - - «n»",
                "- «f» ^ 2",
                "~ «i» + 1",
                "«i» | «j» & 6 << 1",
                "«yes» = «s» ~ 'e'",
                "«s» ~ 'e' || 'x'",
                "«s» || «i» + 1",
                "«s» OPERATOR(pg_catalog.~) '^h' AND true",
            ],
            "call": [f"pg_catalog.length({s})", f"UPPER({s})"],
            "CAST": [
                f"{of(pick(*WIDENINGS[0]))}::numeric({pick(5, 20, 38)},{places % 5})",
                f"{time}::timestamp({places})",
                f"{time}::timestamptz({places})",
                f"{a}::varchar({length})::text",
                f"{i}::pg_catalog.int8",
                "ARRAY[]::text[]",
                f"ARRAY[{i}, '7']::float8[]",
            ],
            "INTERVAL": [
                f"INTERVAL {quoted(pick(*sum(POOLS['interval'], [])))}",
                f"{time} - INTERVAL '{length}' {pick('YEAR', 'MONTH', 'DAY', 'HOUR', 'MINUTE', 'SECOND')}",
            ],
            "CASE": [f"CASE WHEN {test} THEN {a} ELSE {b} END", f"CASE {a} WHEN {b} THEN {i} WHEN {c} THEN 2.50 END"],
            "IS NULL": [f"{a} IS {no}NULL", f"{a} ISNULL", f"{a} NOTNULL"],
            "IS TRUE, FALSE, UNKNOWN": [f"{test} IS {no}{pick('TRUE', 'FALSE', 'UNKNOWN')}"],
            "IS DISTINCT FROM": [f"{a} IS {no}DISTINCT FROM {pick(b, 'NULL')} AND true"],
            "IN": [f"{a} {no}IN ({b}, {pick(c, 'NULL')})"],
            "BETWEEN": [f"{a} {no}BETWEEN {b} AND {c}"],
            "LIKE, ILIKE": [f"{s} {no}{pick('LIKE', 'ILIKE')} {quoted(pick(*LIKE))}", f"{s} LIKE '%!%!_' ESCAPE '!'"],
            "ANY, ALL": [
                f"{a} {order} {pick('ANY', 'SOME', 'ALL')} ({pick(of(ty + '[]'), self.constant(ty + '[]'), quoted(self.text_of(ty + '[]')))})"
            ],
            "ARRAY": [f"ARRAY[{a}, {b}, NULL]"],
            "subscript": [f"{of(ty + '[]')}[{pick(i, '1', '-1')}]"],
            "AT TIME ZONE": [f"{time} AT TIME ZONE '{pick(*ZONES)}'", f"{time} AT TIME ZONE 'UTC' AT TIME ZONE '{pick(*ZONES)}'"],
            "COLLATE": [f'{s} COLLATE "C" < «u»'],
            "EXTRACT": [f"EXTRACT({pick(*FIELDS)} FROM {time})", f"floor(extract(epoch from {time})/300)*300"],
            "POSITION": [f"POSITION('l' IN {s})"],
            "SUBSTRING": [
                f"SUBSTRING({s} FROM {i} FOR {length})",
                f"SUBSTRING({s} FOR {i})",
                f"SUBSTRING({s} FROM {quoted(pick(*CHAINS))})",
            ],
            "TRIM": [
                f"TRIM({pick('BOTH', 'LEADING', 'TRAILING')} 'sh ' FROM {s})",
                f"TRIM({s})",
                f"TRIM(LEADING FROM {s})",
                f"TRIM(TRAILING {s}, 'ec')",
            ],
            **{name: [f"{name}({a}, {b}, {c})", f"{name}(NULL, {a})"] for name in ["coalesce", "greatest", "least", "concat"]},
            "format": [f"format('%s %% %L %1$-9s|', {a}, {b})", f"format({s}, {a})"],
            "to_jsonb": [f"to_jsonb({a})", f"to_jsonb({of(ty + '[]')})"],
            "jsonb_build_array": [f"jsonb_build_array({a}, {b}, NULL, «doc»)"],
            "jsonb_build_object": [f"jsonb_build_object('key', {a}, 7, {b})", f"jsonb_build_object({a}, {test})"],
            "nullif": [f"nullif({a}, {b})"],
            "concat_ws": [f"concat_ws({s}, {a}, NULL, {test})"],
        }
