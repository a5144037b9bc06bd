# Spreading a hot value: lend its axis

**Decision.** The grid stays as it is, and a hot value's coordinate on its own axis is hashed from other variables. On 200
workers that left the busiest worker with 1.16 times the mean for `peaks` and 1.25 for `task_peaks`, against 7.35 and 43.22 for
the best fixed grid, with hardly any more copies. A value is spread once it has 0.03 of one worker's fair load. These are counts
from routing rows in one process.

**The problem.** One job has 30% of the feed, and the other 20,000 follow Zipf's law. On 200
workers, the best fixed grid leaves one worker with 7 times the mean for `peaks` and 43 times for
`task_peaks`.

*Imbalance* is the busiest worker's rows over the mean, and *copies* is rows delivered over records.
All figures here are counts from routing rows in one process, not measurements of a cluster. Times
are from a 32-core Xeon that was shared and often overloaded.

## The schemes

200 workers, 2M synthetic rows, no combining. Each pair is imbalance and copies.
`examples/alternatives.rs` in commit 3248dc7 prints them.

| scheme | `peaks` | `task_peaks` | `peaks`, 50 hot jobs | `task_peaks`, 50 hot jobs |
|---|---|---|---|---|
| hash on job | 43.22, 1.39 | 43.22, 1.39 | 10.26, 1.39 | 10.26, 1.39 |
| hash on machine | 1.09, 2.59 | 1.00, 141.96 | 1.09, 2.59 | 1.00, 141.96 |
| shares from rates | 7.35, 1.10 | 43.22, 1.39 | 2.30, 1.10 | 10.26, 1.39 |
| hash on (job, task), broadcast the rest | 1.01, 2.98 | 1.01, 2.98 | 1.01, 2.98 | 1.01, 2.98 |
| a slab of workers for each hot job | 1.68, 1.10 | 2.09, 1.39 | 1.54, 1.20 | 1.71, 1.39 |
| **lending** | **1.16, 1.10** | **1.25, 1.40** | **1.17, 1.11** | **1.20, 1.40** |

- **Composite hash** is the most even, but every worker gets every machine and job event. That
  grows with the cluster, and works only while those streams are small.
- **Slabs** were given exact counts, and still lose. With one cell per worker, a slab is a whole
  number of workers, so jobs under one fair load get nothing, and they pile up. Slabs also take
  workers from the grid: when the hot jobs changed, about 30% of stored rows changed worker,
  against 0.0 to 2.6% for lending. (The new hot job had few stored rows in this feed, and lending
  leaves the old one spread.) Several cells per worker would narrow the gap; that was not built.
- **Lending** keeps the grid. A hot value's coordinate on its own axis is hashed from other
  variables, and its records that lack them are copied along that axis. A loan takes about 15 bytes
  of the plan, so even a thirtieth of a load can have one.

One rule covers the cases that the literature treats apart: SharesSkew's residual join (a job by
machine or by task), the Hybrid-Hypercube's extra dimension (a many-to-many key by one private
column from each side, 8 by 8 ways), and a triangle's hub.

## How low the bar must be

The first guess, from the literature, was to spread values above half a fair load. The tail decides
the busiest worker, so that misses the target of 1.3. Worst imbalance over 11 shifts of the hot job,
with the number of loans at the end (`examples/sweep.rs` in 3248dc7; the last two rows in 16e1111):

| bar, in fair loads | `peaks` | `task_peaks` |
|---|---|---|
| 0.5 | 1.44 (15) | 1.77 (30) |
| 0.2 | 1.20 (21) | 1.41 (61) |
| 0.08 | 1.21 (36) | 1.29 (136) |
| 0.05 | 1.19 (55) | 1.17 (233) |
| **0.03** | 1.19 (78) | 1.15 (388) |

0.05 looked enough, until the benchmark's own feed was tried with eight seeds: one settled at 1.27
for `task_peaks`. At 0.03 all eight settled between 1.11 and 1.16. The price is that the groups of
about 260 jobs span cells in `task_peaks`, instead of 155. For `peaks` on this feed no group spans.

## On the benchmark's feeds

The real generator, projected and combined as by four routers that cut every 25 ms, at 2M records/s
(200,000 for the last two rows). The hot key shifts every 10 s. Each pair is the worst of three
windows, which run from 2 s after a shift to the next. Plans take effect at once, so a cluster's
time to move state comes on top. `examples/real.rs` in commit 16e1111.

| feed | workers | `peaks` | `task_peaks` |
|---|---|---|---|
| `corvane`, four seeds | 200 | 1.20, 1.01 | 1.15, 1.32 |
| `corvane` | 1,000 | 1.24, 1.18 | 1.21, 2.78 |
| `uniform` | 200 | 1.07, 1.07 | 1.21, 1.30 |
| `narrow` | 64 | 1.20, 0.97 | 1.12, 1.03 |
| `one-task` | 64 | 1.07, 0.76 | 1.23, 0.82 |
| `roaming` | 64 | 1.10, 0.96 | 1.45, 0.92 |
| `many` | 64 | 1.15, 0.97 | 1.31, 1.03 |

| feed | workers | imbalance, copies |
|---|---|---|
| many-to-many | 64 | 1.04, 3.08 |
| triangles (three aliases of one stream; no loan was made) | 64 | 1.09, 12.00 |

In that feed the next hot job is usually large enough to have a loan already, so most shifts need
no move at all. The synthetic feed in the tests is harder: its next hot job is a small one.

## What went wrong

- **A many-to-many key on four workers was left alone.** The search added a second factor only if
  one paid by itself, and splitting one side does not. It now tries having no loan last.
- **One loan spoiled a plan.** At 1,000 workers a single busy machine was spread by task for a tiny
  gain, which made `peaks` a view whose groups may span cells. The first such loan now costs extra.
- **Routing was expected to take a few nanoseconds a row, and took 20 to 28.** The likely cause is
  the branch on whether a value is lent, which is a coin toss here. Routing blocks of rows an axis at
  a time, with a filter in place of the branch (a22b2e5), took 11 to 21 in alternating runs.
- **Not solved:** a triangle's hub on 64 workers stayed at an imbalance of 1.69 in a synthetic graph,
  as the planner priced spreading it 4 ways no better than leaving it. On 1,000 workers it went from
  3.37 to 1.23, while copies rose from 10.0 to 15.4.
