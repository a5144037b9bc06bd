# The stages of staleness

**Decision.** A process no longer collapses its memory into huge pages. It takes them for new memory once it is large. Routers find a split value's cell without loops. The time between cuts stays at 50 ms for 200 workers.

## The problem

[Cheaper versions](cost-of-a-version.md#old-against-new-cheaper-and-staler) had made `task_peaks` staler. We suspected the time between cuts, the time between the log's entries, the second round for groups that span cells, and the first seconds.

## Where a version's time goes

[`benchmarks/stages.py`](../benchmarks/stages.py) has each node trace a version's age. This is one run of 28 s on a quiet 32-core EPYC, after the changes below, with `task_peaks` at 2M events a second on 10 × 20 workers. It was exact.

| ms after the cut | median | p90 | p99 |
|---|---|---|---|
| All routers have read the cut | 2 | 4 | 12 |
| They have routed it | 7 | 9 | 14 |
| Half the cells have applied it | 11 | 14 | 23 |
| All have | 19 | 23 | 35 |
| The gateway has their answers | 19 | 24 | 37 |
| It has published the shared lane, after a second round | 26 | 32 | 45 |

Staleness had a median of 82 ms, so two thirds of it come before the cut or after publishing. A record waits up to 25 ms for its producer's next batch, 12 ms for an entry, and 50 ms for a cut.
The second round costs 7 ms. Cells take turns on their threads, so the last ends 12 ms after the first.

## Collapsing memory

In a profile, the thread that collapsed filled memory used 0.44 cores. It used 2 during a head start, and three quarters of a core in the one worker process at 20M events a second.
As we understand the kernel, it holds the process's lock on its mappings while it copies, so every page fault of every worker waits. A version waits for the slowest of ten processes.

| option | outcome |
|---|---|
| Pause between collapses | Not built. It would spread the stalls, and cost as much. |
| No huge pages | Not chosen. The join's dearest function waits at its prefetches, which points to misses in the processor's map of pages, and eight workers had been a quarter cheaper with huge pages. |
| Huge pages from the start | Measured [earlier](cost-of-a-version.md): 20 MB more for each thread. |
| **Huge pages for new memory, from 128 MiB for each thread** | Built. Nothing is copied. |

## What it gained

Both runs had the same command, with two splits in place, but on different hosts of one kind and with different seeds. The first ran under a profiler for 8 s, and three earlier runs of its build had used 7.3 cores.

| build | p50 | p99 | median second's p99 | the first second | the first move's second | cores |
|---|---|---|---|---|---|---|
| 22415ca | 94 | 223 | 154 | 281 | 471 | 8.3 |
| after | 82 | 193 | 123 | 291 | 233 | 6.8 |

That is the sum of four changes, which we could not time apart. By the profiles:

- Not collapsing saves 0.44 cores.
- Finding rows' cells went from 3.3 times the cost of encoding them to 1.6 times, under plans that were not the same. A split now fits one cache line, and always has two digits of two columns.
- [One buffer for a batch](ingest-channels.md#one-buffer-for-a-batch) saves the gateway up to a tenth.
- Searches now stay open across a split.

In a run this short, the first second sets the p99. Routers begin with little credit, the hot job is in one cell, and the first plan opens every search again.

## An old view

The first run with `--head-start 15m` was of 22415ca. It was exact, with 40 GB of state in 56 GB of memory, and a p99 of **4.6 s** on 16.4 cores.
Each split moved 4 MB in 0.4 s, and was followed by 5 s of staleness. The overall top 50 by `matches` had margins, so one cell that shed rows had it opened again in all 200.

The same run of 7eb196d was exact too, with 42 GB of state in 58 GB of memory, on 14.2 cores. Its p99 was **11 s**, because it began 13 s behind, where the first had begun 4 s behind. [That was the opening of one search](old-views.md), as far as we can tell.
Two later splits were followed by 0.7 and 1.7 s instead of 5. Most other seconds had a p99 of 0.4 to 1 s, as before. In three seconds' profile, writing a checkpoint took over a third of the workers' time, and compression alone 2.7 cores.

## Twenty million events a second

With eight routers and partitions, and the log in memory, 22415ca left two thirds of the host idle on 16 workers, and was 34 s stale after 30 s. So the disk was not the limit.
7eb196d on 24 workers filled the host. It took in 18 million a second while the range filled, and 10 million once rows expired. The workers had 20 of the cores. That run was ended before its answers had been checked.

## `task_peaks` beside its roofline

The shares are from the profile of 22415ca. The roofline is the estimate for `peaks`, but with twice the workers' part, since each row meets two tables and there are 1.4 copies.

| role | cores | roofline | what the rest is |
|---|---|---|---|
| workers | 4.17 | 0.8 | Searches take over a quarter, because each machine's event reaches all 200 cells and rescales its groups there. Hash tables wait for memory, and the allocator has a tenth. |
| gateway | 1.61 | 0.8 | Three fifths is ingest, of 36,000 batches a second. The rest is two rounds and 350 writes for each version. |
| routers | 0.61 | 0.15 | Encoding 6,400 sections for each version, and keeping a copy for recovery. |
| log | 0.31 | 0.2 | About 700 appends a second, nearly all in the kernel. |
| coordinator | 0.10 | 0.05 | Reviews of all workers, and the planner. |

## Not built

- **Entries that are timed to end just before a cut.** We estimate a gain of 4 ms, after a margin for the append.
- **Routing each entry before its cut.** It could save 4 ms, but would make four times the sections.
- **A smaller cache of routed rows.** It holds 1.3 to 3 GB, but without it a recovery reads up to half a minute of the whole feed from the log.
