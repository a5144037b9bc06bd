# A sink that was behind at a replacement lost later versions

**Found** by a tester (a model) in a record of clients' requests.

**How it showed.** A sink was still retracing after a worker's restart when its table gained a column. The view was then suspended for 30 s. The receiver got a gap in place of the rows that came and went meanwhile, and the log spoke of trimmed records.

**The cause.** Each view that a sink may read keeps its last checkpoint from before the sink's place. The table's successor had none so old, so it kept nothing for the sink, and its early checkpoints were pruned. When the sink came to its versions, there was nothing to start from.

**The fix.** Such a view [keeps its oldest checkpoint](../crates/cluster/control/src/trail.rs). Pinning for views that are still being built is not needed, since the old view answers for those versions.
It changes what a log's entries do, so it is a rule that a leader logs, and logs of format 27 replay without it.

**The cost.** One more checkpoint of such a view stays in the store while its sink is behind, which is five minutes at most.

**The test** is the first of `trail.rs`. Its second half runs without the rule, and shows the loss. The tester's script was run again, and passed.
