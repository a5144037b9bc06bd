# A window's FILTER did not guard its argument

**How it showed.** An independent tester (a model) found that `max(errors / requests) FILTER (WHERE requests > 0) OVER (ORDER BY minute)` failed every read of a view with a division by zero.

**The cause.** An ordered window computed each argument for every row.

**The fix.** An argument that can fail is computed only where the filter holds. Other windows compile as before.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** The filter is computed twice. A stored view keeps its plan, and so its rows, until it is replaced.
