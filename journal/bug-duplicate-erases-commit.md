# A discarded repeat erased a confirmed SQL write

**Who found it.** A tester (a model).

**How it showed.** A producer sent its old numbers again, with one new record after them. Meanwhile transactions moved 10 from one of its rows to another table. `COMMIT` succeeded, the other table gained 10, and the row kept it too, in 36 to 38 commits of 40. No node had a fault.

**The cause.** A put that comes after a stage replaces that stage's row. If any record of a request was new, the duplicate filter told the stages of *all* the request's records. So a repeat, which entered nothing, still took the staged row out. It broke claims in the same way, which could make an `UPDATE` wait and fail.

**The fix.** [Stages and claims](../crates/storage/input/src/claims.rs) are told only of the rows that entered.

That changes what a log means, and a view that is built from an old log must equal the table that was built from it before. So the old messages keep their codes and their rules, as `Guard::EarlierStage` and `Guard::EarlierClaim`, and gateways write new ones. A switch for the whole partition would not do: a replay starts at its stream's birth with no state, and might not have met the switch. Checkpoints are encoded by position, so which rule each open stage follows is saved after everything else.

Every SQL write is now a stage and its end. Those would soon push a producer's entry out of the 4,096 ids by which the filter knows an entry that the log repeats. So new stages have a list of their own, and their ends need none.

**The tests.** [`repeats.rs`](../crates/storage/input/tests/repeats.rs) runs each case under both rules. `test_a_producer_that_sends_old_numbers_again_erases_and_fails_no_commit` is in [`test_exact_conflicts.py`](../tests/tables/test_exact_conflicts.py), and fails on 7deaab8c.

**The cost.** Three new variants in the input log, which are part of format 28, and up to 36 kB more in a partition's checkpoint. A producer's records do no more work unless their table has a stage or a claim.
