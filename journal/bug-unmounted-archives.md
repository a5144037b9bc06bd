# A disk that was not mounted for a few seconds cost the archives

**How it showed.** A tester of the operator's tools took the checkpoint folder away from a running cluster for 5 to 12 s, and put it back. No new view could then be made of a stream that had no retention at all.
In some runs its archived records had been deleted from the real disk, and no error showed. In others the log's origin had moved to a point that lay under the mount point.

**The cause.** Once the views had been saved again into the empty place, the [janitor](../crates/cluster/coordinator/src/storage/janitor.rs) gave it a marker, without asking for the archives or the origin. Whatever was missing then counted as lost.
An index that was lost was remembered as needing nothing, so its segments were garbage when the disk returned. And checkpoints in the empty place were verified, so input was trimmed for them.

**The fix.** If the cluster [may have archives](../crates/cluster/coordinator/src/storage/marker.rs), a place without a marker gets one only when nothing is missing. An old marker likewise stays behind while the origin is missing.
An archive that is out of reach is an error, so nothing is verified or trimmed. An index that seemed lost is read again in every pass.

Another tester then found that the origin still moved, to points that had been verified earlier, and on a router's word that it had written the archives. Those could lie under the mount point, or in an unfinished copy that the operator then left.
So an archiving is now logged only once the janitor has found all that it added, in a store that has its own marker and no error. Otherwise it starts again. The error that is shown is now the latest, and not the first.

**The tests.** The second and third in [`test_moved_store.py`](../tests/storage/test_moved_store.py).

**The cost.** Each archiving waits for one more listing of the store, and there is a new kind of decision in the control log. If the store of such a cluster really has been emptied, the log is not trimmed until the operator [creates the marker](../docs/operating/checkpoints.md#when-the-store-fails).

The same tester found that no page said how to take a backup, and that copying a running cluster's log and store one after the other gives none. [That is now described](../docs/operating/backups.md#copying-the-files-instead).
