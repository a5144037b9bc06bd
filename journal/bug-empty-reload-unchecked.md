# Two reloads of empty tables mixed

**Who found it.** A tester (a model).

**How it showed.** Two transactions each emptied `passed` and `failed`, which had no rows, and filled one of them. Both committed, and each table had a different one's rows.

**The cause.** A `TRUNCATE` is checked by the guard on its records, and one of an empty table has none.

**The fix.** [Such a table is staged all the same](../crates/cluster/gateway/src/transaction/written.rs), with only its guard, unless the transaction has no effect at all.

Its stage is not counted among the table's guarded commits. A `TRUNCATE` that deleted nothing and has committed first changes nothing that the second depends on, so they have the effect of running in that order. That also leaves the rules of the log as they were.

**The test.** `test_two_reloads_of_empty_tables_do_not_mix` in [`test_exact_conflicts.py`](../tests/tables/test_exact_conflicts.py), which fails on 7deaab8c.

**The cost.** One more stage for each such table.
