# A node that reaches only some of its peers stalls the cluster

**This is fixed for routers, workers, gateways and [brokers](#a-broker), if there is [one to spare](#what-remains).** No answer was wrong, and no record was lost.

**How it showed.** Each of these lasted as long as the links were cut, while `skewproof.nodes` showed every node as up and healthy ones were to spare.

| case | the cut | what stopped | now |
|---|---|---|---|
| `router` | One of two routers reaches only one of four workers. | Every view. Input was refused after 3 s. | The router loses its partitions. |
| `gateway` | A gateway cannot reach one worker. | That gateway's reads of the worker's cells. | The worker is evicted. |
| `worker` | A worker cannot reach the gateways. | Every gateway's reads of its cells. `/readyz` stayed 200. | The worker is evicted. |
| `drain` | No other worker reaches one worker. | Draining a third, which needs a migration. | The unreachable worker is evicted. |

**The cause.** The coordinator replaced only a node that was silent, that fell behind while others moved on, or that reached no worker at all.
Nodes did not report which peers they failed to reach, so nothing said which end of a bad link to give up.

**The fix.** A node [watches](../crates/cluster/net/src/peers.rs) a peer while it waits for something from it, and names it in its heartbeats if it stays silent.
The leader has both ends ping each other, and some other nodes. It calls the link [broken](../crates/cluster/coordinator/src/detecting/links.rs) once one end has heard nothing at all for eight more steps of 250 ms.
A step passes only when *both* ends have read all their messages. So a peer that is paused, dead, restarting or starved breaks no link, and nor does a link that is merely slow.
A peer counts as heard while a long message of its own [is still arriving](../crates/cluster/net/src/tcp.rs). Without that, one read of 15 MB at 20 Mbit/s got a healthy worker evicted.

The leader then [chooses](../crates/cluster/coordinator/src/detecting/cover.rs) whom to do without: the node with most bad links, and among equals a router before a worker before a gateway. It keeps the last router,
the last gateway and half of the workers, and chooses again if a spare dies. It keeps a worker whose cells [might not fit](#half-full-workers) on the others: without that, a gateway's bad link got a view suspended.
A gateway that is left with a broken link answers `/readyz` with 503. The ends go on pinging, and a node comes back when
its links have worked for 2 s. That doubles with each failure, up to 64 s.

An idle cluster also cuts versions quickly for a moment after a draining worker's cells have moved. Releasing them took over 3 s, which made the `drain` case take 11 s.

**The test.** The cases of [`test_partial_links.py`](../tests/recovery/test_partial_links.py), the fault scenario `drawn-links`, the simulator's
[`bad-links`](../crates/testing/simulator/src/bad_links.rs), and [`links_tests.rs`](../crates/cluster/coordinator/src/detecting/links_tests.rs) for the nodes that must *not* be left out.
The test in `tcp.rs` sends a message slowly.

**The cost.** Messages have format 16, so all nodes must be upgraded together. Nothing stored has changed. A broken link stalls what depends on it for 3 to 5 s. A worker that is evicted for a link is
lost like a dead one: its cells are rebuilt on the others, which need the memory for them, and transactions that read them fail. That happens even if the link's other end was at fault.

## Half-full workers

**How it showed.** With four workers at 60% of their `--memory-limit-mib`, one that reached no gateway stalled reads for as long as its links were cut.

**The cause.** No worker was evicted for a link while any held over half of its limit. A recovery puts a lost cell on one worker, whole, and that worker would have been at 120%.

**The fix.** Workers report their limits, and the leader [works out](../crates/cluster/coordinator/src/nodes/room.rs) whether each that stays would be under 95%. If the lost cells fit as they are, it evicts as usual.
If they fit only when the large views are spread over the remaining workers, it detaches those views in the same entry as the eviction, so they are built again under a plan for fewer workers.
No second worker goes for a link until they have caught up, since their size is not known meanwhile.

**The test.** The case `half_full` of [`test_partial_links.py`](../tests/recovery/test_partial_links.py), which also reads the large view afterwards, and `links_tests.rs`.

**The cost.** All of such a view's cells are built again, and it cannot be read meanwhile. A heartbeat has the limit in place of a flag.

**Second copies.** At first this also detached a view with `replicas = 2`, which the eviction alone leaves whole. With its input trimmed and all its checkpoints damaged, such a view was lost for good.
It is now detached only if the log could rebuild it, and otherwise the cluster waits. [`decider_tests.rs`](../crates/cluster/coordinator/src/decider_tests.rs) tests that, and has the wait as an expected failure.

## A broker

**How it showed.** A broker that only the other brokers could reach stalled every partition that it led, and with the control partition everything. Kafka keeps a leader
that its followers can reach, and the [guard](../deploy/kafka/guard/Reach.java) asked only other brokers.

**The fix.** Once a request to the log has taken half a second, a node [tries](../crates/storage/log/src/kafka/complaints.rs) each of the log's brokers. If just one fails, it tells
the others, and goes on until [it is answered](bug-silent-broker.md). The complaint is a request to describe a topic that does not exist, so it needs no other port or login, and plain Kafka ignores it.
The accused broker's [guard](../deploy/kafka/guard/Complaints.java) asks the others what they have heard. After 2 s of complaints it stands aside, until there has been none for 3 s.

A complaint may be false, or the fault may be the node's own. So it is heeded only while every other broker is in service and every partition has two others in sync, and the broker returns
as soon as that is no longer so. A guard says that it is out of service before it asks the others for the last time, so two cannot stand aside together.

Two other ways were rejected:

- A broker could stand aside when no client talks to it. But it cannot tell that from leading only idle partitions, nor find out when to come back.
- Another broker could move the leaders by reordering replicas. But the guard's [elections](../deploy/kafka/guard/Elections.java) rely on that order, and a late reordering could elect a copy that is behind.

**The test.** [`test_kafka_complaints.py`](../tests/kafka_log/test_kafka_complaints.py) cuts the links of the first broker, and of the one that leads the control partition. It also accuses every broker falsely, and kills one meanwhile.

**The cost.** The cluster stalls for about 6 s, and again if the links are still cut when the broker next leads. One node's bad link, or [anybody who may write to a log](bug-strangers-complaints.md), can keep one broker out of service.
New entries are then on two disks, and if another broker fails, appends wait for that one to return. Each guard asks each other for complaints four times a second.

## What remains

**A broker stays** while another is down or behind, or if it holds a partition of any topic with fewer than three replicas, which would stop without it
(see [`test_known_issues_links.py`](../tests/known_issues/test_known_issues_links.py)). Mend the link or stop that broker.

**Without a spare,** the cluster waits. If the only router or gateway loses most workers, it is shown as `cut off`, and the workers stay. It also waits if only a worker could go and its cells might not fit.
That includes a large view whose plan copies rows between cells, or splits a hot key, since its size under another plan is not predicted. The same file of tests shows that. It also includes a large view with second copies whose input has been trimmed. A link that loses most packets but lets a message through every few seconds counts as working.
