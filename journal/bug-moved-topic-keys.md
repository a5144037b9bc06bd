# An insertion lost to a deletion from another partition, or from an earlier build

**How it showed.** A tester of the connectors added a partition to the topic of a table that is [versioned by Debezium's LSN](bug-lsn-order.md). A key that had been deleted was inserted again, in the new partition.
The table lacked the row, with nothing in the rejects. So it did if an upgrade fell between a deletion and the insertion that had waited for it.

**The cause.** Versions rise only within a partition, and a snapshot's can run ahead of the source's LSN. A change that might lose was compared with its row, but a read hides the deletions that a table remembers.

**The fix.** [The comparison](../crates/front/connectors/src/checks.rs) now reads those too, so the insertion is rejected by name, with the remedy. It covers every version up to the highest in any partition's note,
and the first 8,192 events of each partition whenever a copier starts, as it does after an upgrade and when partitions are added.

| Option | Outcome |
|---|---|
| Start a partition that has no note above the others' notes | Rejected. Keys move between old partitions too. An old partition that is copied late would outrank the newer changes, and two gateways that copy at once would give different versions. |
| Stop the table when its topic grows | Rejected. Nearly always no change is lost, and a topic can have grown before the table was made. |

**The tests.** The last two in [`test_captured_versions.py`](../tests/topics/test_captured_versions.py).

**The cost.** For those first events, each fetch waits for the one before it and reads its rows. A deletion that would lose to another deletion is rejected too, though nothing is lost. No format changes.

## What this fix left

A topic has no order between its partitions. If a key's old partition is copied later than its new one, the older change is applied last. It wins in a table without a version column, and in one that is versioned by LSN if its version was raised far enough.
Nothing in a row says which partition it came from, and timestamps are the producer's own, so the change looks like any other. A change can also lose unnoticed after those first 8,192 events, to a version that was unknown when the copier started.
Both were fixed later, by [merging the partitions](merging-partitions.md).
