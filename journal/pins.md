# No forecast and no failed read deletes a view's only copy

**Found by** independent testers (models), in release fed8c1fc.

## How it showed

- For 3 s, reads of the store had one wrong bit, during a start or a recovery. A table of 1,000 rows was lost for good, and its intact files were deleted.
- A suspended view with a short range lost all its groups, with no fault at all. Its times were numbers, and lay ahead of the clock. It also read a stream with a shorter retention,
  or had no checkpoint yet, or its producer's clock was 4 s fast.

## The cause

Both deleted state on an inference. Nine failed reads in a few milliseconds were taken to prove damage. And a view was *cleared* to hold nothing if its records *were going to* leave its range within a retention and 5 s.
That forecast had already been patched [five times](bug-uncleared-views.md).

## Unreadable checkpoints

A failed read now only notes that the checkpoint was [misread](../crates/cluster/control/src/unreadable.rs). Builds pass it over. If no older one and no log can serve, the view is suspended, tables included, and each later attempt starts from the newest again.
The checkpoint goes when a successor that was saved after the failure has been verified, or with its view.

| Option | Verdict |
|---|---|
| Pause between the reads | It only moves the limit. |
| Keep just the last checkpoint | The newer may be the one that was misread, and the older the damaged one. |
| Move misread checkpoints to a list of their own, and have the janitor bring them back | Every rule that asks whether a view is saved would say no meanwhile, and two of those give a view up. Not built. |
| **Leave them where they are, with a note** | Chosen. Only the choice of a build's source, pruning and trimming read the note. |

The janitor cannot list the pages of a manifest that it cannot read. It spares every object up to that checkpoint's version, and goes on collecting the later ones. Collecting nothing would let one damaged view fill the store.

Archives had the same fault: a router that could not read the index wrote a new one without the old segments. It now fails, and trims nothing, until an operator accepts the loss in the store's marker. The leader logs that.

The first version missed a view that has no checkpoint, and whose input is held in the archive. A router reported a misread archive as trimmed input, and the view was given up. Those are now two outcomes.
A new view is still refused in either case, since it can be defined again.

A sink that met a misread checkpoint while it retraced missed versions got a gap at once, since the router called every failure final. The router now [reads again](../crates/cluster/router/src/retrace/mod.rs), within the two minutes that any retracing has.
Letting the gateway ask another router would have had no such limit, so one damaged checkpoint would have held back a pager's later changes for five minutes.

## Pins

A suspended view needs every record after its *pin*, which starts at its checkpoint, or at zero. At each checkpoint the routers report by what time all records so far will have left the view's ranges.
The pin [moves](../crates/cluster/control/src/pins.rs) to that version only once the versions' time has got there. So the report is no forecast: a producer's fast clock delays trimming by its lead, and loses nothing.

A first design let each router decide as it archived, from its own partition's marks. That fails, because one partition may drop records that the checkpoint needs while another has trimmed one that only the checkpoint has.
The decision must be one fact for all partitions and streams.

The forecast remains in one place, where it can only keep more: it decides whether a view's input counts against `--hold-input-gib`.

`clearances.rs` could not be deleted. A node applies the entries since the last snapshot, and those of format 26 must move the origin as they did, because the log has been trimmed accordingly. It does nothing once a leader has logged `has_pins`.

## The tests

[`test_misread_store.py`](../tests/storage/test_misread_store.py) flips a bit in every object, and later puts it right. [`holding_tests.rs`](../crates/cluster/control/src/holding_tests.rs) draws suspensions, retentions and heirs.
Its model used to allow the forecast's 5 s, and so missed this. Without that allowance the old rules lose views, and pins lose none. [`test_unsaved_ranges.py`](../tests/storage/test_unsaved_ranges.py) has the fast clock.

## The cost

A view that is really damaged now waits for an operator, and so does trimming if it is a table or an archive. Backups fail meanwhile, since they would lack that view.
A suspended view with a range keeps input for up to an eighth of its range longer, or a whole range at first if it has no checkpoint.
