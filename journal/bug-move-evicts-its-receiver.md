# One planned stop lost a table whose workers all had good copies

**How it showed.** A tester (a model) damaged two objects of one stripe of saved segments, and sent one worker SIGTERM. Healthy workers were evicted with "its disk lost rows that had been frozen", and the table became unreadable.

**The cause.** A move attaches the cell from the store. A segment that could not be fetched counted as lost by the *receiving* worker, which was evicted with its own good cells. Nothing marked the checkpoint, so the recovery attached it again.

**The fix.** A segment that a build opens is [on trial](../crates/cluster/transfer/src/shelf/trial.rs) until that build's source has ended. Its loss then fails the source as damage to the checkpoint, which is marked, and the next move exports from the old cell.
The same holds for the segments that a recovery reads while it puts a cell together. A move onto a full disk, which used to copy nothing, now checks each segment in the store.

**The test.** `test_a_planned_stop_that_meets_damaged_segments_evicts_nobody` in [`test_attached_recovery.py`](../tests/storage/test_attached_recovery.py), and two in `trial.rs`.

**The cost.** A move onto a full disk reads the cell's segments once.

**What remains.** A recovery ends before its segments have been copied. If one then turns out to be damaged in the store, the worker is still evicted, and its other cells are recovered from their checkpoints.
