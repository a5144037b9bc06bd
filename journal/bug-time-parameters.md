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

**Still open:** a parameter that is first compared with a `CHAR(n)` keeps its trailing spaces where it is then compared with a `TEXT`. PostgreSQL drops them.
And after an item that cannot be bound without a parameter's value, such as `date_trunc($1, at)`, the rest of the list still yields to `WHERE`.
No cure has been tried; the tests are in [`test_known_issues_corners.py`](../tests/test_known_issues_corners.py).

The earlier faults had been cured by `TIMESTAMPTZ`, by the single reader of
values in `query/src/input`, and by the checks in `http/src/decode/table.rs`. So had a NaN that hid a maximum in an ad hoc read, by
[the executor that shares the aggregates of views](ad-hoc-reads.md).

## The test

`test_a_time_parameter_keeps_its_zone_and_has_one_type` in [`tests/test_true_answers.py`](../tests/test_true_answers.py). The earlier faults are covered there by
`test_a_time_with_an_offset_is_saved_as_that_instant`, `test_a_view_agrees_with_postgresql` and `test_nan_hides_no_extreme`.
The order is covered by `test_a_repeated_parameter_takes_its_type_from_the_select_list` in [`tests/test_corners.py`](../tests/test_corners.py).

## The cost

Such a statement is planned once more, when it is first bound, and twice more if that planning fails.
