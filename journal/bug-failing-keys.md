# One listed value that failed broke every read

## How it showed

With one record whose `b` was 0, `SELECT k, a / b FROM t` failed every read, even of another `k`. So did `COUNT(DISTINCT a / b)`. In a join the opposite
happened: `HAVING a / b > 2` on such a key hid the error.

## The cause

A key's failure was handed to its group only in views of several streams. And `HAVING` on keys alone was tested before a group was finished, when the
failed key was just a NULL.

## The fix

A view of one stream now treats its keys as a join does. `HAVING` on a key that can fail is tested only when the group is finished.

That alone would have spread a wrong answer that joins already gave: a failed key is stored as NULL, so `WHERE q > 1` on it left the record out, with no error.
A reader's condition on such a key now also admits the groups where it is NULL, and is tested again once they are finished (`serve/src/gateway/compile.rs`).

A view of one table or one view was left out at first, because kept reads are such views, and their readers filter by keys. Now that a filter visits failed keys,
a kept read meets the failure as a plain one does, so those views are compiled in the same way.

## The test

`test_a_value_that_fails_spoils_its_own_group_and_no_other` in [`tests/sql/test_values_parameters_and_settings.py`](../tests/sql/test_values_parameters_and_settings.py), and
[`tests/views/test_failing_keys.py`](../tests/views/test_failing_keys.py) for filters and subscriptions. Views of one table or one view, and kept reads, are in
[`tests/views/test_failing_derived_keys.py`](../tests/views/test_failing_derived_keys.py).

The fix also hid time buckets from the code that finds a record's bucket by comparison, which that code's unit test caught in a full run. It now looks through the wrapping.

## The cost

Such a key is computed twice for each record, and each group gains a counter. This was not measured. A lookup by such a key, as by `date_trunc` or
`a / b`, also looks up NULL, so it may ask twice as many cells. It changes how such views are compiled, so an older control log that defines one cannot be used.
