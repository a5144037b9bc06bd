# One partition without a leader stopped the rest of a gateway's share

**How it showed.** One tester suspected it, and another reproduced it. A topic had one copy of each partition, and one broker was down. The other partition went on being copied, until the gateway was restarted.

**The cause.** A [copier](../crates/front/connectors/src/copier.rs) asked for the offsets of all its partitions when it started, and started again if one did not answer.

**The fix.** It leaves out the partitions that the brokers describe as having no leader. The stream says `failing` meanwhile, and names one of them. When one has a leader again, the copier starts afresh with it.

**The test.** [`test_kafka_leaderless.py`](../tests/topics/test_kafka_leaderless.py).

**The cost.** The rest of the share pauses for that fresh start. The next gateway copies the same share meanwhile, as for any that says it fails. A leader that Kafka still names must answer, as before.
