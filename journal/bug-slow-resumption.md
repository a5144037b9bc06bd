# A restarted copier of many partitions took seconds to resume

**How it showed.** With 200 partitions, a restarted copier took 11 s to copy a new message on a busy machine. Before [restored topics were noticed](bug-restored-topic.md), it took 0.4 s.

**The cause.** It did look up all the partitions' first messages together. But the results were thrown away at its first save, so the partitions that had not been heard from by then were
looked up singly. So was every partition whose first message retention or compaction had removed. The joint lookup went on fetching the partitions that had already answered, and the copier asked for
each partition's start and end in four requests of its own.

**The fix.** [Each partition](../crates/front/connectors/src/copier.rs) keeps what was looked up for it until its first message comes, and no later message can use that. The last messages of spans that have lost their first are
[looked up together](../crates/front/connectors/src/lookups.rs) too. A partition is dropped from a lookup once it has answered, and all starts and ends take four requests to each broker.
Both consumers must still agree, and the rules for judging a message are unchanged.

With 200 partitions of 10,000 messages, from starting the cluster until a new message of every partition was counted, it took 1.8 s in place of 3.8 s. With the first messages deleted,
the wait after the cluster was ready fell from 5.5 s to under 0.1 s. These are single runs on a busy machine.

**The test.** [`test_kafka_many_partitions.py`](../tests/topics/test_kafka_many_partitions.py) restarts a copier of 120 partitions behind a link with a round trip of 0.2 s. Without the fix it had not finished after 120 s. The whole test now takes 8 s.

**The cost.** None is known. A partition that changed its leader within its last 16 offsets, and was compacted there, still takes lookups of its own.
