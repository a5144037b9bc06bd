# A large commit that saved nothing blocked its table for a minute

**Found by** a tester (a model).

**How it showed.** A reload of 80 MB timed out, or lost its gateway. An `UPDATE` of the table then waited for 60 s, and failed with `40001`.

**Cause.** The discard could be logged before the stage had landed, and the deadline was a second later for each MB.

**Fix.** A stage is discarded only once its append has ended. It lives 10 s, whatever its size, and its gateway renews it through the control log. There a renewal, a decision and the deadline have one order, so no router discards a stage that is then committed.

**Test.** `test_a_large_commit_of_a_lost_gateway_fails_no_update` in `tests/tables/test_commit_outcomes.py`, and `crates/cluster/control/tests/announced_commits.rs`.

**Cost.** One control entry every 3 s for each stage that waits so long.
