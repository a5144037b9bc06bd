# A restore with more partitions revived deleted rows

**Who found it.** A tester (a model).

**How it showed.** SQL had deleted 1,000 rows of a table that follows a topic. A backup was taken while `ADD COLUMN` read the topic again, and restored with `--input-partitions 16`. Nearly all those rows came back.

**The cause.** A producer moves to its new partition as requests that skip its numbers. The second reading had closed the first by taking all of its numbers, and the duplicate filter drops the notes of a closed reading. The closing request sorted before those notes, so the table forgot what it had copied, and took the rest of the topic for new changes.

**The fix.** Closing requests go last, as they did in the original log.

**The test.** `a_closed_reading_of_a_topic_moves_with_its_notes`, in [`handover.rs`](../crates/cluster/backup/src/handover.rs). It was seen to fail without the sorting.
