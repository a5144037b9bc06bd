# One node that could not read the store held up a recovery

**How it showed.** A tester of the operator's tools restarted one of four workers on a mount point without its disk. Every view whose input had been trimmed then stayed `lagging`. Every node was `up`, and only that worker's own output said why.
A router in that state stopped its partitions.

**The cause.** A node that is given a checkpoint to read tries for ever. The coordinator replayed the log instead if it could, and gave the reading to another node only if the first was lost.

**The fix.** A node's heartbeats now report a read that has been failing for 5 s, or has hung for 60 s, and `skewproof.checkpoints.error` names the node. If the leader's janitor found the store sound in the midst of those failures,
the node is [shut out](../crates/cluster/coordinator/src/detecting/store_access.rs): a worker gets no new cells, a router loses its partitions, and a build that waits for either is given up and started again.
The source is not taken over, because a living reader may have delivered straight into its own cell, with no mark by which those rows could be discarded.

A store that is only slow fails no read, and one that is down for everybody fails the janitor too, so [such a recovery keeps its progress](resumable-recovery.md). So does one that has no other node to use.

**The test.** [`test_store_access.py`](../tests/storage/test_store_access.py), for a worker and for a router.

**The cost.** Heartbeats have two more fields, so the format of messages changed. A build that is given up loses what it had loaded.
After a relapse the node stays out, and the error stays, for at least a minute or until it is restarted. That time doubles with each further one, up to 16 minutes.

## A node whose requests hung was found out late, and let back unmended

**How it showed.** A tester found that a node whose requests are never answered was found out only after 62 s. Such a router stopped the views for that long again each time it was let back.

**The cause.** A read that hangs looks like a large one from a slow store. And a node that had been shut out read nothing, so its time ran out whether or not it had been mended.

**The fix.** Once a read has taken 3 s, or is failing, the node [asks for the marker](../crates/cluster/transfer/src/checkpoint/blobs.rs) every second until it has read any object at all. After 5 s of that it reports failures, even when its work has gone. It stays out for as long as it does.
A tester of this fix held two workers' requests for 12 s. They stayed out for a minute, in which a view that did not fit on the others was suspended. So the first time, a node now returns 5 s after its last failure.
Another tester saw a worker whose mount was empty for 13 s stay out for a minute all the same. One fault may count as two there, which we have not traced.

**The tests.** The last in [`test_store_access.py`](../tests/storage/test_store_access.py), and those in [`store_access.rs`](../crates/cluster/coordinator/src/detecting/store_access.rs).

**The cost.** One small request a second from each node that waits for the store. A node that alone gets no answer for 8 s is shut out, and a view that does not fit on the rest waits for its return. No format has changed.

## What remains

- A node is found out only by a read, which takes 5 to 10 s. A router that can read the marker but not the checkpoints stops its partitions for that long again when its time is up.
- If the leader cannot read the store either, routers vouch for it by reading its marker. Only a node that cannot read the marker is then shut out, since one that lacks other objects may not be at fault.
  To shut nodes out with nobody vouching would cost every recovery its progress in an outage of the store.
