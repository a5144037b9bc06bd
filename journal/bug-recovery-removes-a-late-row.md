# A recovery removes a row that came after its deletion was forgotten

**How it showed.** A table had a version column and `remember_deletions = '1 second'`. A row of version 5 was deleted. Some seconds later the key was
inserted with version 1, and reads and a view both showed it. After every node was killed and started again, the row was gone, with no input in between.

**The cause.** A cell that was being built forgot no deletions, because its history comes in any order. So when a recovery was given both
the deletion and the later record, the deletion won. A replay could not have done better: it did not know in which version a record had been, and it combined the records of many.

**The fix.** The control state divides a table's input into [eras](../crates/cluster/control/src/eras.rs) of a quarter of `remember_deletions`, and keeps the offsets at which each began.
A deletion is forgotten when the fifth era after its own begins. Routers mark records with their era, and a replay never combines two eras.
A cell that lacks history [sets aside](../crates/engine/join/src/deletions.rs) the rows of a key that are of different eras, and applies them in order once all have come.
The rows that a cell gains in a migration are treated in the same way.

**The tests.** `tests/tables/test_forgotten_deletions.py` has the case above. It also sends random late puts and deletions, and compares the rows before and after the loss of a worker and a restart.

**The cost.**

- The stored format is now 24, and that of messages 15. The control state holds a list of offsets for each era of each table that has a version column.
- A deletion is remembered up to a quarter longer, and for at least 0.4 s. An era's deletions are all forgotten in one version.
- A table forgets nothing while its checkpoints are more than 256 eras behind.
- A build holds one more row for each existing key and each era in which it changed, and applies them in its first readable version. With 3 million keys, a million changes a second and a busy machine, the slowest write of a run with a dozen migrations took 1.1 to 1.6 s to show, against 0.2 to 0.3 s before.
  At first it held every change, about 110 bytes each, so that a replay's memory grew with the log. `test_a_replay_takes_memory_for_the_keys_that_changed_and_not_for_every_change` guards against that.

## Old eras

**How it showed.** The same row was removed when all the table's checkpoints were lost more than 256 eras later, and the table was built from the log.

**The cause.** Eras that the checkpoints had passed were dropped once there were 256, although the log was still whole. The dropped eras counted as one.

**The fix.** No era is dropped while the log holds all the table's records. To keep the control state small, eras double in length once 1,024 are kept, and again after every 512 more.
Keeping old eras in the checkpoint store would not do, since they are needed just when that is lost.

**The tests.** `tests/tables/test_old_eras.py`, and the unit test in `eras.rs` for the bound.

**The cost.** No format has changed. A table that is written to for a year, in a log that is never trimmed, keeps about 3,500 eras with the default of an hour, and under 11,000 with any setting.
Such a table remembers a deletion for up to 1% of its age if that is longer than `remember_deletions`, and so uses more memory. With the default, that begins after ten days. It ends when the log is trimmed.
