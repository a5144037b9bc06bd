# A record's error never left the range

**How it showed.** An independent tester (a model) found that one record on which `jsonb_each_text`, or an operand of `UNION ALL`, failed made a view with a recent range unreadable for good.

**The cause.** A branch's failure was stored with no time.

**The fix.** [The branch](../crates/engine/join/src/branch.rs) computes the record's step in each range. A record whose time is NULL is in none.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** One more expression for each failed record. A failure that a checkpoint already holds has no time, and stays until the view is computed again.
