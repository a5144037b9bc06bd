# A deleted row stayed, because compaction had left only its tombstone

**How it showed.** A tester of the connectors stopped the cluster, deleted a row in PostgreSQL, and let Kafka compact the topic. A table with a version column kept the row for good, with nothing in the rejects.

**The cause.** Such a table ignored Debezium's tombstones, as repeats of the deletion before them. But the two have one key, so compaction removes the deletion first.

**The fix.** Where the version is an LSN, it [follows the topic's order](bug-lsn-order.md), so a tombstone takes the next version and deletes. Where it is one of the source's own columns, a tombstone that does not directly follow its deletion is rejected, with the remedy.
Deleting at the row's own version would be wrong there: if the tombstone is a repeat, the row's insertion is repeated after it at that same version, and would lose.

Another tester found that this also applied the tombstone that follows each deletion, whose key need not be the table's. That one is now passed over in every table, also by a copier that starts between the two, since it reads the deletion again.

**The test.** `test_a_tombstone_whose_deletion_was_compacted_away_deletes_or_is_rejected` in [`test_captured_versions.py`](../tests/topics/test_captured_versions.py).

**The cost.** With a version of the source's own, such a row must be deleted by hand. A lone tombstone is listed in the rejects even if it has no row, and so is one at which a copier happens to resume. No format changes.
