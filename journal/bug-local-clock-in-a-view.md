# A view of `localtimestamp` silently meant UTC

**How it showed.** An independent tester (a model) found that in Los Angeles, a view of quiet machines listed one that had just reported.

**The cause.** The check for time zones bound the query as a read, where the local clock needs no cast.

**The fix.** It binds the query as the view will be bound.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** Outside UTC, `localtimestamp` and `current_date` are refused in a view, and the error gives the remedy.
