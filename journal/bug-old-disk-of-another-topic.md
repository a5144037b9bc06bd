# One old disk lost messages of a topic that a stream reads

## How it showed

The sequence is that of [entries committed in a later epoch](bug-committed-in-a-later-epoch.md), on a topic that is not one of Skewproof's own.
A broker's disk was put back to the moment when it was deposed with messages that nobody had copied, and there was an outage before the
partition's next append. That broker was elected, and messages that were committed after it were cut off. Those that no stream had copied were lost.

A backup that was copied *over* a broker's files, or a lost segment, left a hole in the middle of such a copy. It ended where the others did,
so it could lead, and readers took the hole for the work of compaction.

## The cause

Only the leaders of Skewproof's topics noted where their epochs began, and only their copies were proved. Any other was ranked by its last batch.

## The fix

**Every topic gets the notes,** if it has two or more replicas and a `min.insync.replicas` of 2 or more, which is the default. Two things had stood in the way.

- A note is matched by the batch at its last offset, which cannot be found among compaction's gaps. The copy's list of epochs, which compaction leaves alone, is then asked.
- Every guard sent all its notes twice a second, and an election fetched them all for each partition. Now a guard fetches another's only when they have changed,
  and an election asks for one partition's.

**A returning copy is searched for a hole** (`Hole.java`), by reading the end of each segment. If another replica has batches there, has never been compacted, has no
hole, and leads or goes as far, the copy is cut at the hole. Two such replicas will do even if they are behind. The copy is then an old one like any other, and what was cut off is set aside.

## The tests

`tests/topics/test_kafka_source_disks.py` forces the old disk for a plain and a compacted topic, and makes holes, one of which must be left alone.

## The cost

With a topic of 1,000 partitions on a busy machine, everything was readable 46 s after an outage, against 65 s before, and 6 s after a broker died, against 7 s.
Those are single runs, and show only that it is not much slower.

After a change of leader, or an outage, another topic's older messages may wait for the note as Skewproof's do. Notes of deleted topics stay, at a line for each partition.
Guards have four more requests. One that is too old for them is asked in the old way, or not at all.

## What remains

These copies are not read in full or repaired, since they may be far too large. So a damaged byte, another log's segment, a lost first segment or a hole in a compacted topic is left to Kafka.
A topic with one replica, or with `min.insync.replicas=1`, has chosen to trust one disk, and is not made to wait for a second.
