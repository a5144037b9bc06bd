# A kept aggregate counts a group that its view skips

**How it showed.** A view with `on_error = 'skip'` has no row for a group whose sum overflows. `SELECT count(*)` of it leaves that group out until it is kept, and then counts it.

**The cause.** What is kept is a view on that view, and [such a view ignores the aggregates that it does not read](../crates/engine/derive/src/derivation.rs). A plain read computes them all.

**The fix.** None yet. A hidden view should evaluate every sum of its source, or the read should not be kept.

**The test.** `test_a_kept_aggregate_leaves_out_a_group_that_its_view_skips` in [`test_known_issues_checked.py`](../tests/test_known_issues_checked.py).
