# Searches that go on while memory is full

**Decision.** A top-N changes its tally's precision in place, avoids the finest one in a large view, and loses nothing but the cells that have failed it. Every request does a bounded page of opening.
[The stall](bug-top-n-stops-when-full.md) is gone: by themselves the first of these changes took the p99 of the main job with full memory **from 43 s to 2.4 s**. With asynchronous reads and steadier freezing it was **523 ms, so the aim of 250 ms is missed**.

## At full size

    skewproof bench --sample-above 0 --check-rows 1000 --shift-every 30 --feed lifecycle --retention 10s --view task_peaks \
        --workers 10 --worker-threads 20 --critical --seconds 330 -- --memory-limit-mib 60

Each row is one run with its own seed, on a virtual machine with 32 AMD EPYC cores and the embedded log. All were exact, and all traced their stages. A profiler ran for some seconds in all but the second.

| Build | p50, ms | p99, ms | Worst second, ms | Refused requests | Cores |
|---|---|---|---|---|---|
| cc3e2ce2 | 113 | 43,263 | | | 11.8 |
| About a08a5d98: precision in place, lost cells alone, more room for mirrors | 135 | 2,399 | 4,671 | 8,192 | 12.0 |
| About 6007130d: asynchronous reads and steady freezing, and nothing of this page | 106 | 445 | 923 | 0 | 11.8 |
| Both, with paged openings, spared versions, batched searches and an earlier refinement | 116 | 523 | 1,079 | 0 | 11.6 |

**The third run did not stall either**, since its scans no longer waited for a disk. So the last two runs show no gain from this page once the disk is quick, and one run each cannot tell 445 ms from 523.
What this page adds there is that a slow disk, a late worker or an older view cannot start the chain again. The tests show that, and no full-size run does.

In the second run the worst seconds were the first wave of freezing. In the last, the tally went from a precision of 2 to 8 in four seconds while it went on publishing, and was left with 100 mirrored groups. The longest resubscription took 382 ms.

## Is the scan needed?

We added `--hot-mib` to the `dashboards` example, which then freezes rows and counts the blocks that it reads.

    dashboards --feed lifecycle --shift-every 30 --loaded 255 --versions 20 --version-ms 50 --repeats 20 --gap 1 --hot-mib 40 --only matches

Times are thread CPU time in one run each, at a host load of about 50. They may be a third off, but the counts repeat.

| The top 50 by `matches`, for a version | All cells' ms | Blocks read |
|---|---|---|
| Precision 8, at 260 to 266 s | 138 to 198 | 2 to 158 |
| Precision 32, at 270 to 298 s | 410 to 720 | 6,200 to 11,100 |
| Precision 2 with the crowd mirrored, at 270 to 298 s | 128 to 157 | 1 to 21 |

**The scan was the smaller harm.** The finest tally's floor is so low that block bounds rule out little, so each machine's event reads frozen parts, for as long as that precision lasts. And the old rule chose it for a mirror of 1,759 groups, since those sent over 1,024 formulas a version.
A mirror is now busy only if its formulas are many beside the view, and it may hold twice a cell's entries before the finest tally is tried.

A finer tally still needs a scan, since the parts between the two floors have never been announced. A coarser one needs none.

| Option | Verdict |
|---|---|
| A successor in a lane of its own | On paper. It doubles the pass over changes, builds a second mirror, and scans under a stale threshold. It stays only for a tally that must change lanes, or that replaces streaming. |
| Keep the floor, and only tighten the ceilings | On paper. It needs no scan, but the floor is half of the slack, so most false suspects would stay. |
| **Refine in place** | The cells become stricter first, so the old bar holds throughout, and the threshold goes on tightening. |
| Always mirror the crowd at the coarsest precision | Built, and the second run above. An old hot job's 150,000 groups became false suspects within 35 s, in which seconds had a p99 of 0.4 to 1.1 s, though workers also waited for the disk. So the coarsest tally now takes few newcomers. |
| Bounds on the sides for each block | On paper. Busy machines have 1.3% of the rows, so nearly every block of 256 has one. They would have to be read apart, by an index. |

## A lost version

Treating a cell that has lost its version as replaced was **not enough**, as we had guessed it would be. One worker's shortage makes a pin too old for the whole cluster, so all cells lose it together.
Each cell now [spares](../crates/cluster/worker/src/subscribed.rs) its subscriptions' versions until its own worker is short. We rejected on paper having a cell report its changes unasked before it lets a version go. That survives even a shortage in every worker, but its reports pile up just when memory is short.

## Smaller changes

None of these was timed by itself.

- A followed or mirrored group was sought in each segment by itself, and in every cell that had any frozen row. Directories now rule cells out, and the rest search each block once for all groups.
- A crowd was followed, and then mirrored. Now all but its best are only mirrored.
- A frozen row took the greatest scale, so it was nearly always fetched twice and shown. Its sides are now probed first.

## The second round was not taken out

The overall tops by a maximum, and probably the hot job's, need it at nearly every version. Readings drift upwards, so each version has new leaders whose other parts may be in any cell, and no spare group predicts them.
In the last run a dashboard that needs no second round had a p99 of 463 ms, against 507 and 523 ms for those tops. With room, the last answers came 8 to 10 ms after the first. So on one host it is worth about a tenth of the p99.

We rejected on paper following the nominees of the first 90% of cells while the rest are awaited. The late cells would bring a new leader in about half of the versions, which then take three trips. It may still pay on separate machines, which we did not measure.

## What stands in the way

- **Reads take over half of the workers' time**, and applying versions a quarter. Each of five lanes passes over every change, and a row that freezes is two changes.
- **A worker's thread is now and then busy for 60 to 185 ms on end.** Four fifths of such stretches were reads, mostly prefiltering, with many frozen and vanished rows. So it is probably a cell that moves many rows at once. In the fifth minute all cells had applied a version after 49 ms at the p90, and a lane with only one panel had published it after 88.
- **A new top-N by a count reads every frozen row**, once for a threshold and once for each precision that it tries. In the model that took 33 to 40 s of the cells' time for 255 s of the feed, and it grows with the view.
- **`count(*)` over frozen groups that span cells** took 764 s of the cells' time in the same model, and read 18 million blocks. Each pass for half a million parts reads the whole view again. We did not change that.
- Nothing was done about the cost for each cell of a round, which a thousand workers show.

Commit e828a90a has a trial that leaves rows which have only frozen out of a pass. In a small model, the slowest cell's worst version fell from 4 to 10 ms to 1 to 3. It lacks a test of reused ids, and a run at full size.
