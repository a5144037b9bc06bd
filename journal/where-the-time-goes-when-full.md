# Where the time goes once memory is full

**The question**, for one quiet machine with 32 cores: what does the main job wait for as its workers' memory fills? A smaller model does not show it.
All runs are on a virtual machine with 32 AMD EPYC cores, the embedded log and one disk. Ten processes hold 200 workers, on 40 threads.

    benchmarks/stages.py --sample-above 0 --check-rows 1000 --shift-every 30 --feed lifecycle --retention 10s --view task_peaks \
        --workers 10 --worker-threads 20 --critical --seconds 330 -- --memory-limit-mib 60

**The limit** is a median of about 17 ms and a p99 of 30. A record waits up to 25 ms for its producer. The log needs one fsync, of 1 to 2 ms, and six crossings of loopback take under 1 ms.
Computing is [205 ns an event](cost-of-an-event.md), twice over for this view, which is 1.3 ms for 50 ms of the feed on 32 cores. Rows that are frozen and quiet should add nothing. The log's floor, as probed, was 19 and 54 ms.

## Before any tuning

One exact run of cc3e2ce2. Its median was **113 ms and its p99 43,263 ms**, on 11.8 cores. Rows began to freeze at about 150 s, and the overall top 50 stopped at 277 s.
A pair is the median and the p99, in ms after the cut.

| | minute 2: room | minute 3: freezing begins | minute 4: full | minute 5: the stall |
|---|---|---|---|---|
| Routers have the cut | 2, 7 | 2, 14 | 1, 40 | 2, 54 |
| They have routed it | 6, 22 | 6, 24 | 6, 46 | 6, 63 |
| Half the cells have applied it | 10, 27 | 13, 34 | 12, 53 | 13, 276 |
| 90% have | 15, 37 | 21, 55 | 19, 70 | 21, 413 |
| The last has | 19, 45 | 29, 135 | 29, 132 | 35, 1,986 |
| The first round's answers are in | 20, 46 | 31, 140 | 30, 172 | 32, 1,229 |
| The shared lane has published | 28, 59 | 43, 246 | 46, 232 | 47, 1,233 |
| *How many of the 40 worker threads were on average* | | | | |
| Computing | 4.6 | 6.6 | 8.3 | 10.3 |
| Queued for a core | 1.4 | 2.4 | 2.7 | 3.1 |
| Blocked on the disk | 0 | 0.2 | 0.3 | 4.5 |
| Asleep, until the next cut or request | 34 | 31 | 29 | 22 |

A lane that is behind passes over versions, which is why its p99 can be under that of the cells.

**Why the last ones were last.** The typical cell is hardly slower when full. The long tail, from 90% to the last, grows from 4 to 10 ms at the median, and from 8 to 62 ms at the p99.
A few cells at a time freeze, merge, thaw or read the disk on the thread that applies versions, and four other workers share that thread. Both rounds then wait for those same threads again.
In the stall, [a scan's reads](full-memory-top-n.md) block them. The log's trip also gains a tail, since checkpoints and segments share its disk.

**What each job costs**, from 20 s of `perf` in minute 4, with functions grouped by name. The allocator and copying took a further 1.1 cores, and the kernel 0.3, which are not divided among these.

| Job | Its work in a second | Cores | The limit, as estimated |
|---|---|---|---|
| Freezing | 40 MB of rows, packed into about 7 | 0.59 | 0.04, at 1 GB/s |
| Thawing, and finding that a key is not frozen | Up to 3.8M lookups | 0.50 | 0.04, at one prefetched cache miss of 10 ns each |
| Reading frozen rows for searches | | 0.67 | None, for groups that have not changed |
| Checkpoints, and saving segments | What has changed, and those 7 MB | 0.29 | 0.1, for LZ4 over 50 MB |
| Searches, in memory | | 2.5 | |
| The join | 3.8M copies of records | 2.0 | 0.8 |

Opening the 400 subscriptions again took 1,808 ms at 214 s. A successor of the overall top 50 never opened. Reading all 10 GB of rows once on 32 cores would take about 0.3 s, and the 2 GB of segments from the disk 2 s.

## After tuning

[Reads that do not block, and a steady pace of freezing](freezing-without-waiting.md), then [searches that go on](searches-that-go-on.md). Each row is one exact run of the same command.

| Build | p99, ms | Worst second, ms | Cores |
|---|---|---|---|
| Before | 43,263 | 53,247 | 11.8 |
| Only the first change to searches | 2,399 | 4,671 | 12.0 |
| Only the disk and the pace, for 315 s | 445 | 923 | 11.8 |
| Both | 523 | 1,079 | 11.6 |

So either removes the stall, and the searches show no gain of their own once the disk is quick. These runs had their segments in the kernel's cache, since the machine had memory to spare. This is the table of the last:

| | minute 2: room | minute 4: full | minute 5 |
|---|---|---|---|
| Routers have the cut | 2, 9 | 3, 21 | 3, 14 |
| They have routed it | 7, 22 | 8, 30 | 7, 24 |
| Half the cells have applied it | 13, 28 | 16, 40 | 16, 36 |
| 90% have | 19, 41 | 25, 59 | 25, 58 |
| The last has | 25, 49 | 36, 136 | 35, 91 |
| The first round's answers are in | 26, 50 | 39, 234 | 40, 102 |
| The shared lane has published | 38, 81 | 58, 351 | 71, 217 |
| Worker threads computing | 4.8 | 9.2 | 9.8 |
| Queued for a core | 2.0 | 4.1 | 4.4 |
| Blocked on the disk | 0 | 0 | 0 |

Freezing now takes 0.45 cores, lookups and thawing 0.38, and checkpoints 0.49, [by call graphs](freezing-without-waiting.md#what-each-job-costs). Opening the 400 subscriptions again takes 382 ms.

On a quicker and steadier machine, with all changes merged and nothing traced, [three runs](../docs/performance.md#with-full-memory) had a p99 of 191, 196 and 515 ms. The third lost 427 s of CPU time to its host, and its worst second came before any row froze.
Their median second had 124 to 145 ms with room, and 170 to 185 when full. Those of 7deaab8c had 135 to 157, and 357 to 436. We did not time the same build with no limit on memory, so we cannot say how many more cores a full run takes.

**What stands in the way** of a p99 of 250 ms on the slower machine is no longer waiting, but computing. Workers use twice the cores that they do with room, and subscriptions take 6.1 of their 10.5.
From the last cell's applying until publishing, the median has grown from 13 ms to 36. [That page](searches-that-go-on.md#what-stands-in-the-way) says what the reads do. The second round is still there.

## The other hard cases

Each is one exact run on the same machine, with no request refused. The flags are in [`test_known_issues_full_size.py`](../tests/known_issues/test_known_issues_full_size.py), or differ from the main job's as stated.

| Case | Build | p99, ms | Worst second, ms | The aim | What stands in the way |
|---|---|---|---|---|---|
| 20 full workers of 400 MiB | b4ab6cb2 | 975 | 2,319 | 250, and 1,000 | The median second has 88 ms with room, and 113 when full. The p99 is two spells: the move at 210 s, and the last six seconds. Neither was traced. |
| Full, with each process restarted in turn | b4ab6cb2 | 2,687 | 4,767 | 2,000 in every second | Each restart costs 3.5 to 4.8 s, of which the recovery is 1.2. [Subscriptions then open again](restarting-full-workers.md) on its cells. Seconds are under 1 s again 4 s after the last. |
| A range over tables | part way | 2,111 | 3,215 | 300, and 1,000 | [CPU time, in a flat profile](freezing-without-waiting.md#a-range-without-a-limit). |
| A new cluster, with plain requests and all machines reporting | cc3e2ce2 | 739 | 763 | 1,000 in every second | Nothing. |
| 1,000 workers | cc3e2ce2 | 871 | 1,319 | 400 | The cost for each cell. Routing ends 17 ms after the cut instead of 6, applying 61 instead of 19, and publishing 82 instead of 28. |
| `peaks` at 20 million events a second | cc3e2ce2 | 20,607 | 21,375 | 1,000 | Intake, at 13 to 17 million a second. On average 3.4 of the log's threads were blocked on the one disk, which checkpoints share, and a cut took 29 ms instead of 2. Half the cores were idle. |

Nothing was changed for the last four.

## On separate machines, with Kafka

**The question:** is the p99 of `task_peaks` half of 0.2.0's there, young and full? One host has no network, and its brokers share a disk. The smallest cluster that has carried this feed is [that of earlier runs](machines-and-kafka.md#the-machines), with about 100 cores.

**It is not, and no gain has been shown.** These were 29 virtual machines that nobody picked: three brokers, three gateways, ten of workers and two of MinIO with 4 cores each, four routers and four senders with 2, two coordinators with 1, and the benchmark's with 8.
The runs are in order, each on new nodes, with `--load-machines 5 --critical --retention 10s` and the main job's feed. All were exact, and none had a request refused.

| Build | Run | Median, ms | p99, ms | The log's floor: median, p99 |
|---|---|---|---|---|
| b4ab6cb2 | young, 45 s | 1,015 | 3,471 | 171, 591 |
| 7deaab8c | young, 45 s | 999 | 3,183 | 79, 163 |
| b4ab6cb2 | young, 62 s, traced | 715 | 1,647 | 178, 459 |
| b4ab6cb2 | full, 330 s, 60 MiB | 429 | 1,847 | 69, 253 |

**What stands in the way** on these machines is their hosts. In the traced run, brokers had 31% of their cores' time stolen, and gateways 25%. This is its table, from [`time_table.py`](../benchmarks/time_table.py).

| ms after the cut: median, p99 | Half the machines | 90% | The last |
|---|---|---|---|
| Routers have the cut and its records | 127, 276 | 138, 282 | 138, 282 |
| They have routed them | 136, 288 | 150, 316 | 150, 316 |
| All of a machine's cells have applied them | 155, 343 | 175, 364 | 198, 389 |
| Gateways have the first round's answers | 197, 431 | 229, 469 | 229, 469 |
| They have published | 276, 599 | 349, 715 | 349, 715 |

Workers were idle for 67% of the time. Until 90% of them had applied a version, 79% of their wait was for its cut to cross the log. In two thirds of the slowest tenth of versions the time was lost in the second round and publishing, on a gateway that had half its cores stolen.
An answer's wait for a marker took 113 ms at the median, and [fences](fences.md) have taken that out of staleness. But an entry was 190 to 334 ms old at its cut.

The floor's probe took twice as long beside the two young runs of the new build as beside the old, but not beside its full run. So that is probably the hosts. In the full run no dashboard stopped, and the worst second had 3,215 ms.

Two earlier runs were spoiled, because the senders had their default rate and the reference did not. An earlier full run kept up with the feed, but we ended it while it checked its answers. That left no time for a full run of 7deaab8c.
