# Views were given up in an unfinished copy of the store

**How it showed.** A tester of the operator's tools moved a cluster to another checkpoint store, cut the copy short, and started the cluster on it. Views whose input had been trimmed were given up within a second.
Going back to the old store, which was whole, did not bring them back.

**The cause.** A store's marker proves that a missing object is lost. It was copied with the rest, and so vouched for objects that the copy had never been given.

**The fix.** A [marker](../crates/storage/checkpoint/src/marker.rs) names the place where it was written: a checksum of the folder's real path and the time of its creation, or of the bucket's URL and endpoints. Elsewhere it proves nothing, so recoveries wait,
and the error asks whether the copy is unfinished. The leader writes a new marker once it has found every object that is needed, those of archives included.

We did not keep a lost view's last checkpoint instead. The producers' numbers and the archives are given up by the same rule, and would each have needed a way back.

**The test.** The first in [`test_moved_store.py`](../tests/test_moved_store.py).

**The cost.** If a store is moved while it has damage beyond repair, the operator must accept that loss by deleting the marker's second line. Nodes that reach the store by different paths or endpoints
leave it to the leader to declare a loss. An older build takes the new marker for a damaged one, and replaces it.

**What remains.** A marker from an older build names no place until its next checkpoint. A backup that is restored into the store's own folder or bucket is not known for a copy, so finish that before starting any node.
