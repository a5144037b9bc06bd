# Losing a machine

**Decision.** Workers that fall silent together are rebuilt in one build. Routers keep the rows that they have routed since the
last checkpoint, a restore reads only the cells that may own the lost rows, and layouts travel as patches. With five of 200
workers stopped, the longest pause between versions fell from 1,926 to 985 ms, in one run each on a loaded host.

With 1,000 workers, five to a VM, one VM was cut off and [staleness reached 5.7 s](separate-machines.md#a-second-visit). Rebuilding on
suspicion began with one of the five, and was given up. The real recovery took 3.1 s, and a minute later the grid was reshaped for nothing.

Every figure below is one run on a 32-core host that others were using, at a load average of 40 to 105. "Before" is a43579d.

## Where the time went

We stopped five of 200 workers with SIGSTOP, and timed each source (`RUST_LOG=skewproof_router::history=debug`).

    benchmarks/stress.py --json out.json --silently --kill worker@22 (five times) --up '--workers 200 --routers 4' -- \
        --view peaks --seconds 30 --seed 12 --check-rows 2000

| | before | after |
|---|---|---|
| silence until the first build | 0.6 s | 0.6 s |
| builds | 2 cells in 555 ms, a wait of 150 ms, then 3 in 561 ms | 5 cells in 271 ms |
| in them, the longest replay of input | 547 ms | 98 ms |
| and the longest read of the checkpoint | 270 ms | 241 ms |
| longest pause between versions | 1,926 ms | 985 ms |
| p99 in the worst second | 1,959 ms | 1,343 ms |
| the last two for `task_peaks` at 1M events/s with `--kafka` | 2,374 and 2,511 ms | 1,027 and 1,055 ms |

New connections and new watches did not show: the pause ended within about 0.1 s of the last build. The VMs' 3.1 s we can only
explain by arithmetic. There each router fetched an eighth of up to 17 s of input over a tunnel. And **every change of layout was sent
whole to every worker**. A layout of 1,000 workers has over 40 kB, a recovery changes it four to nine times, no worker can apply a version before it has
the newest, and a tunnel carried some 120 MB/s. That is a third of a second or more for each change, which loopback hides.

A change now travels as a patch: the new layout's bytes, compressed by zstd with the old one's as their prefix. While hundreds of workers came and went, the median
of 3,233 patches had 116 bytes and the p99 692, for layouts of up to 41 kB. A delta of our own would have had to know every field. A worker that misses a patch is sent the
whole layout 0.4 s later, as one that missed a layout always was.

## One build for all of them

Heartbeats are 125 ms apart, so a machine's workers pass the 600 ms of suspicion at different reviews. We thought of grouping workers
by host, but addresses do not show a rack or a switch. Instead, once one worker is suspected or lost, 400 ms of silence or a closed
connection is enough for the others. If more fall silent in a recovery's first second, it starts again with them, in one decision. Later it waits
for their eviction, so that slow workers cannot keep it from ending. Only admissions now delay a build.

With four of 48 workers stopped 150 ms apart, under both views at 200,000 events/s, a build for two cells widened to three, and the fourth had its own.
Versions paused for 1,235 ms, of which 450 were the stagger.

Quicker builds bring a new danger: a worker that stalls for 0.8 s used to speak before its build ended, and would now be replaced every time.
So a silence that a worker ends by itself raises the threshold to a quarter more than that silence, for 30 s. The price is that on such a host a real loss is
noticed later, at worst by the eviction at 1.5 s. The simulator's `lost-machine` scenario holds all this to its limits.

A change of plan that is running when a worker falls silent is still given up only at the eviction. It may have taken many seconds.

## Routers keep what they have routed

To find one cell's input, routers fetched, decoded and routed everybody's. Now each keeps the encoded rows that it has sent since the last
checkpoint, by cell, up to 256 MB. The log supplies whatever is older than that, or than the router's hold on the partition.

- Keeping the frames themselves would have cost no copy. But no frame is made for an evicted worker, so the newest rows would be missing.
- Keeping the log's entries would have spared only the fetch.
- More frequent checkpoints cost every worker all the time.

Routers used 1.62 cores before and 1.33 after in the first pair of runs, and 1.39 and 1.17 in the second: on this host the copy is lost in the noise.

## Reading only the owners

A row is saved by the first cell that holds it, its *owner*. A restore used to read every manifest, every page with a row that any other
cell shared, and after a change of plan everything. But the owners of one cell's rows can be worked out from the two plans, axis by axis
(`Plan::owners`). Hashes are scaled to an axis, so even a new share takes its values from a few neighbours. A checkpoint now names its plan, and pages
need no mark of being shared. Kept rows are chosen by the same rule.

A reader also used to pass over up to 63 blobs rather than seek, and Kafka fetched up to 16 MB ahead of each seek. Now it seeks past
a megabyte, and fetches half of one. Up to four routers share a partition's wanted blobs. [That had shown no gain](recovery.md#why-recovery-slowed-in-the-long-run) when they were dealt cells, and each still read through the whole partition.

`task_peaks` on Kafka with `--feed deep --shrink 5`: 1.8 GB on 32 workers, one of them killed.

| | build, before | after | longest pause, before | after |
|---|---|---|---|---|
| the plan of the checkpoint; 2 routers, 300,000 events/s (after: without the sharing) | 725 ms | 415 ms | 1,337 ms | 901 ms |
| reshaped by a drain since the checkpoint; 4 routers, one partition for cells, 100,000 events/s | 2,941 ms | 741 ms | 3,906 ms | 1,537 ms |

Recovery still grows with the lost cell. And if the new grid has other variables than the checkpoint's, every cell owns some of the rows, and all
is read. A checkpoint right after each reshape would shorten that spell from 8 s to about 5 on average, and would add its load to the
migration's backlog; we did not build it. We first compared with `--shuffle-plans-ms`, and threw the runs away: one drew a plan with 0.7 GB of state and the other 5.3.

## Keeping the grid

A reshape helps only the survivors that hold two cells. If no more than a tenth of the cells share a worker, the grid now stays, unless
such a worker is over half busy for 10 s, or input is refused for memory.

## A broker with a slow disk

In the long fault run one slow disk nearly stopped the cluster for 13 s. We put one of three brokers on a loop device, and allowed it 100 writes a
second for 15 s, under `peaks` at 100,000 events/s on four workers. Every run was exact.

| `replica.lag.time.max.ms` | p99 in the worst second, each run | requests refused |
|---|---|---|
| 3000, as shipped | 13.0, 13.4, 12.7 s | 14,852, 16,174, 14,930 |
| 1000 | 12.3, 7.0 s | 14,694, 3,059 |
| 500 | 5.0, 3.2, 6.0 s | 0, 0, 156 |

We had expected no gain, since the slow broker still leads a third of the partitions. We did not record which it led, nor see it leave the set of
replicas in sync. The default stays: at 500 a pause of half a second on two followers refuses appends, and the guard's tests have not run with it.

A later trial used Kafka alone, with nine partitions taking about 50 appends a second each. For 15 s, one broker's fsyncs each took 100 ms and
ran one at a time. The host had a load average near 100, so only large differences count. The table gives the longest that an append
waited in each run. A wait of 11 s includes appends that failed.

| option | the slow broker is not the active controller | it is |
|---|---|---|
| as shipped | 11.1, 11.3 s; over a third failed | 5.8, 4.1 s |
| `replica.lag.time.max.ms=500` | 10.7 s; a third failed | 4.0 s |
| the guard holds its heartbeats after 1 s of slow trial fsyncs | 3.3, 5.1 s; 0 and 30 of about 7,500 failed | 3.8, 4.5 s |

In the first two rows of the left column, the slow broker still led three of the eight input partitions when the fault ended. A shorter lag
cannot help with that, since it removes only followers. So giving up leadership is the option to build. About 3 s would remain: one to notice, and two for
Kafka to fence the broker. To Kafka it looks like a network fault, so it cannot lose acknowledged entries.

The trial was a few lines with a fixed threshold, and was not kept. In its second run the broker was leading again before the fault ended. A real one
must compare its disk with the other two, so that brokers which are all slow all stay. It must stand aside only while both others are in sync, and wait
before it returns. It then needs a run of the fault scenarios.

## What failed

**On a starved host, 1,000 workers can evict each other without end**, before these changes and after. At 2M events/s on the old code, 415 were evicted
at once for silence, and 2,891 evictions followed. At a load of 85 to 177 the cluster failed even to start, once on the old code and three times on the new
(once with loopback capped at 1 Gbit/s): workers were admitted, made no progress for 3 s, and were evicted. Each such change is a layout that every
worker must decode, which slows them further. So a worker now applies all the patches that are waiting before it decodes one layout, and admissions come in
batches, 0.1 s apart at that size. It then started in 6 s at a load of 97, but so did the old code a moment later, and at 119 it took a minute of evictions. Evictions for making no progress [were cured later](bug-needless-evictions.md#workers-that-get-no-turn). It did not show on [200 VMs](separate-machines.md#a-third-visit).
Another suspect is that each worker that is behind is sent a whole layout every 0.4 s.
