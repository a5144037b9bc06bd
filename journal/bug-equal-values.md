# Subscriptions and kept reads miss a change to an equal value

**How it showed.** An interval in a view changes from `1 mon` to `30 days`. A subscription is sent nothing, and a kept `DATE '2024-01-01' + span` stays at 1 February.
A `NUMERIC` that changes from 1.0 to 1.000 is missed too, and a snapshot of the rows 1.0 and 1.00 has one of them twice. Plain reads and views on views are right.

**The cause.** [Changes](../crates/engine/serve/src/gateway/changes.rs) and [kept rows](../crates/cluster/gateway/src/reads/results.rs) are added up by SQL's equality, under which the old row cancels the new one.

**The fix.** They are added up as [exact rows](../crates/language/expr/src/exact_row.rs), which differ whenever a reader could tell them apart.

**The test.** `test_a_subscription_follows_a_change_to_an_equal_value`, `test_a_subscription_tells_equal_values_apart`, `test_a_kept_read_follows_a_change_to_an_equal_value` in [`test_windows_kept_reads_and_modes.py`](../tests/sql/test_windows_kept_reads_and_modes.py).

**The cost.** Equal rows are compared twice. It was not measured.
