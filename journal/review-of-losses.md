# A review of where suspensions, the store and the clocks meet

Held input, logged filters, cold starts and the undoing of jumps were written at the same time. A reader who wrote none of them went through their seams, and forced each suspicion on real processes.

## What was found

| the sequence | what happened | the fix |
|---|---|---|
| `CREATE OR REPLACE ... WITH (history = 'retained')` of a view whose inner view reads the same stream | The outer view started late and the inner one did not. A view of one row with the value 7 gave `sum(x) OVER ()` as 1,250,025,007, and no row equalled the maximum. | Views of one statement that keep old records of the same stream start again together. |
| Replacing a view that such a view reads | The same. | The same. |
| Resuming such a view after it alone had lost its checkpoints | The same. | The same. |
| Replacing a view that a critical view with retained history reads | The critical view lost its history without a word, though it may never let go. | The replacement is refused. |
| The store is lost, every view is saved again, and much later a view of a stream without a retention is suspended | It was taken to be rebuildable, so its checkpoints were deleted. The archive was gone, and so was the view. | The janitor logs that an archive is beyond repair, and views of its streams then hold their checkpoints. |
| The same with a shared view | It was dropped at once in favour of views that could not be built. | It stays their provider, and is tried again. |
| The store is lost, and a view is suspended before the log's origin has moved on | The archiver lacked the origin's filter, so it archived nothing, not even what the view held. | It starts from the oldest checkpoint that it can read. |
| A lost archive, and then a range that none of its records is in | The range was refused for ever, which also kept a suspended one from returning. | The high-water marks already show what is gone, so only streams without marks are refused outright. |
| A view of a short range is suspended while the clocks are a year ahead, and producers date records by them | At the fall it stopped holding, before any router could say that those records were now in the future. In one run of two the log was trimmed in that moment, and the view could not be built for a year. | It goes on holding until it has been saved again. |
| An original's last run is short, and a clone of it restarts nine times | The original's reservation gave way, and its views were lost. | [No reservation gives way](cold-starts.md). |
| A view of a range longer than its retention is suspended before its first checkpoint, and a record from the future expires from its shelf | The record raised the marks even if it was archived, and if it had been trimmed earlier it was gone. The view's build was refused. | While such a view holds a stream, the archive keeps that stream's shelves as the origin had them. |
| One gateway's clock is days ahead | Its entries' stamps emptied the shelves, which refused new views. | A gateway stamps the cluster's time if its own is over 30 s ahead. |

## Choices

**Where a held shelf is kept.** Noting which expired records are archived would mend only half: one that was trimmed before the view was created has no other copy.
Stopping expiry while a view holds would make a partition's state depend on when its router read the control log. The archive already changes together with the origin, and knows what is held. It copies the shelves
only once something expires from them, so most holders add nothing to the store.

**Two suspicions.** A clone released a stopped original's checkpoints after 7 days, and a crash loop's reservations can fill a store. Each is the other's cure, and [no test tells a clone from a restart](cold-starts.md). The first was a loss, so it has been removed.

**Which inner views start again.** Restarting them all is simpler, but editing the threshold above a subquery would then discard the subquery's whole history, which nothing requires.
Refusing would leave such a view no way to be edited. Views that share no stream cannot disagree about one, so only those that do are tied.

**How a lost archive is survived.** The other design kept every suspended view's checkpoint, and let a replay skip records that have left a range. It needs no new state, but it adds a second way to read an archive with gaps,
and a dead checkpoint of a rebuildable view would hold up the healing of a store. One number in the state reuses holding as it is. It is coarse: every stream that exists while the damage is seen counts as damaged.

**The cap on cold starts.** Without it, a cluster that crashes as a whole again and again can fill a store that is not the folder of `up`. Checkpoints then fail and the coordinator names the objects to delete, which loses nothing.

## Wrong guesses

- A `LEFT JOIN` seemed the likeliest view to go wrong at a replacement. It was right, because only inner views read its right side. Subqueries and windows are what read a stream twice.
- Counting an archive's last records from two saved states looked fragile beside steps, merged segments and two holders. No sequence was found that leaves a gap or counts one twice.
- Nor was one found for a router that starts from a logged filter or from a step's end, for padding, or for the inventory. These were read, and not forced.

## What remains

- **Read, and not forced.** A view that is suspended when the store is lost, or before it has been saved again, has no other copy. The second half was [forced and fixed later](review-of-input.md).
  A shared view is protected only once the loss of its archive has been accepted.

The tests are `test_starting_late_together.py`, `test_suspension_after_lost_store.py`, `test_unsaved_ranges.py`, `test_future_records.py`, `test_clock_jumps.py` and `test_shared_store.py`.
