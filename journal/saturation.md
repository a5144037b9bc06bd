# When the workers are the bottleneck

**Decision.** A move is priced by the joining that it repeats, every busy value is spread ahead of need, and a router limits
what is in flight by the busiest worker's bytes. Under overload, the first change took throughput from 1,600 to 5,200 records a
second up to 5,800 to 8,800. Taking the limit from the best second of the last two took a saturated cluster from 1.85M events a
second to 2.74M. All were single runs on a loaded host.

**The problem.** Skew costs speed only near saturation, and there the engine did badly. With 64 workers at 2% of
a core each, a plain hash on machine beat the planner by 41% on `peaks`, and `task_peaks` published nothing. A
cluster overloaded for two minutes was fresh again within 30 s in one run of three.

All runs here are single, on a 32-core VM that was **heavily shared, at a load average of 40 to 150**. Unless it
says otherwise they used `benchmarks/stress.py` with 64 workers and 16 dashboards. "Got through" is the events a
second that became visible when too many were offered. [early-results.md](early-results.md#workers-as-the-bottleneck) has the tables.

## Two causes were in the measurement

The first sign was that "saturated" workers used 40 to 60% of their quota. The driver now reports that share.

- **Huge pages.** Clearing one took this VM about 8 ms, which a 2% quota turns into 400 ms. That was 45% of the
  workers' CPU in a feed's first five seconds, and in one run a worker was evicted. At 1M events/s, `uniform`
  was refused input with huge pages and had a p99 of 1.7 s without. The driver turns them off under a quota.
- **The disk**, which builds were using too. Moving the log to a tmpfs took one setting from 0.62M to 1.85M.

We had expected the cost model to be at fault: copies of dimension rows, or work that rows do not show. It was not.
Under the shipped plan, the 64 workers' CPU times for `task_peaks` lay within 6% of their mean. We lost in the
moves, and in the flow control around them.

## A move is priced by the work that it repeats

A rebuilt cell joins its stored rows again. The planner guessed their number from bytes, and expected any gain to
last ten times as long as it had. In the overload test a row meets 400 others, so one rebuild is most of a minute,
for a key that is hot for a few seconds. Gains from *different* keys also added up.

Workers now report stored rows, and the time that a row has taken (`planner/price.rs`). A move that would take under
a second is priced as before. A slower one counts on at most five more seconds of gain, and costs double, since
old and new cells both take the input. The clock starts again when the plan in view stops helping.

| `overload` | got through in each 15 s, thousands a second | p99 from 30 to 40 s after the load fell |
|---|---|---|
| before (7b2c86c) | 5.2, 1.6, 2.2, 3.0, 1.6, 5.0 | 0.62 s; it had failed two runs of three |
| priced by work | 7.7, 8.6, 8.3, 8.6, 8.0, 7.5, 6.4 | 0.44 s |
| again | 5.8, 6.9, 6.8, 8.7, 8.8, 7.0, 5.2 | 0.40 s |
| with the window below (18f09e0) | 6.0, **2.5, 3.6**, 6.5, 8.3, 9.4, 8.5, 9.5, 9.3 | 0.48 s |
| gain capped; load average 120 to 150 | 5.0, 5.4, 5.4, 5.7, 6.5, 7.8, 5.9, 6.9, 7.9 | **1.81 s** |
| f4f2ae5; load average about 110 | 8.0, 7.9, 7.0, 5.9, 6.4, 4.8, 5.1, 9.5 | **3.40 s: failed** |
| the same binary, with priority on its core | 8.4, 9.0, 9.9, 8.9, 9.6, 9.0, 9.3, 8.9 | 0.44 s |
| 28a6930; no priority, load average 25 to 55 | 9.6, 7.2, 6.3, 5.9, 9.0, 8.4, 8.5, 8.5 | 0.40 s |

The dip in the fourth row came with a reshape. A backlog is routed in bursts, so sampled rates can be many times what a
cell can take, and so can the gain. A slow move's gain is now capped at a second of work in each second.

In the run that failed, refusals ended 6 s after the load fell, and versions came 22 to 46 a second for the next ten. Then they
slowed to one a second, with no migration of the heavy view, and saving a request slowed tenfold too. We infer that other work took
the one core, so that half of the earlier capacity was too much; we did not record the core's use. The scenario needs that core to itself.

**Waiting is not work.** A throttled worker looks busy by the clock. The planner took that for a many-to-many key,
blamed some small job, and promised gains of 1.9 to 3.9-fold for moves of 0.1 MB that took 4 to 8 s. A cell is now
strained only if its worker's CPU time stands out too, and those moves stopped.

## The best move is none

- **Every busy value gets a loan**, even if the other axes thin it enough for now. It costs a few copies of its
  own dimension rows. `peaks` goes from about 20 loans to over 100 on 64 workers, and a job that flares up is
  usually spread already. `corvane` draws its hot jobs from the 42 busiest, so it needs no move after the first.
  **A value that comes from nowhere still does**, as in `many-to-many`, and so does one that needs another loan, as in `narrow`.
- **The first plan lasts.** It used to be made from 4,000 rows, and refined by a second move. A router now saves the
  room that quiet reports leave unused, so a feed's first report has up to 14,000 rows, and is sent as soon as it is full.
- **Later moves are small.** They change only the loans that matter, if that comes within 5% of the best plan, since
  [only disturbed cells are rebuilt](amendments.md). After an alarm the sample starts afresh: four seconds of older
  rows had hidden most of the gain.

On 200 workers, `task_peaks` was still 0.9 to 1.7 s stale in its first second ([see below](#a-feeds-first-second)). Its first plan used to wait 1.5 s for the membership to be
calm, and the hot worker paced its export like any other; with those, it was 1.3 to 4.3 s. The smaller window may cost some of what is left.

One sampled row once cost a job its loan. The feed's first job events are those of its busiest jobs, and one such
row among 25 made copying them look dear. An alias now needs two rows to count.

We did not build a first plan that is hedged against skew, such as job 8 by task 8. A view over loaded tables, or
over a trickle, would keep it for good, with every group spanning cells.

## The router's window

[The window](control-log.md#refusing-is-not-enough) was a second's worth of records. When a value turns hot, a
second for 64 workers is 20 s for one. It now counts each version's **largest frame**, so it closes by itself.

It also starved the workers. One version took the whole window, and they stood idle until the router heard that it
was done. A version now takes a third at most. Three variants ran side by side on `uniform`, at 2% of a core:

| the window is what was applied | got through | quota used | longest pause |
|---|---|---|---|
| in the last second (a rule like the old one) | 1.85M | 85% | 1.2 s |
| in the last two seconds | 2.36M | 94% | 2.4 s |
| **in the best second of the last two** | 2.74M | 94% | 1.6 s |

Bytes say nothing of a many-to-many key, whose rows grow dearer by the second. The allowance beyond what workers had
shown they could do was 25 s of such a feed: at 3,000 events/s and 3% of a core, staleness reached 23 s after a move.
So a late version cuts the allowance to a 256th, and it recovers over 16 s. At 2,000 events/s and 2%, the worst
second was then 3.8 s. (The join got faster between those runs, so they do not isolate this.)

**That cure was too strong** (18f09e0). A stalled machine makes versions late too, and the window then crept up from
nothing: with no quota, on a starved host, p99 was 10 s at 500,000 events/s. The allowance now stays above half of
the best second that was applied on time in the last 30.

## A feed's first second

We traced every frame, plan and export of `skewproof bench --workers 200 --view task_peaks`. In its first 0.9 s the
routers let through an eighth of the feed. Catching up took another second. There were two causes in the window.

- **A full window looked like an idle cluster.** Its router reads nothing, so the leader waited the idle 200 ms to cut.
  But only a cut tells routers what has been applied. The leader now cuts at the busy interval when it has that to tell.
- **"Applied in the last second" is too little when the feed is 0.2 s old.** The window now also takes the rate that
  recent round trips have shown, over 0.8 s, unless a version has lately been late. During a change of plan it is a quarter
  of its size, to leave room for the move; we could not measure that part's gain through the noise.

These are all the runs of the first second's p99, in ms, at load averages of 15 to 55. Three beside our own builds are left out (1,079 to 4,863).

| variant | uncapped | links of 20 Mbit/s, 8 routers |
|---|---|---|
| before | 1,583 · 719 · 1,399 · 943 · 559 | 4,575 · 4,543 · 4,223 · 4,703 |
| an allowance of 1 MB; of 4 MB | 1,487; 235 | not run: 4 MB is 1.6 s of such a link |
| four times what was applied | 591 | not run |
| prompt cuts | 567 | 7,871 |
| prompt cuts, a quarter in a move | 743 · 879 | 3,791 · 6,751 |
| prompt cuts, round trips | 2,111 · 387 | 5,567 |
| **all three** | 519 · 381 · 967 · 433 | 5,247 · 5,119 · 5,279 |
| the same, in longer runs at loads of 35 to 70 | 1,535 · 1,735 · 783 · 515 | |

Four capped runs beside our builds took 5.3 to 6.4 s, whatever the variant. In four alternated pairs the new window won three
and tied one, but a busy host still takes it over a second. **On capped links it seems 0.7 s worse**, since more is
queued for the hot worker before the plan is made. `overload` passed, with a p99 of 0.4 s after the load fell.

We had blamed the machines that each cell inserts again. But the first move took 0.3 s at best, and most of that came after
the last page was routed. Some 160 sources each send a few rows to all 200 cells, over 31,000 new connections. With capped links
that takes 2.4 to 6.4 s, probably because the hot worker's full queue drops them. Passing small parcels through the routers would
open none. We did not build it: on real machines it would take work that 200 cores share and give it to a few.

## What is left

At the same rate, `task_peaks` cost the workers 33% more CPU on `corvane` than on `uniform`, evenly. The profile puts most
of that in reads. The hot jobs' groups span cells, and a ranking by `matches` follows its suspects in all of them at every
version. No plan avoids that without copying the largest stream.

A move is still underpriced under a quota. Only the inserts are counted, not the export, the next checkpoint or the reopened
reads. `narrow`, saturated, spent 8 s of every 12 moving, for a gain of 1.5.
