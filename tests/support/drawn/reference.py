"""DuckDB's answers over a prefix of each stream, and how they are compared with ours."""

import decimal
import math

import duckdb

from .streams import literal


class Reference:
    def __init__(self, streams):
        self.db = duckdb.connect(config={"threads": 1})
        self.db.execute("SET integer_division = true")
        self.db.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
        for stream in streams:
            self.db.execute(f"CREATE TABLE all_{stream.name} (number INT, {stream.definition})")
            rows = (", ".join(map(literal, (n, *row))) for n, row in enumerate(stream.records))
            self.db.execute(f"INSERT INTO all_{stream.name} VALUES ({'), ('.join(rows)})")
        self.prefix = {}
        self.materialized = {}
        self.move_to({stream.name: len(stream.records) for stream in streams})

    def move_to(self, prefix):
        """Makes each stream hold only its first records."""
        for name, length in prefix.items() - self.prefix.items():
            self.db.execute(
                f"CREATE OR REPLACE VIEW {name} AS "
                f"SELECT * EXCLUDE (number) FROM all_{name} WHERE number < {length}"
            )
        self.prefix = prefix

    def materialize(self, view, sql, prefix):
        """Makes `view` a table with the answer to `sql` over `prefix`."""
        if self.materialized.get(view) != prefix:
            self.move_to(prefix)
            self.db.execute(f"CREATE OR REPLACE TABLE {view} AS {sql}")
            self.materialized[view] = prefix

    def rows(self, sql):
        return self.db.execute(sql).fetchall()


def is_number(value):
    return isinstance(value, (int, float, decimal.Decimal)) and not isinstance(value, bool)


def same_value(ours, theirs):
    # DuckDB's averages are floats where PostgreSQL's are decimals. All else must match exactly.
    if isinstance(theirs, float) and isinstance(ours, decimal.Decimal):
        return math.isclose(ours, theirs, rel_tol=1e-12, abs_tol=1e-15)
    return ours == theirs


def in_order(rows):
    def rank(value):
        return (value is None, round(float(value), 9) if is_number(value) else value)

    return sorted(rows, key=lambda row: [rank(value) for value in row])


def assert_same(ours, theirs, context, ordered=False):
    if not ordered:
        ours, theirs = in_order(ours), in_order(theirs)
    for position, (our, their) in enumerate(zip(ours, theirs)):
        same = len(our) == len(their) and all(map(same_value, our, their))
        assert same, f"row {position} is {our}, not {their}: {context}"
    assert len(ours) == len(theirs), f"{len(ours)} rows, not {len(theirs)}: {context}"
