# A long `IN` stalled every view

**How it showed.** A view whose filter was `IN` with 20,000 names was created over 200,000 records. An unrelated view went 24 s stale, input was refused, and the
router was evicted again and again. The view was not built in 75 s.

**The cause.** Each batch was compared with each item in turn, in one step that could not be paused.

**The fix.** With 64 constants or more, the batch's rows are [looked up in a set](../crates/language/expr/src/expr/membership.rs).

**The test.** [`test_long_lists.py`](../tests/sql/test_long_lists.py) bounds the CPU time of that view, and compares long lists with short ones on six types and NULL.

**The cost.** The set is made again for each batch. A long list that has an item which is not a constant is still compared item by item, and so is a list that is evaluated a row at a time.
