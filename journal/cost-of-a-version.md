# What a version costs

**Decision.** Memory gets huge pages only once it has filled. The coordinator finds nodes by a hash, and decides only when a cut may be due.
The time between cuts grows with the square root of the number of workers.

## The problem

The same feed took 4.5 cores on 8 workers, and 9.4 on 200 that [shared ten processes](workers-in-one-process.md). Those held 1.2 GB of state in 6.7 GB of memory.
In a profile of theirs, the join had a third of the samples. Clearing fresh pages had an eighth, and the allocator and the switching of threads about a tenth each.

## The measurements

Each line is one run of 25 s on a quiet 32-core EPYC, of `peaks` on `lifecycle` at 2M events a second, with 400 dashboards and one move. Producers sent plain requests. All answers were exact.
*Before* is ac72156, and *after* is bbb52c2, which has neither shared threads nor the longer time between cuts.

| processes × workers | build | huge pages | all cores | workers | routers | coordinator | workers' memory | p99, ms | worst second |
|---|---|---|---|---|---|---|---|---|---|
| 10 × 20 | before | everywhere | 9.38 | 4.27 | 1.01 | 0.30 | 6.7 GB | 847 | 1,071 |
| 10 × 20 | before | none | 7.86 | 3.12 | 0.95 | 0.28 | 2.9 GB | 96 | 224 |
| 10 × 20 | after | none | 7.69 | 3.11 | 0.91 | 0.13 | 3.0 GB | 94 | 190 |
| 10 × 20 | after | once filled | 8.01 | 3.19 | 0.95 | 0.13 | 2.9 GB | 100 | 146 |
| 8 × 1 | before | everywhere | 4.53 | 0.90 | 0.42 | 0.07 | 2.3 GB | 85 | 208 |
| 8 × 1 | after | once filled | 4.94 | 1.19 | 0.49 | 0.07 | 1.8 GB | 109 | 224 |
| 200 × 1 | before | everywhere | 11.44 | 5.27 | 1.59 | 0.34 | 10.2 GB | 106 | 185 |
| 200 × 1 | after | once filled | 10.80 | 5.15 | 1.51 | 0.18 | 4.1 GB | 114 | 238 |
| 50 × 20 | before | everywhere | 13.19 | 8.19 | 0.92 | 0.89 | 26.3 GB | 1,767 | 2,143 |
| 50 × 20 | after | once filled | 9.32 | 4.74 | 0.93 | 0.25 | 7.3 GB | 289 | 431 |

**Huge pages everywhere** cost about 20 MB for each thread, because mimalloc gives a thread up to 4 MiB for each size of block. They also caused the stalls at checkpoints and in the first second.
Eight workers were cheaper with them, although that run also drew a better plan. At this size, collapsing filled memory is no better than having no huge pages.

**The coordinator** spent half its time comparing names in a tree of nodes. It also worked out which version every worker had applied, twice, for each of 2,000 reports of positions a second.

## Wrong guesses

- A tenth of all samples were in mimalloc's fast path, waiting for the next free block to come from memory. We put a stack of recently freed blocks in front of it for each thread (bbb52c2).
  Workers went from 3.12 to 3.11 cores, and the gateway from 2.88 to 2.89. It was removed.
- Encoding all cells' rows into one buffer saves two allocations for each of 230,000 sections a second. Routers went only from 0.95 to 0.91 cores, which is within the noise.

## When every machine announces itself to a new cluster

With `task_peaks` and `--announce-at 0`, the worst of the first ten seconds had a p99 of 819 ms, and the twelfth 759. There are two causes.

1. The guessed plan has only a job axis, so 150,000 machines are copied to all 200 cells: 30 million rows in the first second.
2. The planner takes the burst for the machines' usual rate, and forgets it by degrees. The view changes its shape at 0.4, 4.5 and 10.7 s. The last two rebuild every cell, and each stalls dashboards for 0.5 to 0.8 s.

Neither is mended. A mix that is the median of its window's reports would save one change of shape.
