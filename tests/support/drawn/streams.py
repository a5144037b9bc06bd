"""Random streams: small, skewed, with NULLs and repeated records."""

import datetime
import decimal
from dataclasses import dataclass

DAY = datetime.date(2024, 2, 27)
NOON = datetime.datetime(2024, 2, 29, 12)
WORDS = ["a", "", "b", "é", "it's", "B", "tab\there", "a longer piece of text", "\\N", "ab", " a"]

# For each kind of column: the types it may have, and its n-th value. Doubles are multiples of a
# quarter, so that the reference's sums are exact too.
KINDS = {
    "int": (["INT", "BIGINT"], lambda n: n - 2),
    "text": (["TEXT"], lambda n: WORDS[n % len(WORDS)] + "x" * (n // len(WORDS))),
    "decimal": (["DECIMAL(9,2)", "DECIMAL(15,3)"], lambda n: decimal.Decimal(n * 35 - 70) / 100),
    "double": (["DOUBLE PRECISION"], lambda n: n * 0.75 - 1.5),
    "date": (["DATE"], lambda n: DAY + datetime.timedelta(days=n)),
    "timestamp": (["TIMESTAMP"], lambda n: NOON + datetime.timedelta(hours=7 * n, microseconds=n)),
    "boolean": (["BOOLEAN"], lambda n: n % 2 == 0),
}

# Every stream has these columns: name, kind, and how many values it draws from.
COLUMNS = [
    ("id", "int", 24),
    ("a", "int", 5),
    ("b", "int", 9),
    ("name", "text", 14),
    ("tag", "text", 3),
    ("price", "decimal", 12),
    ("load", "double", 12),
    ("day", "date", 8),
    ("seen", "timestamp", 10),
    ("flag", "boolean", 2),
]


@dataclass
class Stream:
    name: str
    definition: str
    records: list


def literal(value):
    if value is None:
        return "NULL"
    if isinstance(value, str):
        return "'" + value.replace("'", "''") + "'"
    if isinstance(value, datetime.datetime):
        return f"TIMESTAMP '{value}'"
    if isinstance(value, datetime.date):
        return f"DATE '{value}'"
    return f"({value})"


def draw_value(rng, kind, spread=8):
    return KINDS[kind][1](rng.randrange(spread))


def draw_stream(rng, name):
    definitions, columns = [], []
    length = rng.choice([6, 20, 30, 40, 60, 150])
    for column, kind, spread in COLUMNS:
        nulls = rng.choice([0, 0, 0.05, 0.25])
        hot = rng.choice([0, 0, 0, 0.5])
        required = " NOT NULL" if nulls == 0 and rng.random() < 0.5 else ""
        definitions.append(f'"{column}" {rng.choice(KINDS[kind][0])}{required}')
        columns.append(
            [
                None
                if rng.random() < nulls
                else draw_value(rng, kind, 1 if rng.random() < hot else spread)
                for _ in range(length)
            ]
        )
    records = list(zip(*columns))
    records += rng.choices(records, k=length // 8)
    rng.shuffle(records)
    return Stream(name, ", ".join(definitions), records)
