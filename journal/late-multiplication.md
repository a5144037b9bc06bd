# Ranking a crowd by its factors

**Decision.** When many groups of a top-N by a count or a sum lie near its threshold, the gateway *mirrors* them: cells send each part as a formula over the factors that the crowd shares, and the gateway multiplies.
In a model of an eighth of the main job at 21 minutes, the top 50 by `matches` costs the cells **15.5 ms a version instead of 28, and 27 ms at the p99 instead of 139**. It also stays in the shared lane.

## The problem

[An old `task_peaks`](old-views.md) took 15 cores where a young one takes 7. A model-run study switched the subscriptions on one by one, and found that the join does not age, but this one query does.

The crashing job has a group on each machine. Its score is the machine's count, times the job's, times a sum over its tasks of placements times readings. Machines report in turn, so their counts differ by at most one.
The 150,000 groups therefore fall into a few dozen classes of exact ties, which are a fraction of a percent apart and keep overtaking each other. All of them grow with the fourth power of time.

Cells bounded the *product*. [Margins](many-readers.md#near-ties) ran out several times a second, exact ties could get none and were followed in full, and the tally went to its finest precision, which takes two more scans and a lane of its own.

## The options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Ceilings as shares of the threshold, which grows as the crowd does | It would end the re-announcing, but not the exact ties. And a threshold that tightens would no longer clear any suspect. |
| Have the planner spread such a job by machine, so that its groups are whole | A plan can give every job a share of `task_index`, as it does here, and a view may have no key to spread by. |
| Mirror whole jobs in dense columns, as the study's model did | One command, and no table of groups in the cells. But the gateway cannot know that a job has 30 million parts of which a thousand matter, and a crowd need not share a key. |
| Send every factor of a part by itself | A machine's row has one mirrored part in each cell, so the gateway would hold a million factors and sweep them all at each version. |
| **Mirror single groups, and name only the factors that they share** | It takes the place of a margin, so the rules for moves and lost cells carry over. Its cost is bounded by the crowd. |

[`mirror.rs`](../crates/engine/serve/src/ranking/mirror.rs) has the argument. The crashing job needs one basis for each task in each of its cells. A machine's event or a placement sends that machine's formulas again, and nothing else does.
The mirror only says which groups to follow, so rows are still made from exact parts. Ties are broken by keys in integers, which is possible while each factor is under 2^53. Sums of doubles that tie are followed, as before.

Margins stay for a view whose cells have neither side factors nor heavy keys. There a formula would be sent at every change, and a margin is not.

## What it gains

    dashboards --feed lifecycle --seed 5 --rate 250000 --shrink 8 --shift-every 30 --loaded 1260 --versions 300 --version-ms 33 --no-reads --only matches

These are thread CPU times and counts for 200 cells, from one run each of a build with assertions. The host's load was 100 to 160. Counts repeat exactly, and times may be a third off.
The model's crowd is an eighth of the real one, but it has as many cells. A version costs them about 9 ms even for a subscription that has nothing to do.

| | Margins | Mirrors |
|---|---|---|
| Entries multiplied out in a version | 3,406 | 490 |
| Ceilings, parts and formulas sent | 610, 568, 0 | 22, 170, 342 |
| All cells' ms: mean, p99 | 28.0, 139 | 15.5, 27 |
| The gateway's ms: mean, p99 | 5.7, 13.0 | 2.6, 5.8 |
| Round trips for a version | 2.0 | 1.3 |
| Opening: round trips, and all cells' seconds | 18, 13.3 | 9, 7.6 |
| The tally's precision, and its lane | 32, apart | 2, shared |

## Wrong guesses

- **We first profiled the model at 15 minutes, and found little.** At an eighth of the feed the crowd reaches the threshold only after about 18. Before that the query cost 19 ms, with 51 groups followed.
- **We took machines' counts to be random.** The crowd would then have a thin tail, and relative ceilings would have been enough.
- **A newly mirrored entry was shown to every watch of its cell.** That looked harmless, since reports are idempotent. But a subscription that had already settled then got a second report for the version, kept it for the next, and applied it after a move had replaced the cell. The random test found the doubled sums.
- **A key that becomes light has its rows written only if it has changed.** Otherwise a formula would go on naming it, so a pass now offers its rows.

## Tests

[`mirrors.rs`](../crates/engine/serve/tests/reads/mirrors.rs) checks that what a version sends does not grow with the crowd, and compares crowds with a brute-force model under deletions, negative sums, freezing and lost cells.
Any followed group outside a threshold is mirrored, however few there are, so the random tests and the simulator meet mirrors in their small views too. One random test draws only such tops.

We planted eleven faults, and those tests caught five. They missed a newly heavy key, a skip bound kept after mirroring, a vanished part's formula, a NULL part's nomination, a replaced cell's terms, and rounding beyond 2^53.
Tests of their own now catch the middle four. Their first drafts did not, because a search mirrors nothing in a version that brings it no news.
The test of totals beyond a double's digits gives right answers, but apparently never reaches the exact comparison. So `mirror.rs` has its own for that, which was seen to fail with the fault planted. A newly heavy key is still not caught.

## Smaller changes

None of these was timed by itself.

- **A crowd is mirrored 8,192 groups at a time**, in rounds that count as a scan's, so that opening it holds up no other dashboard for long.
- **A large slice is opened by its index.** A cell gave up its index beyond 16,384 rows, so a hot job's top 20 scanned the whole view, which the study saw as a spike of 323 ms. The limit is now a quarter of the cell, up to one page of a scan.
  A slice that is still too large is refused by its chain's length, where the chain used to be walked first.
- **A reader that lags looks at each changed row once.** It used to look again for each version that it had missed, so that catching up cost as much as keeping up.

## At full size

    skewproof bench --feed lifecycle --sample-above 0 --check-rows 1000 --workers 10 --worker-threads 20 --seconds 120 --shift-every 30 --seed SEED --view VIEW FLAGS

These are single runs on a quiet virtual machine with 32 AMD EPYC cores. All were exact on their samples. The build was 6bb471c0 with **one change that was not merged**. It moved a busy machine's panel apart sooner, as [a later one](staying-apart.md) does.
The figures in brackets are [earlier ones](figures-of-one-commit.md), from shorter runs with other seeds. The two builds did not take turns, and differ in much else, so these runs do not show how much of the gain is the mirrors'.

| View and flags | Seed | p50, ms | p99, ms | Worst second, ms | Cores | Of them, workers | The aim |
|---|---|---|---|---|---|---|---|
| `task_peaks --head-start 15m --retention 2m` | 94101 | 96 | 202 (623) | 369 (1,335) | 7.6 (15.1) | 4.5 (11.1) | 250 and 500 ms, met. A young view's 6.9 cores, **missed by 0.7** |
| `peaks`, the same | 94103 | 87 | 148 (675) | 377 (1,071) | 6.2 (5.9) | 3.0 (3.4) | 150 and 500 ms, met. A young view's 4.5 cores, **missed by 1.7** |
| `peaks --tables --range 10m --head-start 10m` | 94102 | 116 | 663 (687) | 991 (895) | 10.2 (9.5) | 6.3 (6.6) | 250 ms, **missed** |

A seed decides how many dashboards watch a busy machine. The `peaks` run delivered 51 million rows, and the `task_peaks` run 15 million.

**The range's steps are not what sets the last p99.** The seconds after its three steps had 279, 311 and 391 ms. The worst seconds were 9, 24, 39 and 54, which are 15 s apart as checkpoints are.
And every second second had 250 to 400 ms where its neighbours had about 155. Neither pattern has been traced to its cause.

## In turn with fed8c1fc

The same command, on 0991a57f and on fed8c1fc in turn, with the seeds 77300 to 77302. Young views ran with `--seconds 40 --shift-every 15`, and the old one with `--seconds 60 --shift-every 30 --head-start 15m --retention 2m`. Every run was exact on its sample.

| View | Build | p99, ms | Worst second, ms | Cores |
|---|---|---|---|---|
| `peaks`, young | fed8c1fc | 139, 126, 130 | 207, 166, 197 | 5.3, 4.8, 4.9 |
| | 0991a57f | 127, 134, 126 | 175, 192, 184 | 4.9, 4.8, 4.7 |
| `task_peaks`, young | fed8c1fc | 172, 182, 172 | 243, 287, 245 | 8.1, 7.9, 7.7 |
| | 0991a57f | **206, 217, 230** | **383, 455, 373** | 7.7, 7.6, 7.7 |
| `task_peaks`, 15 minutes old | fed8c1fc | 851, 719, 811 | 1,175, 943, 1,815 | 14.9, 15.0, 14.9 |
| | 0991a57f | 417, 333, 385 | **2,031**, 453, 479 | 9.8, 9.1, 9.8 |

The old view is twice as fresh, on a third fewer cores, and none of its requests was refused, where fed8c1fc refused over 1,100 in each run. It still misses 250 ms. The single run above, with the unmerged change, had 202.

**A young `task_peaks` has become about 40 ms staler**, in all three pairs. [Its tally went back and forth between lanes](staying-apart.md), which has since been mended.

## What is left

- A one-off read of a crowded top has no mirror, and still scans the view once for each precision.
- When a heavy key leaves its band, its rows are still completed and passed over, though all may be mirrored.

## Tried and left out

Most of what the query still visits is rows under a job or a machine whose count has left its band. We widened the bands from a quarter to a doubling, from a count of two on.
In a young model of a quarter of the feed that cut the rows walked for a version from 8,200 to 3,200, and multiplied out 19% more. The query's time fell by about a tenth, in one pair of runs side by side.
Wider bands also loosen the bounds of frozen blocks, which we did not measure, so they stay as they are.
