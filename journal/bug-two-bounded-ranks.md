# A view with two bounded ranks had wrong rows

**How it showed.** An independent tester (a model) found that `WHERE by_cpu <= 3 AND by_mem <= 3` gave a view other rows and ranks than a read.

**The cause.** Each bound cut the rows, so one rank saw only what the other had kept.

**The fix.** [One bound is used](../crates/language/sql/src/lower/rank_bounds.rs) for each SELECT. The conditions stay above it.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** The other rank is an ordered window, which stores every row. A stored view keeps its plan, and so its rows, until it is replaced.
