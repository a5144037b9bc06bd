# A stream missed messages after a restore that it did not notice

**How it showed.** A copier had read 20 messages. Its connections broke, and at once led to another history of the partition, with 30 messages in the same leader epoch. The stream got only the last 10 of them.

**The cause.** [Histories were compared](bug-restored-topic.md) only at a change of epoch, or after all brokers had been silent for 5 s. A consumer reconnects by itself, and says so only in its log.

**The fix.** The copier [counts those lines](../crates/front/connectors/src/breaks.rs). After one, each partition's next message is saved only if the one before it is still there.
The library leaves out a line that repeats the last within 30 s. That could hide a second restore in that time, but only behind a proxy that never refuses a connection.

**The test.** `test_new_records_count_after_a_restore_that_keeps_the_epoch_and_takes_no_time` in [`test_kafka_rewritten_topics.py`](../tests/topics/test_kafka_rewritten_topics.py).

**The cost.** One lookup for each partition after any broken connection, which recurs every 30 s while a broker is down. No format changes.
