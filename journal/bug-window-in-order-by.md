# A view that sorts by a window function was refused

**How it showed.** `SELECT a FROM t ORDER BY lag(a) OVER (ORDER BY a)` was refused as a view, although a view ignores an `ORDER BY` that stands by itself. It had once been accepted.

**The cause.** Such an `ORDER BY` is checked for mistakes, and the check used the binder of views, which has no `lag`.

**The fix.** `lower/windows.rs` checks it with the binder of reads, and then removes it. It is still refused if it also makes a call without `OVER`, which might change the rows, or if the query names its windows.

**The test.** [`tests/sql/test_sorted_views.py`](../tests/sql/test_sorted_views.py).

**The cost.** None.
