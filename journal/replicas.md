# Second copies of cells

**Decision.** With `replicas = 2`, each cell has a twin on another machine that is sent the same frames and history. A reader asks one
copy, and the other if the first is slow. A worker that stays behind its twins for 400 ms has its copies dropped from the layout, so cuts,
credit and frames know nothing about replicas. On separate machines, a lost machine's copies were dropped in about 0.5 s, and the gateways' rounds went on 0.5 to 1.1 s after the loss.
**The target of 1 s in every second was missed**, and so was 5 s with one copy: see [the runs](#one-copy-against-two).

## The problem

[An earlier standby](recovery.md) took over only at the eviction, and was rejected because it saved two seconds. But with one copy, every step of
a loss is on the readers' path: 0.6 s to suspect the machine, the rebuild, and opening the searches again. And a machine that is only slow
is never evicted at all.

## How a reader takes the first answer

The two copies agree on every answer, but not on the messages that lead to it. History arrives in another order, so entries have other
numbers, and a scan's pages and a cell's own thresholds differ.

| option | verdict |
|---|---|
| Send every request to both, and use whichever reply comes first | Wrong for subscriptions and for a scan's later pages, for the reason above. It also doubles the reading. |
| Make the copies identical to the bit | They would have to insert history in one order, so each source would wait for the others. |
| Two complete sets of trackers on the gateway, one for each half of the machines | No pause at all, but twice the work on the gateway, which is the busiest thread of the cluster. Two slow machines in different halves would stall both. Not built. |
| **Ask one copy, and the other when the first is overdue** | Built. It costs nothing while the cluster is healthy. A one-off read really races the two. A subscription has to open its searches in the twin. |

A call is overdue by comparison with the other calls of its round, since a late version or a costly question delays them all. A subscription does not
move on time alone: the twin must first show that it has the version. Its patience doubles with each move, because opening the searches is itself slow, and
a fixed limit could send it back and forth for ever.

## How a slow copy is left behind

We first meant to keep two frontiers, one for the faster copy of each cell and one for the slower, so that a copy could fall behind and catch up.
Routers would then keep frames, and cells old versions, for the slower one, and a limit would still be needed. Dropping the copy is that limit with
nothing else. The price is that a stall of half a second costs a new copy, which is made in the background from the twin, as a migration would.

Under overload, dropping copies would add work. So a worker is left behind only for twins that are themselves near the newest version, the limit
stretches when hosts are starved, and it doubles whenever a drop costs a build.

A twin has its own cell id, and `Grid::cells` kept its meaning. So exports, checkpoints and the planner did not change, and a promotion is one assignment.

## What we got wrong

- **A promotion in a grid that is being built can send rows twice.** Exporters divide shared rows by where the new cells are, and each reads the layout when it starts.
  We found this by reading. A migration that loses a new first copy is therefore given up, and starts again at once.
- **A recovery began for cells that had a healthy twin**, when suspicion came 0.1 s before the drop. Seen on the VMs.
- **Twins were placed greedily**, so the last machine's cells found idle workers only on their own machine. Every new grid was followed by a build to move five twins.
- **A fixed patience of 300 ms made subscriptions change copies needlessly** on machines that were short of CPU time, and each change cost more than the wait.
  The patience is now at least the time that the last change took. We have not measured that on the VMs.
- **A machine that returned was given all its 40 copies at once.** Its six cores fell behind, and that cost more than losing it had: 6.6 s against 2.8. Cells now
  move back a fortieth of the grid at a time.

## One copy against two

    skewproof bench --cluster cluster.json --feed lifecycle --view task_peaks --preload 130000000 --retention 2m --check-rows 1000000 [--replicas 2]

The cluster had ten VMs of 6 cores with 20 workers each, three brokers, two VMs of gateways, two of routers, and four S3 servers (`s3s-fs`, in memory). Traffic
went through tunnels, and the VMs' speeds differed by a factor of two. The build was the development profile. The feed was 2M events/s under 400 dashboards.
Machines lost power or were paused in turn, some 30 to 35 s apart, and each returned after 10 to 12 s. Each row is one run. A local change to `bench` printed
the figures before checking the answers, and let the next run start meanwhile.

| run | copies | state of one copy | p99 in a calm second | the worst second at each loss, s | worst at any time | requests refused | answers |
|---|---|---|---|---|---|---|---|
| 1 | 1 | 26 to 37 GB | about 1 s | 4.2, 3.7, 4.6, 3.6, 4.4 | 5.6 s, as cells moved back | 0 | exact |
| 2 | 2 | from 26 GB | about 1.3 s | 2.8, 3.0, 3.9, 5.3, 2.4 | 7.7 s, in the builds that followed | 330 | exact |
| 3 | 2 | from 32 GB | about 0.8 s | 7.2, 8.7, 19.1 and at least 5.6 (four losses) | 19.1 s | 0 | exact |
| 4 | 1 | 34 to 39 GB | about 0.5 s | 10.9, 25.3, 21.6, 21.2, 13.4 | 25.3 s | 1,477, with a slow broker later in the run | exact |
| 5 | 1, of `peaks` | 15 GB | about 0.4 s | 31.2 (one loss) | 31.2 s | 8,785, with two slow brokers later | exact |

Runs 1, 2 and 5 were made before subscriptions had lanes and before scans stopped holding back versions. Runs 3 and 4 were made after. None had the planner's later
changes, so a plan was replaced every few seconds.

- **Opening searches in the new cells costs more than rebuilding them.** In run 1 twenty cells were back in 1.8 to 2.2 s. In run 4 they took 3.6 to 7.1 s, and the dashboards
  took far longer. In run 3 the gateways' logs show rounds going on throughout, yet every kind of subscription had a p99 of 11 to 17 s. We suspect that the scans of the new cells, which get one
  page in each round, took many versions. We did not prove it. This is the first thing to mend, for one copy and for two. [A later entry](ten-machines.md#losing-a-machine) does so.
- **One thread of each gateway was always busy** in run 2, and the calm seconds were already near the limit for two copies.
- **Two copies make every build dearer.** The second copy of a moved cell is filled over the network, so migrations took 5 to 12 s where they had taken 1 to 3. Filling
  it from the old twin, on the same worker, would avoid that.
- **In run 3 one cell lost both copies.** A slow worker's copy had been dropped, and the other's machine failed before it was replaced. It was recovered in 4.8 s.
- **Run 5 gave up on a busy store** after 5 s, and replayed the whole log. [That has been changed](resumable-recovery.md#a-store-that-is-only-busy), but not measured again.

Keeping the searches open in both copies is the design that could meet 1 s, and these runs are the argument for paying its price.

## Why searches are still open in one copy only

The aim is now 500 ms in every second. A subscription waits 200 ms for a silent copy and 100 ms more for its twin, and the twin then scans its cell. With the usual staleness of over 100 ms, that leaves the scan under 100 ms.
So only a small view can meet the aim. Two designs that avoid the scan were worked out on paper, and neither was built.

| design | what stands in its way |
|---|---|
| Send each command to both copies, and ignore the twin's reports until it is needed | A cell reports only what is new since its own last report, and each copy chooses its own nominees, ceilings and thresholds. The gateway would have to keep the twin's reports too, which is a second tracker. |
| Two sets of trackers, each on one copy of every cell, with subscribers moving to the set that is ahead | One set survives only if the loss spares all its copies. So twins must lie in two halves of the machines, and a loss in both halves stops both sets, as nearly any 20 of 200 processes would. Every search would cost twice, all the time. |

The second is the one to try for the loss of a single machine.
