# Freezing without waiting

**The problem.** With full memory the main job's p99 was 43 s, and even before [its top 50 stopped](full-memory-top-n.md) the last cells applied a version three times later than with room.
[The table](where-the-time-goes-when-full.md) showed workers' threads blocked on the disk, and a few cells at a time freezing on them. All full-size runs here are that page's command, on its machine, and were exact.

## What each change gained

| Build | p99, ms | Worst second, ms | Last cell applied in minutes 3, 4 and 5: p99, ms | Threads blocked on the disk | Refused |
|---|---|---|---|---|---|
| cc3e2ce2 | 43,263 | 53,247 | 135, 132, 1,986 | 4.5 of 40 in minute 5 | |
| With the disk, the pace and the last key, below. Searches unchanged, 315 s | 445 | 923 | 116, 121, 69 | none | 0 |
| With all of this page, and the new searches. 330 s | 523 | 1,079 | 91, 136, 91 | | 0 |

There was no time to run those three apart. Each row is one run, on a seed of its own, with `perf` running for part of it. **The aim of 250 ms is missed by about half.**
When full, the last cell has applied a version after a median of 35 ms, against 25 with room. The rounds of reads then end at 71 ms, against 38, and at 156 in one version of ten.

With 20 workers of 400 MiB, one exact run of b4ab6cb2 had a p99 of 975 ms, and refused nothing. Most of its full seconds had 80 to 200 ms. Two spells set the p99: 2.3 s at the move at 210 s, when versions paused for 1.1 s,
and 1.3 s in its last six seconds. Neither has been traced.

## The disk

A segment was dropped from the kernel's cache as soon as it was written, and the whole file again after each 64 MiB of reads. No page said why. Yet its rows are read back at once, to enter it, and then by every subscription and by the next checkpoint.
All 2 GB of segments were thus read from the disk, on a machine with 40 GB free. They now stay cached. That memory is the kernel's to take back, and no limit of ours counts it.

That is no cure where memory is really short, so [a read](../crates/storage/checkpoint/src/disk.rs) first asks only the cache, with `RWF_NOWAIT`. A miss goes to threads that do nothing else, with all the reads that were announced before it.

| Who missed | Option | Outcome |
|---|---|---|
| A version | Pause its task, as for the store. | Chosen. It has a stack of its own already. |
| A read | Unwind it, as for the store. | No. A subscription loses its cache, and the gateway then scans the cell again. |
| | Make each step restartable. | No. A step changes watches, reminders and scales as it goes. |
| | Give the slice a stack, and [lend](../crates/cluster/worker/src/loan.rs) it the cell. | Chosen. The cell's next version waits for the rest of one step. Other cells, reads and workers go on. |
| A scan | Ask whether a block is at hand, and end the page if not. | Also built, so a scan holds no cell. |
| An announcement | Pass it to a thread at once. | No. That is a wake-up for most searches, nearly all of them hits. It waits for the next miss. |

A disk that hangs used to silence its worker. Now a read that takes 5 s counts as failed, and the segment is fetched from the store.

**What still blocks**, on a miss: the estimate of a repartition, from a few blocks, a resync's first pages, and the end of a table's history before an export. So do all reads on a file system without `RWF_NOWAIT`.
Writes, syncs and the freeing of segments were on other threads already. The full-size runs had their segments in the cache, so they say nothing of the speed of misses.

**Tests.** `waiting.rs` reads from a disk that panics if it is waited for, and from one that hangs. `loan.rs` pauses a scan at every block. Each was seen to fail without its part of the fix. The simulator's disks now miss one read in eight.

## The pace

A round did at least 4,096 units in each version, whatever the growth. The main job needs about 500. So a cell did half a minute's freezing in two seconds, and its readers were shown all those rows twice meanwhile.
The least effort now depends on how full the cell is: 210 units when a round begins, 4,096 at its allowance, and 30,000 just before a task must wait. In a model at a tenth of the feed, no cell passed 0.95 of its allowance.
`a_steady_feed_freezes_a_few_rows_at_each_version_and_stays_within_its_allowance` fails at the old pace. It also showed that memory grows in jumps, so the effort for growth is spread over 16 versions.

Freezing as background work between versions was not built. It would be as much of a wave for readers, and a cell in the middle of a task can miss the snapshot for an export.

Old versions used to leave a fifth of the limit free. A worker that can freeze more now leaves a twentieth, and lowers its cells' budget once pins take 15% of the limit.

## What each job costs

From `perf` with call graphs in minute 5 of the second run above, when workers used 10.5 cores. Rates are from the growth of the segments, at 15.5 bytes a row.

| Job | Work in a second | Cores | For each | The limit, as estimated |
|---|---|---|---|---|
| Freezing | 540,000 rows, or 35 MB packed into 8 | 0.45 | 0.8 µs a row, 13 ms a MB | 0.1 µs a row: two sorts and three passes |
| Finding that a key is not frozen, and thawing those that are | about 540,000 new rows | 0.38 | 0.7 µs a row | 0.03 µs: three overlapped cache misses |
| Measuring cells | | 0.27 | | nothing |
| Checkpoints, on workers' threads and their own | what has changed, and those 8 MB | 0.23 and 0.26 | | 0.1 cores |
| Searches, of hot and frozen rows | | 6.1 | | |

**A wrong guess:** that freezing itself is the cost of a full worker. It is 4%. Subscriptions take 58%, and fill the longest stretches on a thread.
Sizes are since found in one pass, searches of the directories allocate less, and a block finds a row's run without a search. None of those was measured by itself. Checkpoints are unchanged.

## A range without a limit

    benchmarks/stages.py --sample-above 0 --check-rows 1000 --shift-every 30 --feed lifecycle --view both \
        --workers 10 --worker-threads 20 --tables --range 2m --seconds 70

Nothing freezes here, and nothing was changed for it. One exact run of the second build had a p99 of 2,111 ms, against an aim of 300. That is the overall top 50 of `task_peaks`, whose worst seconds follow steps. The other dashboards had 850 to 900.
It used 16.5 cores, and 6.4 worker threads were on average queued for one. The profile is flat: expiry's own functions are 2% of workers' time.
So preparing steps ahead would gain little. The cost of the versions and of the reads must fall first.
