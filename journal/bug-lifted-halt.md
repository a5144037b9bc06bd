# After a lifted halt, a new stream inherited a lost one's records

**How it showed.** A tester (a model) set the control partition back to before a `CREATE STREAM`, and lifted the halt. The next stream's records were acknowledged and discarded as repeats, and a view counted the lost stream's records as its own.

**The cause.** The lost stream's id was given out again, while the input still had its records.

**The fix.** Ending a halt for lost control entries leaves out the next 65,536 ids, so the lost ones count as dropped. Finding the highest id in the input would have meant reading all of it.

**The test.** `test_a_stream_after_a_lifted_halt_inherits_nothing_from_a_lost_one` in [`test_identity.py`](../tests/recovery/test_identity.py).

## Lost columns, and a second lift

A lost `ADD COLUMN` left its slot to the next one, which showed the lost column's values. And a log that was set back twice to one copy skipped the same ids twice.

So a lift now [reads the input](../crates/cluster/follower/src/strays.rs) after the newest cut, which is all that can have lost definitions. It logs the highest id there, and each stream's slots that the catalog lacks.
A later `ADD COLUMN` takes the lost slot of its name and type, and otherwise one beyond them all.

| Option | Verdict |
|---|---|
| Skip some slots blindly, as for ids | A stream has few. And the likeliest next statement is the lost one again, whose confirmed values would then be gone. |
| Take a value only if its entry has the column's name | A view may learn of a renaming later than the writers do. |
| **Read the input** | Chosen. A lift takes as long as reading what came after the remaining entries. |

Lost columns get their values back only if they are added in their first order. [`test_lost_definitions.py`](../tests/recovery/test_lost_definitions.py) was seen to fail without this.
