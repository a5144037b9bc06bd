# A gateway's restart, or a slow reader, got a busy view suspended

**How it showed.** A tester of the operator's tools restarted an idle gateway. A view that had a fixed set of keys, and half of its `memory_limit`, was suspended, and with a retention it was then lost.
So it was on workers that were 37% full. A slow view had the same effect on the view that it read.

**The cause.** Cells keep undo records for up to 256 versions for a gateway that is silent, and for up to 1,024 for a reader that is behind. Those counted as the view's own size.

**The fix.** Beyond their first page, undo records [count against no view's limit](../crates/cluster/worker/src/cells.rs). When they help to fill a worker, [those who hold them give way](../crates/cluster/coordinator/src/remedies/old_versions.rs):
gateways may hold 64 versions, and a reader that is further behind is detached, and suspended the second time.
A tester of the fix found that with twelve such readers none held enough to be blamed, and a worker reached ten times its limit. What counts as much now falls with the number of views.
It also took a migration's second copy for undo records, and set back a reader that was only a little late. So workers now report those records apart.

**The tests.** [`test_old_versions.py`](../tests/isolation/test_old_versions.py), and one in `old_versions.rs`.

**The cost.** A worker can pass its `--memory-limit-mib` by the undo records of 64 versions, or reach about twice the limit if it has many late readers. On a full worker, subscriptions of a gateway that falls further behind must start again from a newer version.
A reader that is late only for want of CPU time can be set back too, where its source used to be suspended. Undo records count against no quota, so without a limit on the workers only the 1,024 versions bound them.
A view's `state_bytes` can be above its `memory_limit`. Heartbeats have one more field, so the format of messages changed.
