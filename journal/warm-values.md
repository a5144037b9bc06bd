# Warm values: a shape that thins them, instead of moves that follow them

**Decision.** The grid's shape now allows for each variable's *tail* of warm values, and a job whose rows fan out is split by a group key.
On `lifecycle`, `task_peaks` gets a grid of about job 25 by task 8 in place of job 200, and then needs one move for each new hot job and no others.
At full size the imbalance fell from 1.35 to **1.22**, and the busiest worker's CPU time from 6.2 to **1.29** times the mean. `peaks` met every limit in a short run, with a p99 of 86 ms.
**`task_peaks` still misses its staleness limits** (p99 409 ms), and so does a preloaded view. [At saturation](#when-the-workers-are-the-bottleneck) a cold hot key costs far more than a tenth of the rate.

## The problem

About 185 jobs each have a fifth of a cell's load, and two or three more are born every second. Under a grid of job 200 they fall on the cells at random,
so some cell always has four or five. [Reliefs](cold-hot-keys.md) split them as they came, which held the imbalance between 1.3 and 1.5, rebuilt up to 20 cells
every few seconds, and would have filled the table of splits in half an hour. A rebuilt cell also receives every record twice for a while, so a relief raises the very figure that it is meant to lower.

The crashing job was split by task. That left each task's 50,000 groups in one cell, and made all of them span cells.

## The options

| option | verdict |
|---|---|
| More eager reliefs | Tried earlier in the model: twice the moves bought 0.04. |
| Delete a split value's rows from its home, so that a relief rebuilds nothing | Not built. It would make each relief cheap, but the table of splits would still grow by several a second. It remains the cure for [saturation](#when-the-workers-are-the-bottleneck). |
| Leave a value's old rows at home, and have the new cells store them without joining them to each other | Rejected on paper. A cell would no longer be a function of its rows, which checkpoints rely on. |
| An axis that hashes job and task together | Rejected on paper. It needs a new kind of axis, and a task axis with splits for the first hundred task numbers does the same. |
| **A second axis, chosen by the tail** | Built. It changes only the planner. |

The first trial forced job 20 by task 10. It gave an imbalance of 1.17 with no relief at all, and the copies stayed at 1.39. We had expected that making every group span cells would be dear. But the
512 split jobs already spanned 200 cells each, and the cluster used no more CPU time.

[`tail.rs`](../crates/engine/hypercube/src/tail.rs) has the estimate. It leaves out the 32 busiest values, which splits can follow. A sample of a quarter of a second cannot tell whether warm values
will last, so the planner assumes that they will not. The price is that a stable feed such as `corvane` gets the second axis too, on 64 workers or more.

**Fan-out is visible in the sample.** A crashing job's placements agree on the task far more often than on the task and the machine.
[`fan_out.rs`](../crates/engine/hypercube/src/planner/fan_out.rs) adds that work to their weights, and the existing search then splits the job by machine. With the forced shape alone, the busiest worker had
1.98 times the mean CPU time, and 2.66 in the worst window. With both changes it had 1.18 and 1.42. The runs were of 130 s and 100 s, on a shared host.
Each cell then has only a few thousand rows under a task, and for the first 50 s fewer than the 512 that a [heavy key](heavy-keys.md) needed. Walking them took up to 0.7 of the workers' 6.3 cores, so a key may now be heavy from 64 rows, if it changes often enough.

## Checkpoints were the other spike

A profile by the second showed the workers going from 6.5 cores to 15 at each checkpoint, and to 24 at the first one after a preload. Up to 13 of those cores were the kernel clearing pages. Four changes were made together:

- A blob is encoded straight into LZ4 blocks of 64 kB. It used to pass through several buffers of 4 to 8 MB, on each of 200 workers.
- Workers kept freed memory for a minute, as routers do. **We took this one back** ("Have workers give freed memory back promptly again"), because a machine that is short of memory
  refuses input, and a dropped view must end that at once. We never measured it alone, and every figure from here on was taken with it.
- To find the rows that it owns, a cell no longer locates every row. All the rows that no split copies or moves share one decision. Exports gain the same.
- The cells' writing overlaps evenly, where it used to peak in the middle.

Afterwards a checkpoint added about 2 cores. That run had 4 GB of state against 11 GB, and the host was saturated, so the comparison is rough.

## Wrong guesses

- **The first tail model gave a view of two streams the shape task 12**, because the jobs stream had not begun and seemed free to copy. The simulator's `first-plan` scenario caught it. An axis that only thins is now at most the square root of the cells.
- **A whole rebuild came back at 66 s**, for a promised gain of 1.1. Splits that are fitted afresh always gain a little on the sample of the moment. A large view now needs 1.2.
- **We first changed shape once reliefs had rebuilt enough cells.** When warm values change fast, no relief is ever repaid, so that never happened. A better shape now has its own clock.
- **A preload made 3.04 copies of each record.** Its first sample had some jobs' placements without their readings, so 59 jobs were split by machine, 200 ways, and their readings were later copied to every cell. A split is now charged for an alias that is quiet, if another split would spare it.
- We suspected the planner of holding up cuts, since it runs on the coordinator's thread. A study takes 6 to 14 ms.

## At full size

One otherwise idle 32-core EPYC virtual machine, a release build of "Let a key with few fact rows be heavy if it changes often enough", 200 workers, 2M events/s, 400 dashboards, `--feed lifecycle --retention 2m --check-rows 5000`.
One run each, and all were exact. The first column is the earlier run in [near-ties.md](near-ties.md), of 170 s on another host.

| | `task_peaks` before | `task_peaks`, 260 s, a new hot job every 50 s | `peaks`, 110 s, every 30 s | `task_peaks`, `--preload 80000000`, 50 s, every 16 s |
|---|---|---|---|---|
| p50; p99 | p99 551 ms | 79; 409 ms | 55; 86 ms | 95; 1,535 ms |
| p99 in the worst 10 s | 1,215 ms | 1,111 ms | 124 ms | 1,703 ms |
| imbalance once settled | 1.35 | 1.22 | 1.13 | 1.56 |
| the busiest worker's CPU time: whole run; worst window | 6.2 | 1.29; 2.05 | 1.11; 1.23 | 1.46; 2.69 |
| the largest state over the mean | | 1.09 | 1.06 | 1.14 |
| state at the end | | 10.6 GB | 3.4 GB | 18.9 GB |
| moves after the first plan, and the longest | | 3, 0.4 s | 2, 0.2 s | 7, 1.4 s |

In `task_peaks` the moves no longer show. The worst seconds were the first (1,230 ms) and the forty-first (1,190 ms), and the same second stood out in an earlier run. Neither had a move after the first plan's. We suspect that the top 50 by `matches` raises its
tally's precision there. From 100 s on, the seconds' p99 lay between 80 and 330 ms.

**The preloaded view kept the shape job 200,** and so had the old imbalance and reliefs. A third of a preload's first records are job events, which makes a task axis look dear. The better shape shows only
after the planner's window has forgotten them, and by then the view was too large for a quick reshape, going by a time for each row that page faults had inflated. In a smaller run whose first sample happened to give job 20 by task 10, the imbalance was 1.13.
A reshape now counts as quick up to 450,000 rows in a cell. In the planner's model of that preload, three seeds then changed to job 40 by task 5, after 7.5 to 12.3 s. That is close to the limit, and **it has not been run on a cluster**.

## When the workers are the bottleneck

`benchmarks/saturation.py rates DIRECTORY --schemes skew-aware hash --no-search --quota 0.01 --too-much 1800000`: 64 workers at 1% of a core each, 16 dashboards, and runs of 32 s.
A build with assertions, one run each, all exact, on a host with **a load average of over 100**. The figures are thousands of events a second that got through, and their part of the feed without skew.

| view and feed | without skew | a new hot key every 8 s | the same, plain hashing | one hot key throughout | the same, before this change |
|---|---|---|---|---|---|
| `peaks`, `corvane` | 1,534 | 1,569 (102%) | 87 (6%) | | |
| `peaks`, `lifecycle` | 1,376 | 469 (34%) | 77 (6%) | | |
| `task_peaks`, `corvane` | 1,389 | 644 (46%) | 92 (7%) | 929 (62%) | 997 (66%) |
| `task_peaks`, `lifecycle` | 1,250 | 110 (9%) | 110 (9%) | 562 (50%) | 448 (47%) |

The last two columns used `--shift-every 120`, and each has its own run without skew. **Only one of the four cases reaches 90%.** There are two separate losses.

- **A cold hot key took 4 to 16 s to spread.** Its home cells must be rebuilt by the very workers that it overloads, and the whole cluster waits for them. With a new key every 8 s, that is nearly all the time.
- **With no move at all, `task_peaks` loses a third to a half**, although the mean worker used 96% of its quota. So the work is even, and there is more of it. An [earlier profile](saturation.md#what-is-left) put that in the reads of groups that span cells. We did not profile it again.

So skew handling pays only when some worker would otherwise be the bottleneck, which takes many workers or a rate near their limit. It then gave 6 to 18 times the rate of plain hashing, except where hot keys changed faster than they could be spread.

## What is left

- **A hot key's home cells are still rebuilt whole.** With spare CPU that took 0.2 to 1 s. At saturation it is the whole loss, and it grows with the state.
- **A large view never changes shape for a gain of a fifth.** Its state grows as fast as the gain adds up. It then falls back on reliefs, whose splits still run out.
- **Heavy keys still exist only in the star that makes the root factor.** The planner's fan-out estimate works in any view, but it divides that work and does not remove it.
