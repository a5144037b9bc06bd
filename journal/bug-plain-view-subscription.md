# A subscription to a plain view kept its old definition

**How it showed.** After `CREATE OR REPLACE VIEW` or `DROP VIEW`, a subscriber went on getting the old query's rows, while a read at the same version gave others.

**The cause.** A plain view is written out when the subscription begins, and nothing recorded that it had been.

**The fix.** The subscription [is tied](../crates/cluster/gateway/src/lib.rs) to the ids of those views, and ends with `42P01` when one is gone.

**The test.** `test_a_subscription_to_a_plain_view_ends_when_that_is_replaced` in [`test_rewritten_queries.py`](../tests/sql/test_rewritten_queries.py).

**The cost.** Such a subscriber must subscribe again. Its query is bound once more when it begins.
