# DISTINCT was ignored in statistics of pairs

**How it showed.** An independent tester (a model) found that `regr_slope(DISTINCT y, x)` counted repeats in a view, and that `regr_count(DISTINCT y, x)` counted the values of `y` in a read.

**The cause.** Views never looked at the word. `regr_count`, `regr_avgx` and `regr_avgy` keep one value of each pair.

**The fix.** Both are refused by name. `DISTINCT` in a subquery gives the answer.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** Those spellings are refused. A stored view keeps its plan, and so its rows, until it is replaced.
