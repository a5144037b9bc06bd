# A planned stop lost a table whose checkpoint had unnoticed damage

**Found by** a tester (a model), who flipped a bit in two objects of each stripe, and sent a half-full worker SIGTERM. A table of trimmed input was then suspended for good.

**Cause.** A worker whose cells fit nowhere else [exited at once](bug-restart-rebuilds-views.md), though it had the only good copy. The janitor reads 1.5 MB a second, so it had not met the damage.

**Fix.** Before such a worker goes, the leader [reads back](../crates/cluster/coordinator/src/nodes/farewells.rs) just what its recovery would read. Damage has the view saved again in full.
If the store itself fails, the worker hands its cells over after all, however full the others are.

**A second cause,** which the new simulation found in three seeds of 24. The stopped cell's parts were sound, but the janitor then met damage in *another* cell's part.
That made the whole checkpoint unusable, so the view was suspended, which dropped the other cell, whose rows were in no good checkpoint. A crash could do the same.
A recovery that has nothing else now tries a misread checkpoint, and gives it up only if the parts that it needs read wrongly.

**Tests.** The simulator's [`full`](../crates/testing/simulator/src/full.rs) damages the store before each stop, or takes it away. It was seen to fail without the reading back, without the hand-over, and without the second fix. The tester's script holds.

**Cost.** The leader reads the stopping process's share of the store once, unless the log still has all its input.

## What remains

Reading back ends after 35 s, since a supervisor kills the worker soon after its minute. A second tester (a model) showed with a slow store that damage in the rest still lost the view.
The unread checkpoints are now put in doubt then, so the cells are exported. That tester's script, `stop_skips_read_back`, failed without this and holds with it. No Rust test forces it.

**That is done only for up to 1 GiB of saved rows in a process.** More could not be exported in the time that is left, and trying would bring back the collapse for every large cluster. The leader then only warns.
At 100 MB a second, that begins at 3.5 GB. The cure to try is to keep a worker's segments on its disk through a restart, and to fall back on them.
