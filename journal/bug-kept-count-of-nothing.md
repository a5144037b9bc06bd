# A polled count of no rows was not equal to zero

**How it showed.** An independent tester (a model) found that `HAVING count(*)::numeric = 0` stopped firing once a hidden view kept the read.

**The cause.** The row for a constant that matches nothing had an integer zero, whatever the type of the count.

**The fix.** The zero is cast to that type.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** None.
