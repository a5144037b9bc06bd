# What an event costs

**Decision.** Small Arrow bodies are read without making arrays. Resting threads and ready memory are built, but **not merged**: a known wrong answer was open, and that holds back speed work.
**The aim was half the cores, and it was missed.** The gateway is about a tenth cheaper, which is 3% of the cluster. The p99 of 150 ms was missed too.

## The problem

A model-run study of fed8c1fc found that an event of `peaks` cost about 3,000 ns on 200 workers, where the hardware needs about 205. With 8 workers and larger batches it cost 1,200.
So most is paid for each batch, each cell and each wake-up, whose code and data have gone cold since the last. The profile is flat: the join's hash tables and the allocator have a tenth each, and nothing else has 4%.

## What each change gained

One release build had a switch for each change. Each case ran twice for 20 s on an otherwise idle 32-core machine, with 2M events a second, 400 dashboards and 10 × 20 workers. All were exact.
That machine's own host drifted: the same case took 5.7 cores at first, and 10.7 later. So the table divides each role's cores by those of the log and the coordinator, which no change touches.
The runs with no change differ by 8% in that measure, so a smaller gain is not shown.

| `peaks`, each row adding to the last | Gateway | Workers | p99, ms | Resident GB |
|---|---|---|---|---|
| No change, four runs | 2.8, 2.8, 2.6, 2.7 | 3.4, 3.4, 3.5, 3.6 | 160, 167, 357, 285 | 3.3 |
| Plain bodies | 2.5, 2.5 | 3.4, 3.8 | 175, 399 | |
| Resting threads (not merged) | 2.3, 2.5 | 3.9, 4.1 | 269, 238 | |
| Recent blocks (rejected) | 2.2, 2.4 | 3.4, 3.6 | 171, 257 | 3.3 |
| Ready memory in every worker, from its start (rejected) | 2.3, 2.3 | 3.8, 3.4 | 188, 325 | 6.6 |
| Four threads for the gateway's other work, instead of 16 (rejected) | 2.2, 2.2 | 3.0, 3.3 | 144, 273 | 6.2 |

With all of them, `task_peaks` went from 14.8 and 14.4 cores to 13.2 and 12.1, and its p99 from 639 and 475 ms to 423 and 391.
"No change" already flattened each batch before its marker, and the trial's threads rested for long under any load.

These gained nothing that we could tell from the drift: markers and entries every 20 ms, two threads or one for each process of workers, a short rest of 3 ms, and huge pages in the gateway.
Four threads may well be cheaper for a gateway, but 100,000 subscribers need six cores.

## Each stage, before and after

These are nanoseconds for an event of `peaks`, from samples of each thread. "After" has the first four changes of that table, of which only one is merged. Both runs are of a build with assertions on a busy host, with a quarter of the feed and 51 workers, so that batches and cells have their full sizes.
Fixed costs therefore weigh four times too much. The roofline is the study's estimate.

| Stage | Before | After | Roofline | What is left |
|---|---|---|---|---|
| Gateway: decode, pack | 836 | 685 | 11 | The kernel has 120, copies 46 and packing 60. The rest is three wake-ups of a channel's task for each of its ticks. |
| Gateway: serve | 339 | 340 | 21 | A write for each subscriber and version |
| Log | 147 | 155 | 47 | Wake-ups for each entry. Here it is in memory. |
| Routers | 493 | 488 | 9 | Each integer column is unpacked twice: for its greatest value, and at the cut. A section has about 15 rows. |
| Workers: join, undo, top-N, checkpoints | 1,304 | 1,041 | 74 | Hash tables fell from 160 to 65. Each cell's code and data are cold at each version. |
| Workers' network threads | 84 | 79 | | |
| Coordinator | 144 | 141 | | |
| Touching memory ahead | | 256 | 1 | Mostly paid once, in the first seconds, which these runs were |
| All, with the kernel and other threads | 3,384 | 3,222 | 205 | |

## The changes

**Plain bodies.** A batch of sixty records became some forty allocations. [An earlier change](ingest-channels.md#one-buffer-for-a-batch) copied them into one buffer while they were in the cache. But a later fix made
each batch wait for a marker first, so they were cold again. Now every batch is flattened before that wait, and [a body in its stream's own types](../crates/front/http/src/decode/ipc/plain.rs) is never made into arrays.
That reader only accepts, so refusals still have one home. A test damages every byte of a body, and compares the two readers' entries.

**Resting threads, not merged.** [One HTTP thread had been a quarter cheaper than four](ingest-channels.md#what-each-step-gained), but cannot take 35,000 plain requests a second. So spare threads rest for 8 ms instead of 1, while the load is under one thread's and some thread is nearly always awake.
Our first rule had neither condition. We added them by reading Tokio's scheduler: it may count on a resting thread to take up a task, so a lone client would have waited for whole rests.

**Ready memory, not merged.** This virtual machine takes 3 to 8 ms to supply a huge page, and every version waits for the slowest process. A thread finds where the allocator will go next, by taking and freeing
a block that only an empty run can hold, and touches that run. It is also the one that gives freed memory back. In a process of 20 workers on four threads this cost about 270 MB, which did not grow over 140 s.
With eleven threads it cost 550 MB. For ten young processes that doubled the cluster's memory, and in 20 s the touching cost what the huge pages saved. So in the form that we kept, a process of workers must hold 1 GiB first, and a router 128 MiB.
In one pair of overloaded runs of such a process, its workers' threads went from 7% of their time in the kernel to 2%, and cleared no pages. It ended with 3.6 GB against 2.0, but had also migrated twice more.
**The gain in p99 was not measured.** The study's, with all memory touched at the start, was from between 1.5 and 12 s to 0.85 s at 8M events a second.

**Recent blocks, rejected.** mimalloc goes through all of a page's free blocks before it reuses one, so most allocations missed the cache. [An earlier try](cost-of-a-version.md#wrong-guesses) at a stack of freed blocks gained nothing.
Ours also served zeroed and growing blocks, and those aligned to 16 bytes. With it, the allocator's share of the HTTP threads fell from 15% to 6%, partly because of plain bodies.
But no role's total fell by more than the noise, which does not justify more unsafe code in the allocator.

## Wrong guesses

- **That CPU time can be compared on a busy host.** One build took 5,700 ns an event at a load of 40 and 1,800 at a load of 100, with a few flags changed. Starved threads wake less often and find more to do.
  The difference is the cost of wake-ups, and shows where the rest of the gap lies.
- **That the join's loops had slack.** They already prefetch in strides. What they waited for was the map of pages.

## The benchmark overstated cores

It divided all CPU time, including that of catching up after the feed had ended, by the feed's length. Cores now count only while the feed runs. `events_per_cpu_second` still counts everything.

## Not built

- **Splitting a hot key only near saturation.** On rationed workers the study saw a p99 of 1.3 s for `peaks`, against 0.36 s with no splits. But without them the imbalance is 1.96 on any idle cluster, and the split would come
  just when workers have least time for it. The better cure is a cheaper split. [`benchmarks/plans.py`](../benchmarks/plans.py) compares the three plans; on a busy host its figures were only noise.
- **Fewer versions.** They are half the cost, but each millisecond between cuts is one of staleness.
- **One entry for each partition and cut**, timed to end just before it. It would save three appends in four. But an append that is late costs a whole interval, unless the coordinator waits for it.
- **One task that submits all channels' batches after a marker**, which would save one of their three wake-ups.
