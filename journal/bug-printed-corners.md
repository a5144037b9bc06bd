# A few values print otherwise than in PostgreSQL

**This is still open.**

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

It has not been traced. [The SQL reference](../docs/sql.md) says that a cast to `name` gives a `TEXT`.

## The fix

None has been tried.

## The test

`test_catalog_functions_names_and_intervals_print_as_in_postgresql` in [`tests/test_known_issues_answers.py`](../tests/test_known_issues_answers.py) is expected to fail.
