# A view that had not grown was suspended for the memory of its own migration or resync

**How it showed.** A tester of the operator's tools kept a view at 70% of its `memory_limit`. Adding or draining workers suspended it, and with a retention it was then lost.
So did a resync, after a worker's restart or a change of the `on_error` above it. On workers that were 70% full, a resync also reached their own limit.

**The causes.** Each worker reports the larger of a view's old and new cells, and the coordinator added those up, so a row counted twice if it moved between workers. Just after the hand-over,
an old worker's last report still had it. And what a resync holds while it compares rows counted as the view's own.

**The fixes.** While a view has both old and new cells, [the coordinator](../crates/cluster/coordinator/src/remedies/lag.rs) counts half of the sum. It ignores sizes that were reported under an earlier layout.
A resync's rows [count against no limit](../crates/cluster/worker/src/hosted.rs), like a migration's copy.

**The tests.** [`test_passing_memory.py`](../tests/isolation/test_passing_memory.py).

**The cost.** A view that really grows during a build can reach twice its `memory_limit` or its owner's quota, until the build ends. During a resync a worker can pass its own limit by the size of the rows that
the view reads from other views. Operators were already told to leave that much room. No format changed.
