# After the store was emptied, input was never trimmed again

**How it showed.** A tester of the operator's tools emptied the checkpoint store of a running cluster that had an archive. The views were saved again, but `input cannot be archived` never went away.
The log and the store grew without end, even after the archived stream was dropped and every node restarted.

**The cause.** [Archiving](../crates/cluster/router/src/archiver.rs) starts from the producers' numbers at the log's origin. Those were lost and cannot be made again, so the same attempt failed for ever. A running attempt also keeps newer garbage from being deleted.

**The fix.** If those numbers are lost, the streams that were to be archived are marked as damaged, as they are when an archive's index is lost, and the origin moves on. No view could have read those records,
since repeats cannot be told from new ones without the numbers. A new view of such a stream is refused, and the existing views are not affected.

**The test.** The last in [`test_moved_store.py`](../tests/storage/test_moved_store.py).

**The cost.** None.
