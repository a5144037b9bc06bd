# A kept aggregate counts a group that its view skips

**How it showed.** A view with `on_error = 'skip'` has no row for a group whose sum overflows. `SELECT count(*)` of it leaves that group out until it is kept, and then counts it.

**The cause.** What is kept is a view on that view, and [such a view ignores the aggregates that it does not read](../crates/engine/derive/src/derivation.rs). A plain read computes them all.

**The fix.** An aggregate is not kept if its view skips errors and has a sum or an average that it does not read.

**The test.** `test_a_kept_aggregate_leaves_out_a_group_that_its_view_skips` in [`test_windows_kept_reads_and_modes.py`](../tests/sql/test_windows_kept_reads_and_modes.py).

**The cost.** Polls of that kind scan their view each time.
