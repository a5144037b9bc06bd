# A subquery fails on rows that the query around it drops (open for views)

**How it showed.** An independent tester (a model) found that a subquery's select list fails on rows that a condition or a join around it drops.

**The cause.** The select list is computed whole, before those.

**The fix, for reads.** A column that fails gets [a stand-in](../crates/language/execute/src/failed.rs), and the error is raised when an expression reads it.
Moving select lists up the plan was rejected, since each kind of operator would have needed its own rule. A read can now succeed where PostgreSQL fails, if no row of the answer depends on the failed value.

**What remains.** An inner view stores a subquery's whole select list, and its failures are part of its state. Changing that changes what stored definitions compile to, and was not tried.

**The tests.** [`test_dropped_rows.py`](../tests/sql/test_dropped_rows.py), whose first test was seen to fail without the fix. [`test_known_issues_meanings.py`](../tests/known_issues/test_known_issues_meanings.py) has the expected failure.

**A neighbour, now fixed.** `to_jsonb` gave an OID as a number, because an OID is held as a `BIGINT`. The binder already noted which columns are a `regclass` or the like, and now notes a plain `oid` too.
