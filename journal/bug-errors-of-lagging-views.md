# `skewproof.errors` hid a lagging view's errors, and failed beside other views' changes

**How it showed.** The tester who checked the promises saw a view's rows vanish from `skewproof.errors` while it lagged, and its metric fall to 0. Under `on_error = 'skip'` those are the only signs that records are left out.
Up to half of the table's reads also failed with `40001` while some other view was dropped, suspended or resynced.

**The causes.** A lagging view was passed over in silence, so that it would not hold up the rest. And one view that could not be read failed the whole table.

**The fix.** Such a view [gets one row](../crates/front/postgres/src/system.rs) that says why it cannot be checked, with a NULL count. The metric keeps its last value.
A view that has been dropped or suspended since the version was chosen [has no rows](../crates/cluster/gateway/src/errors.rs).
A tester of the fix found that a read which began just before the view was said to lag still waited for a minute. It now gives up after 20 s, as other reads do.

**The tests.** The last two in [`test_view_errors.py`](../tests/views/test_view_errors.py).

**The cost.** The table can have a row whose `unit` is `view`, which an alert on `count(*)` will count.
