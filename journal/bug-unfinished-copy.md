# Views were given up in an unfinished copy of the store

**How it showed.** A tester of the operator's tools moved a cluster to another checkpoint store, cut the copy short, and started the cluster on it. Views whose input had been trimmed were given up within a second.
Going back to the old store, which was whole, did not bring them back.

**The cause.** A store's marker proves that a missing object is lost. It was copied with the rest, and so vouched for objects that the copy had never been given.

**The fix.** A [marker](../crates/storage/checkpoint/src/marker.rs) names the place where it was written: a checksum of the folder's real path and the time of its creation, or of the bucket's URL and endpoints. Elsewhere it proves nothing, so recoveries wait,
and the error asks whether the copy is unfinished. The leader writes a new marker once it has found every object that is needed, those of archives included.

We did not keep a lost view's last checkpoint instead. The producers' numbers and the archives are given up by the same rule, and would each have needed a way back.

**The test.** The first in [`test_moved_store.py`](../tests/storage/test_moved_store.py).

**The cost.** If a store is moved while it has damage beyond repair, the operator must accept that loss by deleting the marker's second line. Nodes that reach the store by different paths or endpoints
leave it to the leader to declare a loss. An older build takes the new marker for a damaged one, and replaces it.

## A backup that was half restored to the store's own place

**How it showed.** It was found by reading. If a node started while a backup was being restored to the store's own folder or bucket, the archives and checkpoints that had not arrived yet were given up.

**The cause.** A restored marker names the right place. And if the restore went over a store that was still there, its later marker vouched for objects that had been deleted since the backup.

**The fix.** A marker has a [stamp](../crates/storage/checkpoint/src/stamp.rs) that no copy keeps true: when its file was created, or when the bucket took it. With any other it counts as written elsewhere.
A node believes no marker from after the newest version that it knows. A leader that starts on such a marker deletes it, before the log can catch up with it.

**The test.** The last in [`test_moved_store.py`](../tests/storage/test_moved_store.py), for a folder, a bucket, and a restore over later checkpoints.

A bucket's marker was first written without a stamp, to learn the bucket's time. A crash just then left one that a restore kept true, and checkpoints were given up. It is now stamped by the node's clock, and written again only if that proves wrong.

**The cost.** A bucket's marker takes one more request after each checkpoint. An older build takes a stamped marker for a copy. If a restored store has damage beyond repair, or only the log is set back, the operator may have to [accept the loss](../docs/operating/checkpoints.md#when-the-store-fails).

**The limits.** A marker from an older build has no stamp until its next checkpoint. A bucket's stamp is true for 20 s, which a write may take. And objects that are deleted beside a marker that stays, and is no later than the log, cannot be told from lost ones.
