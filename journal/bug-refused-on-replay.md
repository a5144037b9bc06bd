# Tables came back empty, because an old definition was now refused

**How it showed.** An earlier build had accepted [a replacement under `TABLE(TUMBLE(...))`, and a plain view with `TABLESAMPLE` after `TUMBLE`](bug-time-window-sources.md). Two tables were made after them.
The build that refused those statements started on the same log, and both tables were empty. That build was never released.

**The cause.** A start applies every logged definition again, and each takes the next ids. Only a materialized view keeps one id when it fails.
So every later stream had another id than its records.

**The fix.** Old entries are applied as they were logged, which leaves out the new refusals. A gateway still makes them before it logs anything.
One of them, of a double as the range of a `NUMERIC`, came with [another fix](bug-numeric-frames.md).

**The test.** `old_definitions.rs`.

**The cost.** No format changes. What an old log holds is not mended: its materialized view still ignores its sample, and its replacement stands. Reading such a plain view is refused.
A plain view that renames the columns of a window of time is refused with 55000 while those columns are being replaced.

## New definitions were then applied by the old rules, and old renames by the new

**How it showed.** Only the gateway checked such a reader, so one that was created while the replacement was on its way to the log took the other columns.
And an old `ALTER VIEW ... RENAME` was replayed by the new rule. A plain view whose `TUMBLE` had been left with the old name then followed the rename, so a materialized view that had been built from it changed its source at the upgrade.

**The cause.** The log did not tell new definitions from old ones.

**The fix.** A gateway logs each definition but a drop under the [premise](../crates/cluster/control/src/premises.rs) `Valid`. Such an entry is applied under all the rules, so the later of the two statements fails with its usual error.
Any other entry is applied under the old ones, which now include the old rename. The entry alone decides, so a replay and a snapshot agree.

**The tests.** [`test_delayed_replacement.py`](../tests/views/test_delayed_replacement.py), and the last two of `old_definitions.rs`.

**The cost.** The stored format is still 25, and snapshots are as they were. An earlier build cannot read a log to which this one has added any definition, as was already so for [drops](bug-delayed-drop.md).
A plain view that an old rename left with the old name keeps it, as it did before the upgrade. Create that view again.
