# A critical view beside ten times too many others

## The problem

With 4,000 varied views at the full feed, [the critical view fell 13 s behind](thousands-of-views.md#what-is-still-missed). Its p99 should stay under 500 ms.
A fifth of the feed, with 1,000 or 2,000 views on six cores, showed the same fault.

## Finding the causes

The host was too busy for wall times to say much, and a flat profile hides a rare long task. So `perf` recorded each `epoll_wait` beside a sample for each millisecond of CPU time.
The samples between two waits of one thread are a stretch in which it read no message, however slow the host is.

| cause | evidence | change |
|---|---|---|
| Each of five kinds of ordinary work had a share of its own. With all ready, a critical view's versions got 43% of a worker. | The weights. | Against critical work, they have one share together. Its versions get three times that. |
| Its subscriptions shared 7% with all other reads. | The same. | They are a kind of their own, for up to 100 ms a request. |
| After any version of over 2 ms, its cell rested for 10 ms if a reader was waiting. Hundreds of views that read it always were. | Read in the code. Versions are 22 ms apart. | For ordinary readers it rests for an eighth of the version's time. |
| Any view's change of plan cut the routers' credit to a quarter. | Read in the code. A lagging view's migration lasted 30 s. | Beside a critical view, ordinary ones do not count. |
| A page of changes was bounded by rows, and could not be paused. But a row is read at an old version by following each later change. | Stretches of up to 425 ms on workers, mostly in `words_at`. | A page ends after 10 ms. |
| A router sent up to 48 MB to each worker at once. | Stretches of up to 365 ms, four fifths of them in clearing fresh pages. | At most 12 MB beside a critical view, and a longer wait for each to be confirmed. |
| A worker's inbox of 2,048 messages overflowed, which can drop frames. | 477 messages were dropped in one run. | It holds 16,384. |

Three kinds of waste were cut too. Every cut woke every read in flight, which took about a quarter of the time of a gateway's main threads.
Each question to a source went through all the others that waited, and each review added up every waiting section again. Those took about 2% and 6% of workers' time.

A router that is behind now pays its arrears in fewer, fuller lots, and strides grow meanwhile. That gain was not measured by itself.

## Measurements

These are single runs that were cut short, so their answers were not checked. The figure is a version's age when the critical view's dashboards get it, in ms: the median and the greatest of each 10 s.
Staleness also includes the wait for a cut.

| 2,000 views on six cores of a busy host | load average | 0 to 10 s | 10 to 20 s | 20 to 30 s |
|---|---|---|---|---|
| Before (eb9b9139), and 15 s behind at the end | about 90 | 135, 1,039 | 403, 2,073 | 283, 1,316 |
| Shares, rests and credit (988c66dd), at most 0.8 s behind at each look | 120 | 44, 1,049 | 248, 767 | 264, 1,549 |
| And pages that end in time (4770bf37) | about 100 | 47, 2,859 | 66, 556 | 105, 2,272 |
| And smaller lots and a larger inbox (b80de810) | 64 | 39, 266 | 57, 408 | 82, 952 |

The host's load differs too much between these rows to credit each change with its whole difference. The old code with 1,000 views was 8.6 s behind in one run, and at most 2.4 s in another.
On a quiet host with 32 cores, 4,000 views at the full feed gave the following for the first four changes.

| seconds | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 |
|---|---|---|---|---|---|
| Median and greatest age in ms | 58, 371 | 194, 422 | 188, 857 | 600, 2,002 | 481, 820 |
| Workers' memory in GB | 23 | 39 | 53 | 21 | 25 |

## What failed

Pages were first cut from eight chunks of rows to two, and the stretches of 425 ms were measured after that. No count suits rows whose cost varies so much.
Dividing the count by the version's age was rejected unbuilt: the snapshot of a large, quiet table grows old too, and is cheap to read.

## What remains

- **The 500 ms are still missed.** The worst moments come when hundreds of views are created or detached at once. The coordinator then takes 0.9 of its one thread.
- Floods of reads were not run, nor was catching up after the overload.
- Without a memory limit, the ordinary views' state is bounded only by the machine's memory.
- With one, [they can get a critical view's input refused](everything-together.md#what-it-found).
- Every cut looks at each view's checkpoints, on every node. That took about 3% of all CPU time with 2,000 views.
