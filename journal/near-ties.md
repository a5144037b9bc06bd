# Near ties at the top of a large view

**Decision.** A top-N turns to streaming every part only when following its candidates would cost more. The limit on followed groups was a fixed
8,192, and is now four times a cell's mean number of entries if that is more. On `lifecycle`, the top 50 by `matches` passed the old limit at 85 s
and streamed 2.5 million groups. Each second of the feed then cost the gateway **8 s and 190 MB. It now costs 0.09 to 0.34 s and 8 to 23 MB.**
In one full-size run the longest pause was 5.6 s, against 53 and 82 s before. **Its p99 of 6.2 s is still far too high.**

## The problem

In [two full-size runs](heavy-keys.md#at-full-size) of `task_peaks` on `lifecycle`, every subscription stopped for over half a minute, starting between 80 and 90 s,
while polls were answered. The `dashboards` example did not stall on the same feed. Its plan spreads the crashing job by machine, so that job's groups are whole.

We edited that example's plan to spread the crashing job 16 ways by task, and printed the tracker's counts. The plan's other 511 splits are 200 ways by task. There were 200 cells, and only the top 50 by `matches`
was subscribed. Times are thread CPU time in a build with assertions, on a shared host, one run each. Versions here hold one second of the feed.

| second | what the tracker did | groups held | MB from cells | gateway ms |
|---|---|---|---|---|
| 50 to 78 | tallied at precision 8 | 130 to 200 | 2 to 7 | 16 to 47 |
| 80 | the crashing job is at the threshold; reopened at precision 32 | 1,606 | 132 | 852 |
| 85 | 9,140 followed, over the limit; reopened to stream | 2,483,902 | 261 | 16,455 |
| 86 and on | streamed | 2,495,736 | 190 | 7,600 to 8,800 |

The crashing job has 150,000 groups, and thousands of them have nearly equal counts. Even the finest tally must follow every group within about 9% of the threshold.
Streaming then sent the parts of all the other split jobs too, and nearly all of those change each second. The gateway could not keep up, all subscriptions of a view share
its rounds, and the way back is counted in versions, which had almost stopped.

The crowd is not lasting. With the fix it peaked at 22,662 followed groups, and by 96 s the threshold had moved on and 70 were left.

## What we changed

- **The limit grows with the view.** Each answer says how many entries its cell has. A followed group costs at most one hash table entry in each cell, so the limit allows
  four of those for each entry of the view. The factor of four is a judgement, and was not tuned. A search with fixed keys keeps the old limit, since its slice may be small.
- **A fine tally predicts whether a coarser one would do.** It used to return to precision 2 after 128 versions, then 512, and so on. At 106 s that try failed twice and ended where it began,
  for 265 MB and 1.9 s of the gateway's time. It now counts the sums that would be suspects, and the dearest version of that second took 3.3 MB and 37 ms.
- **Ceilings that count twice are cleared.** When a move replaces some cells, their old ceilings stay in the tally and the new cells announce theirs. At the finest precision that
  can make a suspect of every group near the top. Such a tally is now begun again once it has 8,192 too many. A test shows that the old code streamed here. We did not show that this was the stall after the move.

None of these can change an answer. They only choose among ways of reporting parts that were already exact. Each has a test in `serve/tests/reads/costs.rs` that fails without it.

## At full size

One 32-core EPYC host, 200 workers, 2M events/s, 400 dashboards and `--feed lifecycle --retention 2m --seconds 170`. There was one run, and it was exact. Its p50 was 363 ms,
its p99 6,175 ms, and its longest pause 5,642 ms. Pauses of 3 to 6 s came at about 84, 89, 97, 115, 122 and 128 s. The last five each came within two seconds of the start of a move.
We suspect the tally that is begun again, or the groups that count twice until it is, but that run logged no counts.

This is not a controlled comparison. The runs that stalled were longer, came before reliefs, and did not record how the crashing job was spread. A run without this change, but with reliefs and
`--shift-every 50`, did not stall at 85 s. Its p99 was 11,967 ms, because of a pause of 8.8 s in its first 40 s that we have not explained.

## Options that we rejected on paper

- **A precision above 32.** It cannot separate true ties, and announcements grow with it.
- **Estimating the cost of streaming from the tally's size**, which needs no change to the protocol. The tally omits parts under the floor, so it would think streaming cheap just when one job dwarfs the rest.

## With a move every 50 seconds

`skewproof bench --workers 200 --view task_peaks --feed lifecycle --retention 2m --seconds 170 --shift-every 50`, one run each, both exact.
**This is not a clean comparison.** The runs were on two different 32-core hosts, the first in a release build and the second in a build with assertions.

| | before (c120603) | after |
|---|---|---|
| p99 | 11,967 ms | 551 ms |
| the worst second's p99 | 13,631 ms | 1,311 ms |
| the same, from 60 s on | 915 ms | 823 ms |
| imbalance once settled | 1.49 | 1.35 |

The first run did not stall at 85 s, so it does not show this fault, and the change cannot be credited with the difference. Its bad stretch was from 10 to 40 s,
on a fresh virtual machine whose processors waited 347 s for their host. An [earlier run](cold-hot-keys.md) on such a machine had the same stretch. We suspect the cost of touching
new memory there, and have not shown it. In the second run the busiest worker still used 6.2 times the mean CPU time.

## What is left

The first, second and fourth of these were [done later](lanes.md).

- A move should take a replaced cell's ceilings out of the tally, so that no scan is needed. The gateway would have to keep them by cell.
- Raising the precision still scans the view, and holds up all its subscriptions for about a second.
- With 10,000 groups followed, a 25 ms version cost the gateway 30 to 55 ms and the slowest cell 40 to 55 ms, so versions are merged. That cell still took 76 ms at 136 s, with the crowd gone. We did not look into why.
- An order that must stream, such as `ORDER BY a - b`, or more ties than the new limit, still stalls every subscription of the view on that gateway. The cure is to give a costly selection rounds of its own.
- The planner does not know that spreading a job by a group key makes its reads cheaper.
