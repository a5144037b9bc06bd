# Changing a plan without rebuilding every cell

**Decision.** When a value turns hot, only the cells that held it are rebuilt. The other cells set aside the rows that they
gain, and add them when the new plan takes over. On 200 workers and the `many` feed, p99 in three runs fell from 931, 365 and
399 ms to 339, 361 and 219 ms (the first old run had a busy host). For `peaks`, a move no longer shows in staleness.

## The problem

Every change of plan built a whole new grid ([migration.md](migration.md)). A move of 7 MB rebuilt 1.3 GB, fed
every record twice while it did, and then made each gateway open all its searches again in all 200 cells. The seconds
of a migration were the tail of p99, and the cost followed the view's size and not the move's.

## What a new loan really changes

If the grid keeps its shape, a row changes place only if it has a value whose loan changed. The cells that held such
rows are *disturbed*: for a new loan, that is the value's one home coordinate. Every other cell loses nothing, and all
that it gains comes from the disturbed ones. `Plan::disturbed_by` finds them from the two plans alone.

| for an undisturbed cell | its cost | why not |
|---|---|---|
| Rebuild it, as before | All its rows, exported and joined again | The problem above. |
| Clone it, copy on write, and load the gain | A copy of its indexes, and soon of every page; records fed twice | Its watches belong to the old cell, so gateways would still start again. Not built. |
| Insert the gain as it arrives | The gain | Old and new cells would both count the hot value until the switch, and a failed build could not be undone. Not built. |
| **Set the gain aside, and insert it as part of the switch's version** | The gain | One version waits for it. |

We had written down the clone as the next step, and dropped it on reading the serving code: reopening searches cost
1,859 ms in the cells and 175 ms in a gateway, and only a cell that *stays the same cell* avoids that. To its watches, a gain is
one more change. A gateway forgets what the replaced cells said, and opens its searches in their successors alone.

Little else had to change. The rule by which old cells agree on a sender already prefers a cell's old self, so a cell
that is kept, and sends nothing, is sent exactly what it lacks. Routers send it the rows of the new plan that are not in
the old, marked with that plan. Giving up is still free: the marked rows are dropped. Even its checkpoint stays
incremental, as its old pages hold no row that moved.

**The wait is bounded by a guess.** Each worker reports how long its gain would take at its cell's usual time for a row.
Over 400 ms, the coordinator gives the build up and rebuilds every cell, whose history goes in by short steps. Rows
that join far more than the cell's usual ones would be underestimated.

We also thought of deleting the moved rows from a disturbed cell, which would leave nothing to rebuild. That works only if
no aggregate has summed the hot variable out, and everything else leans on cells that only grow.

## Figures

200 workers on one 32-core EPYC host, 2M events/s, 400 dashboards, 24 s. The builds took turns, with seeds 41 to 43.
Each figure is one run's, in ms. All were exact.

    skewproof bench --workers 200 --view peaks --seconds 24 --shift-every 6 --check-rows 5000 --seed SEED
    skewproof bench --workers 200 --view task_peaks --feed many --seconds 24 --check-rows 5000 --seed SEED

| | every cell rebuilt (7b2c86c) | amended (2c79577) |
|---|---|---|
| `peaks`: worst second of any later move | 1,055, 176, 140 | 118, 116, 117 |
| `peaks`: p99 | 1,047, 227, 226 | 249, 174, 111 |
| `many`: worst second of any later move | 1,207, 431, 491 | 301, 491, 233 |
| `many`: p99 | 931, 365, 399 | 339, 361, 219 |
| `many`: imbalance | 1.38, 1.39, 1.37 | 1.59, 1.60, 1.50 |

The first old run waited 77 s for its host's processors, so discount it. For `peaks` a move no longer shows: a usual second
is 80 to 130 ms. What was left of p99 came from the first seconds, under the first plan. The worse imbalance on `many` is in
windows with no time to settle; we did not explain it.

**A wrong guess:** we expected moves to be quicker too, and they took the same 0.7 and 1.2 s. All of that was our own
pacing, which spread an export as if every cell were exporting. Pacing by the number of sources (4a2ec30) made the later
moves on `many` 0.2 to 0.6 s.

## How it is checked

Half of the simulator's shuffled plans are now amendments, and a third of its runs refuse any gain, to take the other path. A planted
bug, which sends a cell rows that it has already, was caught at the eighth seed. The randomised test of reads amends
its plan at every fourth version; 3,000 seeds passed.
