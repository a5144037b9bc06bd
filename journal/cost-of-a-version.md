# What a version costs

**Decision.** Memory does not start in huge pages. (We first collapsed it as it filled, and [later replaced that](stages-of-staleness.md).) The coordinator finds nodes by a hash, and decides only when a cut may be due.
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

## Shared threads, and fewer versions

These runs are of 094e664, in the same way, each on a new seed. That build also has producers' channels, larger entries of the log and cheaper subscriptions, which account for much of the gateway's and the log's gain.

| processes × workers | view | all cores | workers | gateway | routers | log | coordinator | state | all memory | p99, ms | worst second |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 × 20, a cut every 28 ms | `peaks` | 6.08 | 2.73 | 1.94 | 0.90 | 0.38 | 0.13 | 1.2 GB | 4.1 GB | 104 | 162 |
| 10 × 20 | `peaks` | 4.38 | 1.95 | 1.36 | 0.68 | 0.30 | 0.10 | 1.3 GB | 4.2 GB | 118 | 162 |
| 10 × 20 | `task_peaks` | 7.35 | 4.46 | 1.83 | 0.65 | 0.32 | 0.10 | 2.3 GB | 5.8 GB | 196 | 337 |
| 200 × 1 | `peaks` | 6.83 | 3.78 | 1.60 | 0.99 | 0.30 | 0.16 | 1.3 GB | 6.0 GB | 120 | 157 |
| 200 × 1 | `task_peaks` | 11.03 | 7.20 | 2.36 | 1.01 | 0.30 | 0.15 | 2.3 GB | 7.5 GB | 307 | 469 |
| 8 × 1 | `peaks` | 3.09 | 0.97 | 1.46 | 0.40 | 0.20 | 0.05 | 0.9 GB | 3.1 GB | 83 | 214 |
| 8 × 1 | `task_peaks` | 3.70 | 1.50 | 1.56 | 0.39 | 0.20 | 0.06 | 1.2 GB | 3.5 GB | 96 | 148 |
| 50 × 20 | `peaks` | 5.89 | 3.35 | 1.30 | 0.74 | 0.28 | 0.22 | 1.8 GB | 6.7 GB | 261 | 333 |
| 1,000 × 1 | `peaks` | 14.28 | 9.82 | 1.94 | 1.70 | 0.37 | 0.45 | 1.9 GB | 15.2 GB | 839 | 1,143 |

**Sharing 40 threads among 200 workers** took them from 3.19 to 2.73 cores, if nothing else between the two builds moved that figure.

**A cut every 50 ms instead of 28** saves 1.7 cores, and adds 14 ms to p99. That is a real trade, and we chose the cores, since nobody notices 14 ms. `--cut-interval-ms` makes the other choice.
The two runs also divide each role's cost into a part for versions and a part for records:

| role | cores for `peaks` | for versions | for records | roofline, estimated | what the rest is |
|---|---|---|---|---|---|
| workers | 1.95 | 1.02 | 0.93 | 0.4 | Each version finds a cell's code and data cold, and wakes it for a second round. Records wait for memory, and leave undo records and checkpoints. |
| gateway | 1.36 | 0.76 | 0.60 | 0.8 | A write to each of 350 sockets for each version, and 400 requests to cells. |
| routers | 0.68 | 0.29 | 0.39 | 0.15 | Up to 6,400 sections in a version. Finding the cell of a row of a split takes about 35 ns. |
| log | 0.30 | 0.10 | 0.20 | 0.2 | Appends to the control log, and sending them to its readers. |
| coordinator | 0.10 | 0.04 | 0.06 | 0.05 | Reviews of all workers, 40 times a second. |

The last column comes from a profile of the earlier build. [The stages of staleness](stages-of-staleness.md) has the same for `task_peaks`.

## Old against new: cheaper, and staler

7078ad4 (*old*) and 22415ca (*new*) took turns on the quiet host, three times for each view, on three seeds. Each run lasted 30 s, had a move every 8 s, and was exact.
The old build's producers sent plain requests, and the new one's used channels. Times are in ms.

| view | build, processes × workers | p50 | p99 | p99 after the first 5 s | all cores | workers, gateway, routers, log, coordinator (medians) |
|---|---|---|---|---|---|---|
| `peaks` | old, 200 × 1 | 62, 58, 58 | 783, 108, 111 | 775, 93, 100 | 12.5, 11.6, 11.4 | 5.41, 3.52, 1.53, 0.71, 0.34 |
| `peaks` | new, 200 × 1 | 76, 75, 75 | 132, 119, 130 | 123, 115, 125 | 7.7, 7.6, 7.6 | 4.27, 1.76, 1.08, 0.32, 0.17 |
| `peaks` | new, 10 × 20 | 72, 73, 73 | 113, 118, 126 | 113, 115, 122 | 4.5, 4.7, 4.5 | 2.01, 1.47, 0.66, 0.30, 0.11 |
| `peaks` | the same with plain requests, once | 77 | 130 | 123 | 6.3 | 2.20, 2.81, 0.77, 0.41, 0.12 |
| `task_peaks` | old, 200 × 1 | 69, 66, 66 | 176, 201, 160 | 159, 135, 137 | 16.5, 15.4, 15.5 | 8.57, 4.44, 1.49, 0.68, 0.33 |
| `task_peaks` | new, 200 × 1 | 88, 90, 91 | 265, 210, 271 | 175, 150, 184 | 11.0, 11.3, 11.6 | 7.24, 2.44, 1.11, 0.33, 0.17 |
| `task_peaks` | new, 10 × 20 | 86, 87, 87 | 196, 205, 207 | 142, 166, 151 | 7.3, 7.3, 7.3 | 4.32, 1.83, 0.68, 0.32, 0.11 |
| `peaks` | the roofline, estimated | | | | 1.6 | 0.4, 0.8, 0.15, 0.2, 0.05 |

Cores fell by a quarter to three fifths. But the median rose by 15 to 24 ms, and the p99 of `task_peaks` from 176 to 265 ms on 200 processes. We did not look for the cause of the old build's 783.
[The stages of staleness](stages-of-staleness.md) takes it from there.

## Twenty million events a second were not held

One process of 16 workers and four routers, with `--grow 10 --range 30s`, took about 11 million events a second. The run was 53 s stale when measuring began.
The range was nearly empty by its end, so its checks compared no rows. No role filled the host, and we have not found whether the disk, the routers or their credit was the limit.

## Wrong guesses

- A tenth of all samples were in mimalloc's fast path, waiting for the next free block to come from memory. We put a stack of recently freed blocks in front of it for each thread (bbb52c2).
  Workers went from 3.12 to 3.11 cores, and the gateway from 2.88 to 2.89. It was removed.
- Encoding all cells' rows into one buffer saves two allocations for each of 230,000 sections a second. Routers went only from 0.95 to 0.91 cores, which is within the noise.

## When every machine announces itself to a new cluster

With `task_peaks` and `--announce-at 0`, the worst of the first ten seconds had a p99 of 819 ms, and the twelfth 759. There are two causes.

1. The guessed plan has only a job axis, so 150,000 machines are copied to all 200 cells: 30 million rows in the first second.
2. The planner takes the burst for the machines' usual rate, and forgets it by degrees. The view changes its shape at 0.4, 4.5 and 10.7 s. The last two rebuild every cell, and each stalls dashboards for 0.5 to 0.8 s.

The second has since been [mended in part](bursts.md).
