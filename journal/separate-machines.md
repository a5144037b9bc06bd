# On separate machines

**Decision.** This entry reports three sets of runs on 200 VMs, and three changes that came of them. A late frame is sent again
only once it is known to be lost, wide one-off reads share packets with subscriptions, and a recovery goes on until its own
workers are heard. The p99 of `peaks` at 2M events/s was 351, 743 and 299 ms in the three sets. Sharing packets went with a fall
from 983 to 683 ms for `task_peaks`, but that was not a clean comparison.

This is what we learned from three sets of runs, the first at f9eaaf9. The figures of [the third](#a-third-visit) are in
[early results](early-results.md#separate-machines).

## Where the time goes

For `peaks` at 2M events/s, a gateway read a cut 23 ms after it was made and published it at 52 ms (medians). The
rest of the 141 ms is before the cut: the wait for a producer's next request, the append, a router's read, and the
wait for the cut. On one host with the embedded log the same two figures were 1 and 19 ms, and the median was 57 ms.
So **the two trips through Kafka are most of the difference**, and the join is not in sight: 200 workers used 7.6 cores.

We expected the log's bytes to stop us before 10M events/s. They did not, with 12 brokers and 24 partitions. The
median VM was 27% busy. The busiest were the two coordinators', at 77% of two cores, though the coordinators
themselves used 0.4 of a core: the tunnels pay for each packet, and we suspect the routers' reports of their
positions, up to a thousand a second each. That is the first thing to thin out before trying 20M.

We gave dashboards only two of the gateways, because each gateway has its own watches in every cell, and so costs the
workers a pass over their changes.

## The tail is migrations

`task_peaks` passed 700 ms only in the seconds of its three migrations ([migration.md](migration.md)). Two came in the
first six seconds, because a view's first plan is made before any record has been seen.

## A capped link

At 20 Mbit/s a worker, `task_peaks` collapsed to a third of the feed and did not recover in 100 s. A balanced worker
needs 2.4 Mbit/s for its frames, so the plan is not the trouble. We did not find what is. Under the first plan the hot
job's worker is sent seven times what its link can carry, and its heartbeats, layouts and migration share that link;
an eviction would then start a recovery, which needs the link again. The coordinator did not then log evictions, so
we cannot tell. We also deleted old topics as that run began, which may have hurt it.

Later we capped loopback instead (`benchmarks/stress.py --link-mbit 20`), and saw 11 s of staleness and an eviction. The code
showed two faults. A worker asked again for *all* its frames whenever one was 0.6 s late, which on a full link only adds to
the queue. And a worker that made no progress for 3 s was taken for cut off, though bytes were arriving. Now a frame is sent again
only once a message sent behind it has arrived, and a worker that is receiving counts as busy (2c79577).

| `task_peaks` on capped loopback, 200 workers on a 32-core host, 24 s | p99, ms |
|---|---|
| before | 5,887, 9,599, 3,791 |
| with those two changes, alternately | 5,279, 2,847, 6,367 |
| and a window that counts the busiest worker's bytes ([saturation.md](saturation.md)) | 1,967, 1,399 |

So our two fixes showed no clear gain by themselves; the window did. We never reproduced the lasting collapse on one host. On VMs, with all
three, the cluster kept up.

## Not explained

In our first run with 1,000 workers, every round of subscriptions after the first failed with "a cell no longer has
this version", for 90 s, before any record was sent. Nothing wrong was published. That cluster had been started on the
ports of another, a second after it was killed, and **messages carry no mark of their cluster**, so a stray one is our
suspect. But we could not work out how one would cause this. Two later views, on a cluster started after a longer
pause, did not show it. We later found and closed [two possible causes](strangers-and-witnesses.md).

## Runs that we spoiled

The first run at 10M events/s kept up, but we stopped the cluster while the benchmark was still checking it, so it has
no figures; the reported run is the second, with another seed. One run at 1,000 workers missed its starting time.
A run of `deep` never began: not all of its preload showed, probably because the other senders started before the
streams existed. Growing from 100 to 200 workers then moved the 311 MB that was there in 1.6 s, unchecked.

## A second visit

At 33c74a0 the hot job's moves had vanished from the tail, and **the p99 of a 120 s run was worse than before**: 743 ms against 351
for `peaks`. Two causes were mixed.

**The start, which is our doing.** The router's window now throttles the whole feed to the pace of the one worker that has the hot job,
until the first plan is replaced. That protects a slow link and a saturated worker. But on one host it took the first second from about 370 ms
to about 1 s, and a later change won back only part. Two slow seconds are more than 1% of a 120 s run. We had tuned on balance and saturation,
and looked at the start last.

**The machines.** A gateway's round for `task_peaks` took 75 to 145 ms. We suspected too many routers, then too many gateways with dashboards. Four routers
instead of eight, one such gateway or four, a longer cut interval and no huge pages gave medians of 315 to 571 ms in short runs, against 251. Then
`top` showed 21% of that gateway's time stolen, and 56% of a coordinator's. A round trip from the gateway took 18 ms, against 2 from an idle VM.
Better VMs for those roles did not help either (277 ms). A version waits for the slowest of 200 workers, and some of theirs were as bad.
So we cannot say how much of the slower median is the machines' and how much is ours.

**20M events/s** did not fit the network. Six gateways passed 12.8M, near what six tunnels carry at 57 bytes a record. With a gateway
beside each sender, 17.8M got through.

**Losing a machine at 1,000 workers** cost 5.7 s. Rebuilding on suspicion began with only one of its five workers, and was given up when the
others were evicted. The real recovery then took 3.1 s. A minute later the grid was reshaped for 995 workers, which moved 279 MB for no gain.

Next, in order: a first plan that needs no migration, or a first migration without 31,000 new connections; suspecting a machine's
workers together; and keeping a grid that has lost a few workers in a thousand. The last two are [done](losing-a-machine.md).

Eight runs were spoiled by mistakes in our launcher, among them the only one of `task_peaks` at 10M. Two in the table of growth are unchecked: we
stopped one too soon, and in the other `bench --give-up` seems to have waited for records that other senders had dropped.

## A third visit

[The start](first-second.md) was cured first, on 13 VMs. On 200 it then took 0.5 to 1 s, and `peaks` gave a p99 of 299 ms, or 375 on capped links.

**`task_peaks` was still 983 ms, with a median of 337.** We expected its second round trip to be the cause. But the gateway's VM was sending and receiving
26,000 packets a second, its round trips had grown to 22 ms, and a round took 60 to 200 ms. By count, fifty dashboards that poll one row twice a second made
about as many requests as all 350 subscriptions: a row of the hot job has a part in every cell.

| option | verdict |
|---|---|
| More gateways for dashboards | Each repeats the subscriptions' rounds. No gain on the second visit. |
| An index of the cells that hold each group | As large as the view. |
| Merge polls with each other | By count it halves them, for a wait of one version. Not built. |
| **Let a wide read's calls wait for the next round, and go in its packets** | Built (`client/convoy.rs`). Reads wait only while rounds are running. |

The median fell to 244 ms and p99 to 683. The polls themselves got faster, from 263 to 126 ms, though they now wait. **This is not a clean comparison**: we also moved that
gateway to a VM with less stolen time, and lost the second count of packets. With twelve brokers, and quieter VMs for the other roles, the same code gave 174 and 377.

**At 1,000 workers a recovery was given up for nothing.** Its five workers had not spoken. Suspicion lifts whenever other workers prove slow, or most seem silent,
and we took that for their return. A recovery now goes on until its own workers are heard. That and larger VMs for the routers took the worst second from 4.1 to 1.3 s.

A debut's waits now grow with the interval between cuts, as the first run at that size had missed its debut. Afterwards `task_peaks` moved no row,
but **`peaks` still moved 8.5 MB in its first two seconds**, and we do not know why.

Four runs were spoiled by our launcher: two by senders left at their default rate, and two by stopping the cluster before the check had ended.
