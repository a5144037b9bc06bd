# A chain of WITH queries was refused

**How it showed.** An independent tester (a model) found that a chain of 24, which 36e11a6 accepted, was said to read over 300 relations.

**The cause.** Each is bound once where it is defined, only to report its errors, and that counted.

**The fix.** It no longer counts. The limit on work still bounds it.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** None. The limit on depth is unchanged, so a much longer chain is still refused.
