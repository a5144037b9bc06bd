# Standby routers

**The problem.** Every version waits for every router, and only a dead one was replaced. A paused router or leader cost 1.8 s at 100,000 events/s, and a slow one cost as long as it was slow.
The replacement then read its partitions from the last checkpoint, which at the full feed takes seconds more. Shorter timeouts alone would fire all the time on a busy host.

**The design.** A second router reads each partition. It closes only versions that every worker already has, so its reader is exactly what a new router's would be after catching up.
Taking over is then the old code path, less the wait. A router is left behind when it lacks a version 0.3 s after its standbys had read it and had routed their own share of it.
A standby coordinator claims the lead after 0.5 s in which it has heard routers, but neither a heartbeat nor a decision of the leader.

Both rules compare a node with its peers, so a stall of the log or of the whole host blames nobody. The simulator's `sick` scenario checks that.

| Option | Verdict |
|---|---|
| Standbys send frames too when workers are overdue. | Not built. Deferred rows, strides and derived streams would each need a second sender. Moving the assignment costs one control entry, and reuses all their handling of a lost router. |
| Standbys are part of the logged layout. | No. Nothing that is stored depends on them, and each change would send a layout to every worker. |
| A standby that finds input lost halts the cluster. | No. It may have started from an old checkpoint that the partition's own router is long past. It gives up until the next checkpoint. |
| Any router that is behind is left. | No. Under overload that hands its work to peers that are as busy. A router that uses 70% of a core counts as busy, only one in four is left at a time, and patience doubles when the blame moves. |

Balancing now moves a partition only to a warm standby. That deleted the rule which delayed balancing until just after a checkpoint.

**What remains.** A router whose frames are lost on the way reports them as routed, so packet loss is only caught when it also delays its reading. A core that is slow but fully used passes for busy.
