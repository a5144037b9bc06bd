# Mixed types in a list or in a chain of joins

## How it showed

`day IN (at, '2027-01-04 12:00')` was false for that day, and a double in a list rounded the integers beside it. A view that joined a `BIGINT` to an `INT`, and that
to a `DECIMAL(38,20)`, failed every read once one `BIGINT` had 19 digits.

## The cause

`IN` gave all its items one type, whereas PostgreSQL does so only for the constants. Equalities that share a member were merged into one variable,
even if no type held all their values.

## The fix

`IN` compares each item that reads a column by itself. An equality that cannot be merged joins by sort keys, as a variable of its own.

## The test

`test_a_view_agrees_with_postgresql` in [`tests/test_true_answers.py`](../tests/test_true_answers.py).

## The cost

Such a chain has two variables in place of one. It changes how such views are compiled, so an older control log that defines one cannot be used.
