# Views on views

**Decision.** A view's changes are a stream, but not a logged one. For each version, routers *pull* the changes of the view above from its
cells, which work them out from the undo records that they already keep. The routers then route them like one more input partition, within the
same version. When a loss leaves a gap in the changes, the view below is *resynced*: a snapshot is netted against the rows that it holds, and
only the difference is joined.

**Its staleness has not been measured on a quiet machine.** The target is a p99 of 400 ms at 2 million events a second. The one run so far
(`bench --workers 200 --seconds 45 --team-views 1 --team-mix chained`, in a build with assertions) shared 32 cores with builds, at a load average over 100. It was exact and kept up,
but `peaks` itself had a p50 of 499 ms and a p99 of 3,007 ms. The view of each job's peak over it had 867 and 3,503 ms.

Most options below lost on reasoning, and were not built. They are marked.

## How changes get from one view to the next

| option | links | second copy of the view above | outcome |
|---|---|---|---|
| write the changes to the input log | none new | in the log | not built. The view below would be a version behind, so a transaction could see the two disagree |
| each cell pushes to the cells below | workers squared | none | not built. [Serving](serving.md) measured 15,473 frames a version for such an exchange |
| each router mirrors its slice of the view | routers × workers | all of it | not built. A table may be as large as a stream |
| cells push to routers | routers × workers | spanning groups | not built. A cell would have to keep what it sent until every router had used it |
| **routers pull** | routers × workers | spanning groups | a cell keeps nothing for its readers but undo records, and a new router just asks again |

A group that the plan confines to one cell is finished in that cell, and leaves it already projected to the columns that the view below stores.
If the old and the new row are equal, nothing is sent. That is why a job event that changes `matches` in 150,000 groups sends nothing to a view of `max_cpu`.

A group that spans cells has to be merged first. A cell that did not change sends nothing, so the router needs its old part from somewhere.
It could ask every cell about every changed key, which is a second round trip and 200 lookups for each key. Instead it keeps the parts of those groups.
That is the one copy in the design, and it is empty for a table.

**A move of the view above is invisible below.** A group's contribution depends only on the version, so the changes of the old plan up to one version and
those of the new plan from there on add up. The exception is an in-place repartition, where a kept cell's groups can change from whole to spanning.
There the cells that are replaced retract all their rows and the new ones add theirs, which is exact but costs as much as the rows that moved.

## After a loss

A rebuilt cell answers only from the version at which it caught up. Its changes before that are gone, and some of them may have reached some cells below.

| option | cost of one lost cell | outcome |
|---|---|---|
| rebuild the view below | its whole join, and all its logged input, which may have been trimmed | not built |
| bring every cell below back to one version, and replay the view above from there | small | not built. It needs a recovery that stops at an agreed version, and cells that can undo |
| **resync** | one pass over the view above, and one over the derived rows below | nothing has to be agreed |

The resync subtracts whatever a cell holds, right or wrong. So it does not matter which cells got which changes before the gap, and a second loss
during a resync needs no new case. The view below keeps its logged rows and their join, and goes on applying the log meanwhile.

For the same reason, derived rows are not checkpointed. A checkpoint of them would be of use only together with the changes since.

**The price is that one lost cell above costs a pass over the whole view above**, and that the views below cannot be read until it ends. `replicas = 2` on the view above avoids both.

## Errors

The view below always gets the rows that the view above has under `on_error = 'skip'`. Under `'fail'`, each error also travels as a signed
failed record, so it leaves when the error does. The view below then applies its own policy. An inner view always passes errors on, so that the
outer view's policy decides about them.

## Subqueries

A subquery that aggregates becomes an inner view by rewriting the *text*: it is printed as a `CREATE` of its own. The compiler, the cluster and the stored
format learned nothing new. The printed text is parsed again and must give the same tree, or the statement is refused. The rewriting has since been given the catalog, and a view keeps its result: see [outer joins](outer-joins.md).

## What the checks found

- The simulator's `chains` scenario ran 1,000 seeds on an early version, and one stalled for good. It was a deadlock over the steps of a recent
  range. Those steps went away when expiry moved into the cells.
- Our first guess at how far a view below had got was the coordinator's estimate of what it had applied. With replicas that estimate can be ahead of a cell,
  which lets the view above forget a version that is still needed. The hold now uses only what cells have reported.
- The first simulator failures looked like lost changes. They were reads that assumed that a group never vanishes.
- Comparing each reading with its job's `AVG` from another view made the gateway loop for ever. A stream cannot have a decimal of any scale, so the compiler
  never made a variable of such a column, and the join's planner waited for one. These columns are now carried as text, and the planner asserts that it makes progress.

The simulator catches both planted bugs within ten seeds: `resync-keeps-old-rows` at seed 9, and `gained-rows-derived-twice` at seed 4.

## What is left

- Each view below makes its own pass over the changes above. Ten views on one view cost ten passes.
- A group with `COUNT(DISTINCT)` is folded again at every change, in time proportional to its distinct values.
- A router's parts and a resync's netting are not counted toward any memory limit.
- A resync of a large view has not been timed.
