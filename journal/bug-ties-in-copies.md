# One query broke the same tie in two ways

**How it showed.** An independent tester (a model) found that "the top 2 and all others" over one `WITH` query did not add up, in reads and in views. Nor did a `ROLLUP` over a rank or an `ASOF JOIN`. In a view, the row numbered 1 could have a row before it.

**The cause.** A `WITH` query is bound again at each use, and a `FROM` for each grouping set. Each copy was narrowed to its own columns, and broke ties by those. A bounded `row_number()` also breaks ties by the select list, and an ordered window by its columns.

**The fix.** The binder [notes which columns are copies of each other](../crates/language/sql/src/bind/query/copies.rs). A read fetches the same columns for each copy, and a view takes the same from the right of an `ASOF JOIN`. The bound of a `row_number()` is not used if a copy has none, or if another call of its window shows ties.
One tie order for all windows was considered and not tried: it would change the plan of stored views that are right, so that they could not inherit their own rows.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** Such a read may fetch more columns. A view whose bound is not used stores every row. A stored view keeps its plan, and so its rows, until it is replaced.
