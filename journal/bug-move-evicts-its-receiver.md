# One planned stop lost a table whose workers all had good copies

**How it showed.** A tester (a model) damaged two objects of one stripe of saved segments, and sent one worker SIGTERM. Healthy workers were evicted with "its disk lost rows that had been frozen", and the table became unreadable.

**The cause.** A move attaches the cell from the store. A segment that could not be fetched counted as lost by the *receiving* worker, which was evicted with its own good cells. Nothing marked the checkpoint, so the recovery attached it again.

**The fix.** A segment that a build opens is [on trial](../crates/cluster/transfer/src/shelf/trial.rs) until that build's source has ended. Its loss then fails the source as damage to the checkpoint, which is marked, and the next move exports from the old cell.
A worker that is leaving with such a cell waits until that has been saved again, even if it fits nowhere else. A second tester's script showed that it otherwise left at once, when the export filled its taker.
The same holds for the segments that a recovery reads while it puts a cell together. A move onto a full disk, which used to copy nothing, now checks each segment in the store.

**The test.** `test_a_planned_stop_that_meets_damaged_segments_evicts_nobody` in [`test_attached_recovery.py`](../tests/storage/test_attached_recovery.py), and two in `trial.rs`.

**The cost.** A move onto a full disk reads the cell's segments once.

## After a recovery

A recovery ends before its segments have been copied. Another tester (a model) showed that one damaged pack then had every worker evicted in turn, 80 times a minute. And a worker that alone lost the store during the copy stopped its view until the link was back.

Heartbeats now name the cell that waits, as a source of no build, so messages kept their version. For damage, the leader [marks](../crates/cluster/coordinator/src/building/uncopied.rs) every checkpoint that has the segment, and has that one view built again.
A worker that is shut out of the store is evicted, so that others attach its cells. Holding a recovery until all was copied would have undone the point of attaching.

The first has a test in the same file. The second was shown only by the tester's script. A worker with a full disk that loses the store is not relieved, unless the segment was attached.
