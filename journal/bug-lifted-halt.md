# After a lifted halt, a new stream inherited a lost one's records

**How it showed.** A tester (a model) set the control partition back to before a `CREATE STREAM`, and lifted the halt. The next stream's records were acknowledged and discarded as repeats, and a view counted the lost stream's records as its own.

**The cause.** The lost stream's id was given out again, while the input still had its records.

**The fix.** Ending a halt for lost control entries leaves out the next 65,536 ids, so the lost ones count as dropped. Finding the highest id in the input would have meant reading all of it.

**The test.** `test_a_stream_after_a_lifted_halt_inherits_nothing_from_a_lost_one` in [`test_identity.py`](../tests/recovery/test_identity.py).

**What remains.** A lost `ADD COLUMN` leaves its slot to the next one. And if the lost entries span a few checkpoints, the log names only checkpoints that have been deleted, so a view of trimmed input never comes back.
The store's newer checkpoints cannot be found without the entries that list them. Only a backup helps then.
