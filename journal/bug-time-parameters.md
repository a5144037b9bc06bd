# Times that changed on their way in

## How it showed

Sent as text with no type, `$1` in `at >= $1 AND day >= $1` was a timestamp in one place and a date in the other. Earlier, offsets had been dropped from
records and parameters, a `DATE` had dropped a posted time, and `INTERVAL '7 00:00:00'` had been seven seconds.

## The cause

A parameter was given a type only if its statement was described, or its value was binary. Otherwise each use was a quoted constant of its own.

## The fix

A parameter that is used more than once gets one type before it is bound, and an `INSERT` that would give it two fails with `42P08`.
An `UPDATE` that is not described still reads it anew in each place, so that no assignment loses part of it.

The first use that is bound gives the type. `WHERE` used to be bound before the select list, so in `SELECT day >= $1 FROM v WHERE at >= $1` it was
a timestamp here and a date in PostgreSQL. While types are inferred, the list now comes first, except for a parameter that is an output by itself,
and for the definitions of windows, which PostgreSQL reads after `WHERE`.

An item that needed a parameter's value, such as `date_trunc($1, at)` or a frame's `$1 PRECEDING`, used to end that pass, and could not be described. A NULL unit now gives NULL,
as in PostgreSQL, and a frame's offset needs no value while a statement is only described.

A string parameter was put in as a quoted constant whatever its type, so its trailing spaces counted beside a `TEXT` and not beside a `CHAR(n)`. One that ends in a space now keeps its type,
and so does a `CHAR` that is repeated. A `CHAR` takes the length of its value.

The earlier faults had been cured by `TIMESTAMPTZ`, by the single reader of
values in `query/src/input`, and by the checks in `http/src/decode/table.rs`. So had a NaN that hid a maximum in an ad hoc read, by
[the executor that shares the aggregates of views](ad-hoc-reads.md).

## The test

`test_a_time_parameter_keeps_its_zone_and_has_one_type` in [`tests/sql/test_values_parameters_and_settings.py`](../tests/sql/test_values_parameters_and_settings.py). The earlier faults are covered there by
`test_a_time_with_an_offset_is_saved_as_that_instant`, `test_a_view_agrees_with_postgresql` and `test_nan_hides_no_extreme`.
The order is covered by `test_a_repeated_parameter_takes_its_type_from_the_select_list` in [`tests/sql/test_corners.py`](../tests/sql/test_corners.py).
The last three tests in [`tests/sql/test_borrowed_types.py`](../tests/sql/test_borrowed_types.py) cover strings, and items that need a value.

## The cost

Such a statement is planned once more, when it is first bound, and twice more if that planning fails. A `CHAR` parameter that keeps its type, and has another length than its column, is
filtered by and not looked up. A `text` parameter that ends in a space is no longer read as a number or the like, as it is not in PostgreSQL.
