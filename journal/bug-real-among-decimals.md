# `= ANY` rounded its items to REAL

**How it showed.** An independent tester (a model) found that a REAL passed both `= ANY` and `<> ALL` of `ARRAY[0.1, 0.7]`.

**The cause.** A constant array becomes an `IN` list, whose items are rounded.

**The fix.** The REAL is widened first, as in PostgreSQL.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** None that was measured. A stored view keeps its plan, and so its rows, until it is replaced.
