# Serving: merge on read, and what it takes to make that cheap

**Decision.** A gateway merges a group's parts when it reads them, and workers never exchange parts. For `task_peaks` on 200
cells, that took 400 requests and 276 kB for each version. Sending parts to an owner instead took 15,473 frames and 1,516 kB.
The price is a second round trip at each version.

A group may have parts in many cells. Spreading a hot job by task puts each `(machine, job)` group of
`task_peaks` in any of 200 cells, and the planner spreads about 170 jobs that way. Dashboards want exact
rows at 40 versions a second.

Figures are from `cargo run --release -p skewproof-serve --example dashboards -- --loaded 20 --versions 100`:
the full Corvane feed in 25 ms versions after 20 s of it (1.2 million groups), the planner's own plan for
200 cells, and the benchmark's 350 subscriptions. All cells are in one thread and messages are really
encoded, so **no figure includes the network**. The 32-core Xeon host was shared, at a load of 50 to 110.
Bytes repeat exactly. CPU times for the same code differed by up to a factor of two.

## Merge on read, or a second hop?

In the alternative, cells send the changed parts of every spanning group to one owner per group, and
owners hold whole rows. It is `examples/dashboards/second_hop.rs` in commit 2941400 (`--second-hop`): senders,
encoding and owners, whose rows were checked against the top 50 by `matches`. Its last step, the gateway's
read from the owners, was not built and **is not counted**. It would cost about what `peaks` does below.

For `task_peaks`, both in the same run:

| per version, mean (most) | messages | kB | CPU ms in workers |
|---|---|---|---|
| merge on read, everything | 400 requests and their answers | 276 (about 2,600) | 78 (756) |
| second hop, the hop alone | 15,473 (40,000) frames | 1,516 (33,297) | 163 (about 2,800) |
| after a change of plan: merge on read | 400 | 6,256 | 1,854 |
| after a change of plan: filling the owners | 40,000 | 31,701 | 2,448 |

On `many`, `narrow` and `roaming` the hop moved 1,469, 1,083 and 1,193 kB a version, against 199, 227 and 194.

Merge on read wins, and the frames decide it. At about 35 µs each on loopback, 15,473 would cost half a
second of CPU for a 25 ms version, and they grow as the square of the workers. Owners would also be a second
kind of state to recover, and would work whether or not anyone reads. Their peaks come from one job event
changing every row of that job; shipping factors apart would remove those, but not the frames.

What we give up: `task_peaks` needs a second round trip at every version, because drifting readings put some new
spanning group in a top-N each time. A selection that has settled is published before that round. And an order
that parts say nothing about, such as `ORDER BY a - b`, streams every spanning part to the gateway.

## Top-N by a sum

By a maximum it is easy: the group's best part ranks as the group does. For a sum, the classic rule is that some
part reaches `T/k`, where `T` is the Nth value and `k` the cells. We let a part announce a *ceiling* instead, and
stay silent until it passes it; only groups whose ceilings could add up to `T` are completed (`tally.rs`).
With only the top 50 by `matches` subscribed (`--only matches`; these were edits to two constants):

| floor | ceiling | kB back a version, mean (most) | on connecting | after a change of plan |
|---|---|---|---|---|
| T/4k | the value itself: report every change | 333 (3,162) | 17,552 | 3,283 |
| T/16k | 1.06 times | 320 (5,462) | 20,927 | 10,364 |
| T/4k | 1.25 times | 66 (1,041) | 17,552 | 3,308 |
| T/4k | 2 times | 39 (297) | 17,552 | 3,361 |
| T/2k | 1.5 times | 50 (368) | 12,289 | 3,340 |
| **T/2k** | **2 times** | 44 (336) | 12,289 | 3,374 |

We guessed that loose bounds would make too many suspects, and began at 1.25. They do not: `matches` has a very
heavy tail. Flat data does, so a search with over 512 spare suspects reopens with tighter bounds, and at worst
streams its parts. That is exact but slow, and it tries the cheap way again after 128 versions, then 512, and so on.

The floor is far too careful here: 723,508 spanning groups had only 743,799 parts. But no cell can know that
its part is the only one, short of the hop.

## One pass, not one for each watch

The first version (a94398a) let each of a cell's 200 watches look by itself, through an index or a cache of its
leading rows. It cost 199 ms a version for `peaks` and 447 ms for `task_peaks`, by the wall clock. The profile was
all cache misses, mostly from walking a hot job's whole slice at each version.

Now one pass over the changed rows finds their watches by key (`dispatch.rs`). Sides are probed only for rows
whose bound matters, and a job event revisits only the rows that some watch asked to be reminded of, unless its
count has grown by about a quarter. The next run gave 29 and 62 ms, **but most of that gain was not the pass's**.
The first benchmark had picked the 50 busiest jobs by accident, and the join's own search had improved meanwhile.
Side by side, on the same join and dashboards:

| CPU ms in all cells, per version | `peaks` | `task_peaks` |
|---|---|---|
| each watch by itself | 23 | 137 |
| one pass (for `task_peaks`, also the looser ceilings) | 18 | 84 |

Its worst version for `peaks` was worse, 134 ms against 39. We kept it because its cost does not grow with the
number of watches. Skipping a lookup of the ceiling before probing the sides gave 57 ms against 83 in one
comparison and 90 against 98 in another. The gateway's time, which it cannot affect, fell as much, so it was dropped.

## What the first design cost

| | round trips | kB out | kB back | gateway ms | all cells ms | slowest cell ms |
|---|---|---|---|---|---|---|
| `peaks`, a version | 1 | 41 | 20 | 3.5 | 18 | 0.2 |
| `peaks`, a change of plan | 1 | 159 | 207 | 8 | 358 | 2 |
| `peaks`, all connect | 1 | 121 | 3,732 | 74 | 1,736 | 14 |
| `task_peaks`, a version | 2 | 215 | 61 | 11 | 84 | 0.8 |
| `task_peaks`, a change of plan | 2 | 2,669 | 3,587 | 175 | 1,859 | 13 |
| `task_peaks`, all connect | 4 | 5,206 | 14,209 | 317 | 3,517 | 21 |
| `task_peaks`, a version, after 120 s | 2 | 196 | 71 | 12 | 75 | 0.8 |
| `task_peaks`, a version, 1,000 cells | 2 | 634 | 71 | 16 | 116 | 0.7 |

- A change of plan keeps each top-N's last cut, so it is one scan and no search for a threshold.
- Opening is dear, so a top-N outlives its last reader by 100 versions, for dashboards that reconnect.
- A poll of one row once carried the plan to every cell: 535 kB. Sending slices as parts made it 8 kB.
- A burst could put every cell's best rows forward at once, which looked like a reason to stream. Now the first
  completion gets to clear them. We found this by reading the code, not in a run.

Still slow: a group with COUNT(DISTINCT) is regathered at each change, and a spanning one ships its whole set. A read
of the whole view takes the gateway several microseconds a row.

## A spike every 40 seconds

On 200 workers `task_peaks` had a spike in staleness about every 40 s. We first suspected full checkpoints and growing
tables. Then we were sure of the retry above, which was after 2,048 versions of 20 ms, or 41 s. **All three were wrong.**
The plot had the answer: the spikes came every 20 s until second 160, every 40 s until 320, and every 80 s after that.
Those are the moments at which a count of 0.8 a second leaves its *band* (64, 80, 96, 112, 128, 160, ...). Every job gets
events at the same rate, so all 20,000 left their bands within 1.25 s, and the whole view was looked at again.

Now each row of a side has its own band edges, and looking again is cheaper (next section). Around second 60, where
the jobs' counts reach 48, the dearest version cost all cells together:

| | 7b2c86c | cheaper looks, common edges | and own edges (d14964c) |
|---|---|---|---|
| CPU ms | 1,435 | 291 | 179 |

The first is from `--loaded 58 --versions 120` and is the most of any version. The others are from `--loaded 56
--versions 240`, side by side, leaving out the versions just after connecting. A usual version costs 28. What remains is
the hot job itself, whose rows all come due at once: under 1 ms for each cell. **We have not repeated the ten-minute run
as part of this work**; the host was too busy for any figure by the wall clock.

The retry was worth changing anyway. A young view is flat, so the top 50 by `matches` refined its bounds in its first
seconds and paid for that until the retry: 540 kB a version against 254 (`--only matches --loaded 1 --version-ms 200`).
Allowing 4,096 spare suspects also avoids it, but sent up to 4.5 MB a version to follow them.

## Ruling rows out before making their values

Reads were 38% of a busy worker, and about half once the join had been made faster. Each gateway passes over every
changed row, and for each it made the keys' values, hashed them three or four times, and often probed both sides.

| CPU ms in all cells, a version | `peaks`, 16 cells, 400,000 events | `task_peaks`, 200 cells, 50,000 events |
|---|---|---|
| 7b2c86c | 100 | 94 |
| digests and noted scales, a row at a time (d9f15ce) | 74 (62 with scales fetched ahead) | 46 |
| a stride and a column at a time (d28d847) | 46 | |
| chains walked in batches, missing sides noted (d14964c) | **31** | **34** |

The commands are `--view peaks --cells 16 --loaded 20 --versions 60 --version-ms 200` and `--loaded 58 --versions 120`.
The shared 32-core host was at a load of 50 to 130. The first and last rows of `peaks` ran side by side, and so did 62 and
46; the others did not. So a gateway now costs `peaks` about 77 ns an event, against 250.

- **Digests.** Watches and followed groups are found by a hash of the keys' words. Values are made only for rows that pass.
- **Noted scales.** A bound on `matches` used the greatest count of any machine, 100 times the usual one, so most rows
  passed it. A pass now notes what a row's own sides multiply it by, in 4 bytes, and scales that when a side leaves its band.
  The note itself was then 46% of the pass, as a cache miss, until it was fetched ahead.
- **A lowest ceiling.** No ceiling is under `T/32` (`T/128` once refined), so the hot job's many small parts are announced less often. With
  refined bounds that cut the answers from 828 to 541 kB a version. `T/8` saved 8% more than `T/32`, and doubled the suspects.
- **Cuts go only to cells that put something forward.** We expected this to remove most of what a gateway sends. It removed
  9%: the rest is following and unfollowing each new nominee in all 200 cells.
- **One update for all readers.** Readers that keep up share one sorted update and its text.

Not built: one pass shared by all gateways, which are seldom at the same version; and a gateway's index of the cells that
hold each spanning group. The index would send the second round trip to a few cells and not to 200, but would not remove
it, as most of a hot job's groups come to have several parts. So a version of `task_peaks` still takes two round
trips and 800 messages for each gateway, though [they now overlap](serving-spanning-groups.md).

## Large reads come in pages

A worker used to answer a read in one piece, and applied no version meanwhile. Reading off the worker's thread would not
have been enough: the answer was also one message, ahead of all subscriptions' answers on the link and in the gateway.

Now a cell stops after 8,192 items or some milliseconds' worth of rows, and says where. The version is pinned, so later
ones are applied between pages. A one-off read keeps nothing in the cell, and a page counts as one more cell would.

| `SELECT *` of `peaks`, 1.8 million rows, 16 cells | round trips | CPU ms that a worker is held at once | CPU ms in cells | at the gateway |
|---|---|---|---|---|
| in one piece | 1 | 123 | 1,832 | 1,700 |
| in pages | 52 | 5, the mean of each trip's slowest | 2,884 | 2,494 |

So a large read costs about half as much again. On `task_peaks` each page also carries the plan: 37 MB sent for 140 MB read.
A view with COUNT(DISTINCT) is still read in one piece, because each page would gather the same large groups again.
A gateway's other subscriptions to the view still wait while a new one's pages come.

## How it is checked

`tests/reads` draws views, selections, plans, lost caches, failed and late requests, and compares every version with
a brute-force model. Three planted bugs each failed it: no reminders, a suspect's bar set too high, and dropping a
group whose part still makes the cut.

Its cells are too small for pages, which `costs.rs` tests. We once ran 1,500 seeds with pages of three rows, and they passed.
Noted scales that do not grow with their sides fail the join's model test, but not this one.
