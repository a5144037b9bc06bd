# Keeping one subscription from pausing the others

**Decision.** A scan no longer holds a version back, a costly selection gets a lane of rounds to itself, and a tally keeps its ceilings by cell and its
precision across a change of plan. Replacing five of 200 cells now costs the top 50 by `matches` **31 ms at the gateway and 117 ms in cells**. Opening that tally
from nothing, which a move used to cause, costs 1,925 ms and 13,672 ms.

Times are thread CPU time from the `dashboards` example in a build with assertions, one run each, on a 32-core host at a load of 70 to 190.
The feed is `lifecycle`, the view is `task_peaks`, and the plan is job 20 by task 10, under which every group spans cells.

## What a tally costs

`dashboards --feed lifecycle --loaded 70 --versions 60 --version-ms 50 --only matches`:

| | round trips | MB from cells | gateway ms | all cells ms |
|---|---|---|---|---|
| opening it, through precisions 2, 8 and 32 | 25 | 127 | 1,925 | 13,672 |
| a version | 1.3 | 0.17 | 3.9 | 81 |
| five cells replaced | 5 | 1.8 | 31 | 117 |
| all cells replaced, keeping the precision | 12 | 82 | 519 | 4,896 |

So a fine tally is cheap to keep and very dear to open, and [the pauses after moves](near-ties.md#at-full-size) fit its being opened. There were two ways to that.
A move that replaced some cells left their ceilings in the sums, which made thousands of false suspects, and the cure for those was to begin again. A move that
replaced most cells also forgot the precision, and so paid for three tallies. Both are gone. We did not instrument the old code to see which of them each pause was.

Ceilings also travel as columns now, and a cell takes them from the score without working out the part. We did not measure that by itself.

We asked whether the fine precision is worth its price, by capping it. At 47 s, for a version of 50 ms:

| finest precision allowed | groups followed | kB from cells | gateway ms | all cells ms |
|---|---|---|---|---|
| 2 | 63,000 | 3,914 | 183 | 261 |
| 8 | 2,000 to 6,700 | 608 | 22 | 118 |
| 32 | 60 | 1,002 | 14 | 280 |

At 101 s a precision of 8 followed 62,000 groups, for 255 ms a version. So the finest one stays.

**A wrong guess.** We planned a finer precision for only the job that has the ties. But even the coarsest tally announced 55 MB at 45 s, against about 95 MB for the
finest. A group that may span 200 cells has a floor of `T/400`, which most parts pass. It would have saved less than half, so we did not build it.

## The options

| option | verdict |
|---|---|
| A lane for every top-N by a sum | Each lane costs 200 calls and a pass over the changes at every version, even when its selection is cheap. |
| Open every selection in a lane apart, and merge it into the shared one afterwards | Cells would have to merge two readers' reminders and scales. |
| **Scan across versions in the shared lane, and move only what proves costly** | A watch that is being scanned for is also shown every change, so the scan may end at any later version. |

A selection is costly if its expressions may be slow, if it has the finest tally or has fallen back to streaming, if it holds 64,000 groups or follows 4,000, or if
its reports average over 4,000 groups a version. Those limits are judgements. A view has at most eight lanes apart on a gateway, on other tasks than the shared lanes.
Replies also stay encoded until their own lane opens them, because one task receives them all.

A change of precision would still pause its own readers, so the selection starts a successor and publishes until that has settled.

## At full size

The first run with lanes, on 200 workers with the host at a load of 120, was exact. The shared lane's slowest round took 341 ms. But the top 50 by `matches` paused for 3 s when its
precision changed, which led to successors, and for **5 s after a move of ten cells**. That second pause was our own new fault. A round's page was divided among all 200 cells that it
asked, so each of the ten that were scanning could send only 1,280 ceilings in a round. It is now divided among those that scan.

A second run, with both changes and at a load of 180 to 270, was exact too. The move of eight cells no longer stood out: the seconds around it had p99s of 1.1 to 2.4 s, as did others near the end.
Its p99 was 2,415 ms, and **it had a pause of 6.5 s at 91 s**, when the top 50 by `matches` was opened from nothing in the shared lane although a lane apart had it. A successor made the shared lane lose track of
where the selection was, so a new subscriber would start it again. That is mended, but **the run has not been repeated, and there is none on a quiet host.** The lane apart took 200 to 300 ms
for a version from 70 s on, which the example does not explain.

## What is left

- Replacing all cells, or a step that lowers many near ties at once, opens the tally again. That is about 0.5 s of one gateway thread in a view of this age, and more in an older one.
- The rounds that complete a new selection's groups still hold the lane's next version back, though not its current one.
- A view with `COUNT(DISTINCT)` is scanned within one request. The worker can pause in it, but the lane waits.
