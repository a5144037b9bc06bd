# A producer of other keys failed a reload

**Who found it.** A tester (a model).

**How it showed.** `TRUNCATE; INSERT; UPDATE` waited 60 s and failed with `40001`, while a producer put other keys. The `UPDATE` touched only a row that the transaction had just inserted.

**The cause.** A claim's keys had two jobs: other commits of them wait, and a put of one breaks the claim. A reload must make all commits wait, so it claimed every key, and every put broke it.

**The fix.** A claim has a [`Reach`](../crates/storage/input/src/guard.rs). A reload's holds back all the table's commits, and names only the keys of stored rows that it read.

**The tests.** `a_claim_on_a_table_holds_every_commit_back_and_is_broken_only_by_its_keys` in [`repeats.rs`](../crates/storage/input/tests/repeats.rs), and `test_producers_of_other_keys_do_not_fail_a_reload_that_updates_its_own_rows` in [`test_exact_conflicts.py`](../tests/tables/test_exact_conflicts.py).

**The cost.** A byte in each claim, in format 28.
