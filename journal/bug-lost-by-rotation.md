# Confirmed inserts vanished while their table was rotated

**Found by** a tester (a model).

**How it showed.** With no fault, a job renamed a table aside, and then copied and dropped it. About two confirmed `INSERT`s of each rotation were in no table. With a late control entry, a `SERIALIZABLE` commit also succeeded into a table that had been archived and dropped.

**Cause.** The gateway checked the name some time before the commit took effect, and the copy could read a version that lacked a commit which was already decided.

**Fix.** The entry that [decides a commit](announced-commits.md) names its tables, and is refused if one has lost its name. A read waits for the decided commits of its relations.

**Test.** `test_a_late_commit_enters_no_table_that_has_lost_its_name` in `tests/tables/test_commit_outcomes.py`, whose case of two relations was seen to fail on 7deaab8c, and `crates/cluster/control/tests/announced_commits.rs`.

**Cost.** That of [announced commits](announced-commits.md#cost).
