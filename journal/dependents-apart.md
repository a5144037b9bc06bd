# Keeping the views that read views apart

**Decision.** Working out a source's changes is the dependent's work. A worker reads a page from the cell, which evaluates nothing, and then evaluates
the expressions as a task of that dependent: in slices, by fair share, and under a bound on memory. Routers count what they hold for each dependent,
and make long versions take turns. The same check found four smaller faults, which are at the end.

[Views on views](derived-streams.md) and [keeping views apart](views-apart.md) were built side by side, and neither knew of the other. An independent check of promise 8 found
the gap. Each figure below is from one run of 25 s of a build with assertions, on a 32-core host whose load average from other work was 50 to 440. They show
whether a view is held up, and not how fresh it can be. With no attack, the worst staleness was 0.2 s.

| the costly view | worst staleness of a healthy view of a table, before | after |
|---|---|---|
| `repeat(y, 100000)` of a table that gets 5,000 rows a second | 25 s and rising. 178 of 200 writes were refused, and a node grew to 1.8 GB. | 2.0 s, with a median of 0.15 s. None was refused, and the culprit was suspended. |
| 15 ms for each row of a table | the whole run, for every view | 1.8 s |
| 15 ms for each row, in the output of the view above | the whole run, for every view | 2.0 s |
| it reads a view in which 400,000 spanning groups change with each record | 6 s even for views of streams, which got 429 | 1.5 to 3.4 s at a load average of 50 to 130, with no refusal. At 190, when a process waited nine times as long as it ran, 3 to 9 s with refusals. |

## Why a page is split in two

A paused task must not borrow the cell, which has to go on applying versions. There were three ways round that.

| option | outcome |
|---|---|
| Give the page an allowance, and try again with fewer rows when that runs out | Not built. It needs no task, but one row could still take any time. |
| Send the source's rows, and evaluate the dependent's expressions on routers, which already have slices | Not built. Filters and combining would no longer shrink what is sent, and routers are fewer than workers. |
| **Copy the entries that differ, and evaluate afterwards** | Chosen. Texts are shared, so the copy is cheap. |

Slices alone bound neither a page's memory nor its time. So costly expressions are evaluated for one entry, then two, and so on up to 64, and the answer ends at 4 MB or
after 100 ms. The rest of the page is read again later, which only the culprit pays for. Cheap expressions still get the whole page at once, so that equal keys are combined.

## What fair shares did not cure

We expected the fair queue to be enough. It was not.

- **Round trips.** With slices in place, the healthy view was still 10 and 17 s stale in the second and third cases. One call of a function cannot be paused, so every
  answer from that worker came a call or two late. Routers asked for only four versions at once, and four versions then took longer than they took to cut.
  A dependent that is behind now asks for up to 32 while its answers are small.
- **A turn is not a share.** On a router, a costly job and a cheap one each had one slice a turn, but the costly one's slice was a whole call. In an unoptimised build on the loaded host,
  the router was evicted as stuck. A computation now rests for as long as it overran.
- **Decoding.** Parts were decoded when their message arrived, in the router's main loop and ahead of reading the log. They now stay encoded until their dependent's turn.
  A profile showed that cost, but the host was too busy to show a gain.

## Views that are outrun

A dependent that is 1,024 versions behind is resynced. That reset its waiting time after about 20 s, so an endless one never reached the minute at which views are suspended.
Being outrun now counts as being detached. The opposite mistake was there too: a view that only waited for its source was blamed, and could be suspended for it.

The simulator's `tables` seed 1000247 looked like a lag, and was a wrong SQLSTATE. A transaction lost its version with a worker, which is 40001 and can be retried. But the view was
also marked as behind, so the gateway reported 55000. It now does so only for a view that has been detached.

## Trimming while views come and go

The log's origin moved only when every view had two checkpoints, and with a `CREATE` every four seconds some view never has. These options were compared on paper.

| option | what is wrong with it |
|---|---|
| Ignore new views that could be built from the next origin too | A loop of views that need the whole stream, or of backfills that overlap, would still hold it. |
| Make new views wait until the origin has moved | A `CREATE` would sometimes take half a minute. |
| **A move waits only for the views that existed when it became due. Later ones start from where it is going.** | Chosen. A view can be refused for records that are past their retention and are still in the log. |

A view that failed also cancelled the running checkpoint, even one that did not include it. Now it cancels only one that does.

## Panics

The earlier entry left these alone, because containing them would hide broken invariants from the simulator. So only the real binary contains them. The view is detached at its first panic and
suspended at its second. Suspending at once would let one flipped bit stop a view, and a suspended view does not hold back trimming, so that could lose it for good.
The price is that a panic in one copy of a cell now rebuilds the whole view, where the loss of that worker would have rebuilt one cell.

## Shared views

Rows that none of a shared view's readers selects can stall it. Its readers used to leave after a minute, and now leave after 10 s or 0.3 s for each of them, if it alone is behind and
they can be rebuilt. The healthy reader's worst staleness fell from the whole run to 12 s. That is still a breach of promise 8.

Leaving as soon as it lags was rejected: a burst of four seconds would start hundreds of backfills, and they never share again. Filtering the shared view to its readers' constants would be
a real cure, but then a new reader would need the log. Neither was built.

## What is left

- On that host, a large backfill beside a `peaks` of normal priority still had input refused for some seconds, before these changes and after. We guessed that the router
  reads only one entry between two slices of a backfill, and let it read 32, as it does beside deferred views. In two pairs of runs, the worst staleness was 3.5 and 1.2 s with that,
  and 2.3 and 3.1 s without, so it was not kept. This must be measured on a quiet machine.
- A node that is killed at a limit which it cannot see, with no `--memory-limit-mib`, is not protected. Suspending the largest view after repeated deaths would punish a healthy one for failing machines.
- Finding a page's candidates takes time in proportion to all the groups that changed, for every page, and cannot be paused.
- A slow dependent makes its source keep undo records for up to 1,024 versions, and those count towards the source's size.
- A slow dependent can make a large cluster cut versions up to three times less often.
- Workers do not rest after an overrun, as routers do.
