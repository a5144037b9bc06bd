# A few values printed otherwise than in PostgreSQL

## How it showed

Of about 13,000 statements from other engines' SQL logic tests, 23 gave another answer than PostgreSQL:

| statements | here | in PostgreSQL |
|---|---|---|
| 12 of `format_type`, for a type that we lack, or an array of one | `???` | its name, such as `bytea` |
| 2 of `format_type`, with an odd modifier | `oid`, `numeric(37,65535)` | `oid(1)`, `numeric(37,-1)` |
| 4 of `to_regclass` and `to_regtype` | the object's number, and a number is given back as it is | its name, and NULL for a number |
| 2 casts to `name` | the whole text | its first 63 bytes |
| 2 intervals a hair short of whole days | `2 days` | `1 day 24:00:00`, which is equal to it |
| 1 `UPDATE ... FROM` in which a row has several matches | another of the matches | |

The last is no fault, since PostgreSQL leaves the choice unspecified.

## The cause

`format_type` knew only our own types, and a few of their modifiers. Only a cast to `regclass` or `regtype` was printed as a name, and the two functions shared
the cast's rule that a number stands for itself. A cast to `name` did nothing. A fraction of a day that a double rounds to 1 was carried into the days.

## The fix

- `pg_catalog/type_names.rs` names every built-in type of PostgreSQL 15, with its array and its modifier. An interval's modifier is refused.
- `to_regclass` and `to_regtype` print as the casts do, and take only names. A type's name that would have to be parsed, such as `numeric(5, 2)`, is refused, where it gave NULL.
- A cast to `name` of more than 63 bytes is refused. Our objects keep their long names, so a name that was cut would silently fail to find its object.
- A fraction of a day stays a time. A number in ISO 8601 is read as one double, as in PostgreSQL.

A `regclass` is held as a `BIGINT`. It used to print as a number once it had passed through a subquery or another function. Where it was printed it became a text too early, so `ORDER BY 1` sorted
it by name, and a column of a `WITH` query could not be compared with an id. Now `bind/query/object_ids.rs` follows such a value through the query, and looks up its name only where it
becomes a text or a column of the result. A new `Type` would have done the same, but is part of the stored format, and no view can hold such a value. One that is mixed with plain numbers is
refused when it is printed. A primary key's index has its name too.

## The test

[`tests/sql/test_corners.py`](../tests/sql/test_corners.py) compares each of these with PostgreSQL, and [`tests/sql/test_borrowed_types.py`](../tests/sql/test_borrowed_types.py) a `regclass` that is passed on.

## The cost

A result column of `to_regclass` or `to_regtype` is now a `text`, and was a `bigint`. A constant such as `'v'::regclass` is not folded, so it cannot be a `LIMIT`.
