# An outage during a topic's first compaction could erase its newest messages

**How it showed.** A broker had begun to compact a topic for the first time when all three stopped. One of the others was behind, and the third came back with an old disk.
The guard took the gaps in the only whole copy for [a hole](bug-old-disk-of-another-topic.md), and cut it there. The messages that only it held were set aside, and no reader got them.

A compacted topic whose name ends as Skewproof's do, such as `orders-input`, was cut at its first gap whatever the other brokers held. With all three compacting, that needed no bad disk.

**The cause.** The guard knew a compacted copy by Kafka's `cleaner-offset-checkpoint`. Kafka writes that only when its cleaner has been through the whole partition, which
can take minutes. A follower that has copied a compacted leader also has gaps before it has such a note.

**The fix.** [`Compaction.java`](../deploy/kafka/guard/Compaction.java) saves an empty file, `compacted`, in the copy's folder before the cleaner replaces a segment, and before a
follower of a compacted topic skips an offset. A copy with that file is treated like one with Kafka's note.

**The test.** [`test_kafka_first_compaction.py`](../tests/kafka_log/test_kafka_first_compaction.py) has the real cleaner run, and takes its note away.

**The cost.** One more file, and two fsyncs, in the life of each compacted copy. A fetch of one of Skewproof's partitions looks for that file. An older guard refuses a handover that includes it,
so [two last leaders](bug-two-last-leaders.md) of a compacted topic may wait until both have been updated.
