# A view was lost with a router, while the store was failing

**How it showed.** The checkpoint store failed, and a router was killed while it had deferred rows of a costly view. The store came back empty, and the view was gone, though no worker had died.

**The cause.** Deferred rows were only in that router's memory. The coordinator therefore detached the view, which dropped its intact cells.

**The options.** Not detaching leaves cells that can never be completed or saved. Routing the rows again from the log needs their cuts, their grids, and a duplicate filter from before them.

| option | verdict |
|---|---|
| While the store fails, count no version as delivered before such a view has applied it. A new router closes undelivered versions anyway. | Built first, and in eb9b9139. It missed rows that were deferred before the failure was known. A reviewer forced that in 7 s. |
| Do that always | One slow view would hold back all checkpoints, and every takeover of a partition. Not built. |
| Detach only once the store has been checked again | The janitor works from a cached listing, and the store can go during the rebuild. Not built. |
| **Keep what it takes in the control state, and route again beside the frames** | Chosen. It does not depend on when the loss is noticed. |

**The fix.** Each cut names the version after which some view [may be owed rows](../crates/cluster/coordinator/src/remedies/lost_rows.rs). The trail, which sinks already had, keeps the positions from there on, and the logged duplicate filters stay behind it.
When nobody claims a view's rows, the leader has the routers [read them again](../crates/cluster/router/src/rerouting.rs). Cells ignore what they have already.

That happens after any router's loss for a view that the log cannot rebuild, so such a view also keeps its cells when the store is well. Checkpoints no longer wait for it.
The price is a trail of at least 64 versions in every snapshot, and more while a deferred view lags.

A version that is read again goes before the router's own in the queue, or a large statement there could wait for it for ever.

Three other ways of detaching ignored that a view may have no other copy. A worker now lets up to 4 GiB wait for such a view, whose input is being refused. It is not detached for its source's old versions, nor to be spread over fewer workers.
Only the first of those has a test.

**The tests** are [`test_rows_lost_with_a_router.py`](../tests/storage/test_rows_lost_with_a_router.py) and [`test_suspension_after_lost_store.py`](../tests/storage/test_suspension_after_lost_store.py).
The first at first waited for the view to stop being live, as it did when it was detached. With a second router it never stopped.

## A store that comes back empty

One run of an older test lost a view that was over its `memory_limit`. The store had come back empty, and the next checkpoint succeeded, since it only referred to the view's unchanged blobs. That ended the view's protection.
It was suspended 65 ms later, in the very decision that reported those blobs missing.

A store that has failed now counts as failing until a later checkpoint has been verified. A decision that brings bad news of the store also suspends nothing. Saving every view in full after any failure would do too, but at a great cost for large ones.

## What remains

A view still loses its cells in these cases. If the store never returns, its reads then fail with `55000`.

- It was suspended or detached before the store's failure was known.
- Its machine runs out of memory, or over 4 GiB of rows wait on a worker.
- It cannot process some record, for an internal error or an expression that takes too much memory. Keeping its cells would refuse that stream's input for ever, and a view that lags is never saved.
- Its lost rows are over five minutes old, which is the trail's length, or were for a plan that it has left since.

## Why no fix is possible for a store that is lost for good

Input is trimmed only for a store that has been declared to last. If it is lost all the same, no disk has the trimmed records, and a view's cells are their only trace.
Memory cannot be made to survive a second fault, so the loss can be made less likely, but never ruled out. Keeping all input would rule it out, and a stream without a retention does just that.

| The view | Why nothing can save it |
|---|---|
| was already suspended or detached | Its only copy was in the store. |
| is on a machine that runs out of memory, or dies | The kernel ends the process whatever the cluster decides. |
| cannot process a record | Its cells hold half a version, which is the state of no version. |
| lacks rows that were lost with a router long ago | The same holds for cells that wait for rows. A longer trail would move this limit, at a cost to every snapshot. |

What the cluster can do is say so, and give nothing up. `skewproof.checkpoints` and the alert `SkewproofCheckpointFailing` report the store from its first failed request, and each running view shows an error until it has been saved again.
A view whose checkpoints are gone is [suspended with that reason](pins.md#unreadable-checkpoints), and keeps its input. If the store's objects ever come back, so does the view.
