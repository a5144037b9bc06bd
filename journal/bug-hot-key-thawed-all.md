# One record thawed all the frozen rows of its key

An independent tester (a model) found this.

**How it showed.** A view held a job of three million tasks, nearly all frozen, on a worker with a limit of 32 MiB. One more event of that job
took the worker past 400 MB. The view was suspended, and every `RESUME` failed in the same way. A recovery of a view that reads a table, and a
`TRUNCATE` of a frozen table, also thawed everything in one version.

**The cause.** A change was joined only once all its partners were hot, and rows froze only at the end of a version.

**The fix.** A cell counts what it thaws. After each quarter of its allowance, or 16 MiB if that is more, it
[frees what no version can see, and freezes rows again](../crates/engine/join/src/cold/relief.rs). A change that reaches more frozen rows than
that is [joined with a few blocks at a time](../crates/engine/join/src/cold/fan_out.rs).
A worker's ten seconds for freezing now start after such a version.

**A failed attempt.** The first form covered only stars, and the tester's views are none.
[Other joins of two sources](../crates/engine/join/src/cold/borrowed.rs) now search copies of the frozen blocks. In the tester's script the
worker then stayed under 240 MB.

**Searches of three or more sources** were cured later. The source with the most frozen partners is borrowed from, and the others thaw as usual, again after each relief.
`so_does_one_in_a_search_of_three_sources` was seen to fail without that. Leaving out either thaw of the others fails the random histories, or the test of changes that follow a debt.

**The tests.** `an_event_of_a_key_with_many_frozen_rows_thaws_only_a_few_at_a_time` in [`frozen.rs`](../crates/engine/join/tests/model/frozen.rs).
The model's random histories now also run with steps of as little as one row.

**The cost.** Each event of such a key reads all its frozen rows and writes all its results again, and its version waits for that. Freezing in the middle of a
version does not spare the rows that were written lately. The effect on throughput was not measured.

## What remains

- A key's own row that leaves a range still thaws all its partners at once. `so_does_one_that_leaves_a_range` is the expected failure.
  Allowing debts during an expiry cured that test and passed the random histories with ranges. It was not kept, since relief would then freeze rows that are due, in the middle of the main job's steps,
  and neither that cost nor prepared steps were checked.
- If two sources of one search both have very many frozen rows under a key, the smaller thaws whole.
- A cell that kept its rows through a resync compared them all in memory. [That has since been bounded](bug-resync-holds-a-table.md).
