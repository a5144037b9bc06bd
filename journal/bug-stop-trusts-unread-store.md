# A planned stop lost a table whose checkpoint had unnoticed damage

**Found by** a tester (a model), who flipped a bit in two objects of each stripe, and sent a half-full worker SIGTERM. A table of trimmed input was then suspended for good.

**Cause.** A worker whose cells fit nowhere else [exited at once](bug-restart-rebuilds-views.md), though it had the only good copy. The janitor reads 1.5 MB a second, so it had not met the damage.

**Fix.** Before such a worker goes, the leader [reads back](../crates/cluster/coordinator/src/nodes/farewells.rs) just what its recovery would read. Damage has the view saved again in full.
If the store itself fails, the worker hands its cells over after all, however full the others are.

**A second cause,** which the new simulation found in three seeds of 24. The stopped cell's parts were sound, but the janitor then met damage in *another* cell's part.
That made the whole checkpoint unusable, so the view was suspended, which dropped the other cell, whose rows were in no good checkpoint. A crash could do the same.
A recovery that has nothing else now tries a misread checkpoint, and gives it up only if the parts that it needs read wrongly.

**Tests.** The simulator's [`full`](../crates/testing/simulator/src/full.rs) damages the store before each stop, or takes it away. It was seen to fail without the reading back, without the hand-over, and without the second fix. The tester's script holds.

**Cost.** The leader reads the stopping process's share of the store once, unless the log keeps all its input for good.

## A slow store

Reading back first ended after 35 s, since a supervisor kills the worker soon after its minute. A second tester (a model) showed with a slow store that damage in the rest still lost the view.
The unread checkpoints are now put in doubt then, so the cells are exported. That tester's script, `stop_skips_read_back`, failed without this and holds with it.

That is done only for up to 1 GiB of saved rows in a process, since exporting more would bring back the collapse for every large cluster. Above that the leader only warned, and the worker went.
A developer (a model) repeated the script with two workers of 1.1 GiB each, a store that gave 16 MB a second, and a light feed. The worker exited after 36 s, and the view was suspended for good.

**Cause.** A time limit decided when the only good copy went. The worker's own minute did the same, for a hand-over beside a failing store.

**Fix.** A larger checkpoint is read back for as long as that takes. The worker's minute does not run meanwhile, nor while it has a cell of a view that may have no other copy.
A long reading outlasts its checkpoint, so it [goes on with a newer one](../crates/cluster/transfer/src/checkpoint/read_back.rs), and skips what it has read and what has been written since the stop began.

Reading back was also skipped while no input had been trimmed yet, though the first trim can come before the recovery meets the damage. That was a tester's lead, and was not seen on real processes. It is now skipped only if no stream has a retention.

**Tests.** [`decider_full_tests.rs`](../crates/cluster/coordinator/src/decider_full_tests.rs) has the small case, the large one, the untrimmed one and the leader's word. [`leaving.rs`](../crates/cluster/worker/tests/leaving.rs) has the worker's minute. All but the untrimmed case and the minute were seen to fail with their fixes undone.
In the large run the worker now stays for over two minutes: the damage is found, the cell is handed over, and the view is exact. That is one run.

**What went wrong.** In an earlier run the worker had not gone after 400 s. By reading, each attempt to repair the damaged pack outlasted the checkpoint that it was then reported in. Damage is now remembered too.

**Cost.** Such a stop takes as long as one reading of the process's saved rows. At 100 MB a second, that passes 35 s from 3.5 GB.

## What remains

A supervisor that kills the worker first, as systemd does after 90 s by default, makes it a crash. So does the loss of the leader for over 2 s meanwhile. Damage beyond parity then costs what it does [in any crash](limits-that-remain.md).
