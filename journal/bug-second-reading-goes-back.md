# A second reading left rows in older states

Found by an independent tester (a model).

**How it showed.** After `ALTER TABLE SET`, rows stayed in earlier states if retention overtook the reading, if timestamps fell within a partition, if another ALTER came first, or if a table versioned by LSN had moved keys. Deleted rows came back if the key's schema had changed. A transactional topic had its rejected changes passed over.

**Cause.** The reading replayed every change over live rows, and counted on reaching their successors. It assumed that a key always has the same bytes, and that every missing offset was a message.

**Fix.** The scan before a reading notes each key's last change, and the reading passes over the earlier ones. A change of a key's schema counts as a move. On a topic that is not compacted, a single missing offset is a marker. Applying only rejected changes was considered and not built: a changed option must also reach rows that were applied.

Two cases can still replay an older change: a last change that must be compared with its row, and a last change that is now bad and has no readable message key. A topic that was compacted and no longer is can have a real hole taken for a marker.

**Test.** `last_changes.rs` has a seeded property test. `test_altered_tables.py` counts the records of a reading, and `test_compaction_meanwhile.py` drops a tombstone during one. The test of a hole used an aborted transaction on an uncompacted topic, and failed after the fix; its topic is now compacted. The tester's five scripts pass on real processes, and only they cover a changed key schema.

**Cost.** Every reading now scans first, even with one partition, and again after a restart. The gateway holds 40 bytes and a tree's overhead for each key until its copier restarts.
