# A view sorted the items of a set

**How it showed.** An independent tester (a model) found that `ARRAY(SELECT jsonb_array_elements_text(hops))` came out sorted in a view. `LIMIT`, `string_agg` and `row_number() OVER ()` also lost the order.

**The cause.** A view's rows have no order, so the values themselves broke the tie.

**The fix.** [One pass](../crates/language/sql/src/lower/item_order.rs) numbers the items of sets and the rows of `VALUES`, and sorts by those numbers whatever has no order of its own.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** Such a view stores the numbers too. A stored view keeps its plan, and so its rows, until it is replaced.
