# A table kept rows whose deletions compaction had dropped

**How it showed.** A tester (a model) kept a cluster down for longer than a compacted topic's `delete.retention.ms`. The table kept the rows that were deleted meanwhile, and every read succeeded. Only the rejects said that it might have.

**The cause.** Kafka drops a tombstone after that time, and leaves only a hole in the offsets. Nearly every hole is harmless, so the copier could not act on one.

**The fix.** Such a hole now starts an [audit](../crates/front/connectors/src/audit.rs), on a thread beside the copier's. It reads the table's keys, and then the topic's. Compaction keeps each key's last message unless that is a tombstone, so a row whose key has none is gone from its source, and the table's reads [stop](stopping-wrong-tables.md).
Two notes say which holes have been met and which audited, so a copier that starts goes on with it.

| Option | Why not |
|---|---|
| Stop at the hole | It stops nearly every healthy table after a long outage. |
| Look only for each row's own offset | A later change that was rejected has also compacted that away. |
| Delete the rows that are found | A wrong proof would then lose data, where now it costs a `RESUME`. |

A row counts only if it came from a part of the topic that retention has not trimmed, in a partition that has never lost its tail, and whose messages all have the table's key. Without its origin, as under the source's own versions, the whole topic must be so, and no statement may have written to the table.

**What remains.** The rows that do not count. And reads go on until the audit has ended.

**The test.** `test_a_table_stops_if_its_topic_has_dropped_a_deletion_during_an_outage_and_not_for_another_hole` in [`test_compaction_meanwhile.py`](../tests/topics/test_compaction_meanwhile.py). It was seen to fail without the audit.

**The cost.** After such a hole, one pass over the topic for each four million rows, with about 300 MB of the gateway's memory for so many.
