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

## On separate machines, with Kafka

**The question:** is the p99 of `task_peaks` half of 0.2.0's there, young and full? One host has no network, and its brokers share a disk. The smallest cluster that has carried this feed is [that of earlier runs](machines-and-kafka.md#the-machines), with about 100 cores.
