# A change to an equal value was undone

**Who found it.** A tester (a model).

**How it showed.** An `UPDATE` of 1.0 to 1.000, or of -0 to 0, was confirmed. An open transaction that had set another column of that row then committed, and put the old value back.

**The cause.** A commit compares hashes of the rows that it read, and the hash went by SQL's equality.

**The fix.** [`conflicts.rs`](../crates/cluster/gateway/src/transaction/conflicts.rs) has two hashes. Keys still go by equality. Rows also count a number's scale, the sign of zero and the fields of an interval.

**The test.** `test_a_change_to_an_equal_value_is_not_undone` in [`test_exact_conflicts.py`](../tests/tables/test_exact_conflicts.py), which fails on 7deaab8c.

**The cost.** A few more bytes are hashed for each such value.
