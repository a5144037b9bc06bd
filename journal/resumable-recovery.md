# A recovery that keeps its progress

**Decision.** A recovery goes on when it loses a node. A cell sets aside the rows that come from another node until it has all of them, so any node can deliver a
source again. All workers share the reading of a checkpoint, and the store may be several servers. On VMs, twenty cells of a 26 GB view came back in 1.8 to 2.2 s,
where 32 GB had taken 8.1 and 12.9 s. After every node was killed, answers returned in 33, about 19 and 36 s, so **the target of 30 s was missed in two runs of three**.

## Taking over a source

A cell told a repeated load from a new one only by its number, so a source could not move to another process.

| option | verdict |
|---|---|
| Make each source's pieces a function of the build, and skip those that the cell has | Easy for a checkpoint. But a replay comes partly from a router's cache, which no other router has, so the fast path would be lost. |
| Drop only the cells that the lost source was feeding | A router feeds all of them. |
| **All or nothing for each cell and source** | Built. It needs no agreement on order. It costs memory for the rows that are set aside, so past 128 MB a cell inserts them, and a loss then aborts the build as before. |

A cell's own saved rows, which are most of it, are read on its own worker and are never set aside. A new cell whose worker is lost is simply left out, and the next recovery builds it.
The simulator's `takeover` scenario covers both.

## Where the time went

We expected to have to split a lost cell among survivors, since one thread inserts it. The VMs showed otherwise: a cell of 130 MB is inserted in about 1.5 s. The first run,
on the cluster that [the next entry](replicas.md#one-copy-against-two) describes but with one S3 server, was slow for three other reasons.

| cause | change |
|---|---|
| Hot-key splits change every few seconds. A split that ends may have left rows in any cell, so most of the checkpoint has to be searched, and twenty workers did all of that. | Every survivor searches a share. |
| One S3 server was the limit. A checkpoint took over 20 s, each loss cancelled the next one, and its disk filled. | `endpoint` may list several servers, and objects are spread over them by a hash. |
| The checkpoint was then over a minute old, and the routers' caches held 20 s. | A cache may grow to 1 GB. |

We changed all three together, and do not know each one's share. Cells are still not split.

After a full outage, the workers were two thirds idle while they read 5 to 6 GB from four small servers, so the store seems to set that time. The three figures above are for
32, about 30 and 39 GB, with no input flowing, and include one scan of the view. Before the last we enlarged the server's read buffer, which did not help.
`benchmarks/recovery.py` plots the time against state on one host. With 20 workers on a host at a load average of over 200, the loss of a tenth
cost 2.7 s at 1.1 GB and 7.1 s at 4.4 GB, and the loss of every node 4.3 and 9.2 s. The read alone took 1.2 and 3.2 s. It has not yet been run at larger sizes.

## A store that is only busy

A build that had waited 5 s for one blob used to give up on the store, and replay the whole log if that was still there. In one run the store was merely slow,
and the replay took 24 s. A build now also waits for about as long as the replay would take. Workers also stop saving a checkpoint as soon as an eviction has cancelled it, since
those writes compete with the recovery's reads.

## A broker with a slow disk

The guard now [does what the trial did](losing-a-machine.md#a-broker-with-a-slow-disk), with the safeguards listed there. We capped one broker's VM at 100 disk operations a second for 15 s, at 2M events/s.
An fsync then took 300 to 400 ms. The guard stood aside within 0.8 s each time, and came back about 3 s after the cap was lifted.

| how it stands aside | p99 in the worst second | p99 under 2 s again after |
|---|---|---|
| It holds its heartbeats back, and Kafka fences it 2 s later. | 8.6 s, and 13.9 s just after a recovery | 6 s, and 13 s |
| **It asks to be fenced in its next heartbeat.** | 10.1 s, in a run that was disturbed by other faults | 10 s |

So the stall no longer lasts for as long as the disk is slow, but **it is far from the 3 s that we hoped for**, and asking to be fenced showed no gain. We kept it because it is simpler. We have not
found where the rest goes. In both runs of the first row the coordinators changed their leader, so appends to the control log were stuck for seconds. The slow node is also one of
Kafka's controllers, and we did not record whether it was the active one.

**The window was too short.** At first 0.7 s of slow fsyncs were enough. On a host with ten times more runnable threads than cores, and no slow disk, brokers then
stood aside in ten of about twenty fault scenarios, some of them three times in a minute. One stalled fsync was enough. Each of those is a failover, on a machine that is
already short of time. The window is now 2 s. That should add 1.3 s to the figures above, which have not been measured again.

### An election that a slow disk cannot finish

The guard's test, which slows one node's fsyncs to 300 ms and then kills another, once found no controller for good. The epoch had reached 50. A voter records the new epoch and then its vote,
with two fsyncs each, so its answer took 1.2 s. We had cut Kafka's election timeout to 500 ms, which it draws up to twice that, so the candidate had always moved on to the next epoch.
The test needs an election only in some runs, which is why it had passed before. So we killed the active controller of many clusters, side by side on one host, each with one slow survivor:

| election timeout | elected within 12 to 30 s | time to a leader | with no slow disk |
|---|---|---|---|
| 500 ms | 31 of 46 | 3.3 to 5.0 s | 1.3 and 1.5 s |
| **2,000 ms**, and the same for a request | 12 of 12 | 3.6 to 7.4 s | 0.8 to 1.0 s, in four runs |

A split vote now costs 2 to 4 s. A disk whose fsyncs take a second would still prevent an election. We first concluded that no timeout helps, because our trials edited a file that is written anew at each start.
