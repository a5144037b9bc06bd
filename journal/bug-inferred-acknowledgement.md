# Kafka's client can acknowledge a record that the broker refused

**How it showed.** A full run of the tests failed in `test_kafka_complaints.py`, because a record had been reported as delivered without an offset. We first took that for a repeat, and had the harness read the offset back.
The test then failed again, and the record was on none of the three disks.

**The cause.** If one request of an idempotent producer fails and the next succeeds, librdkafka infers that the first was saved too, since sequence numbers have no gaps. But a broker takes any first number from a producer
that is new to it. So a new producer's first batch can be refused, as by a broker that is not yet the leader, and still be reported as delivered.

The harness had five requests in flight. Skewproof's [producers](../crates/storage/log/src/kafka/producers.rs) have one, which was chosen for speed, and with that we could not make it happen. But they too took a success without an offset for a saved entry.

**The fix.** Such a report is now an unknown outcome, so the entry is sent again. The harness keeps one request in flight, and fails on a report without an offset.

**The test.** The last in [`kafka_wire.rs`](../crates/storage/log/tests/kafka_wire.rs) has the first request refused. With five requests in flight, it loses an acknowledged entry without the fix, and passes with it. With one, it passes either way, so a unit test pins the rule. A reviewer who had not changed the harness found it at least as strict as before.

**The cost.** If such a report does come, a write that has no numbers is told that its outcome is unknown.
