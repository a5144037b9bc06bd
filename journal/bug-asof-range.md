# A range beside an ASOF JOIN freed nothing

**How it showed.** An independent tester (a model) found that a view with the range in `WHERE` kept every record of the left stream.

**The cause.** The join is a window, and no condition entered it.

**The fix.** A range that reads only the left side [moves into it](../crates/language/sql/src/lower/as_of_ranges.rs).

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** A range whose time can fail to be computed is not moved. A stored view keeps its plan, and so its rows, until it is replaced.
