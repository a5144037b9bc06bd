# A read of a shared view could get another copy's error

**How it showed.** A tester of the core read a view that has `WHERE owner = 'a'`, with `WHERE owner = 'b'`. Once the view was shared, that failed with a division by zero on a record of `b`, where it had given no rows.

**The cause.** The constants that a read [fixes](../crates/engine/serve/src/gateway/compile.rs) say whose failed records concern it. The reader's own conditions were counted among them.

**The fix.** Only the first constant for each key counts, and that is the view's own.

**The test.** The second in [`test_renamed_and_shared.py`](../tests/views/test_renamed_and_shared.py).

**The cost.** None. The `example` in `skewproof.errors` still names a shared view's failing group by its constants, as in `group (owner = 'a')` for `total`. That is true, and only worded otherwise.
