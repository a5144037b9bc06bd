# Records that were deleted from a topic came back after an outage, and a stream counted them

**How it showed.** Ten of a topic's fifteen messages were deleted with DeleteRecords, and a stream then counted the other five. After all brokers had been restarted,
the topic served all fifteen again, and the stream counted the ten as well. None was counted twice.

**The cause.** Kafka deletes only whole segments, and hides the rest by a start offset that it saves in `log-start-offset-checkpoint`. Nothing checks that file, and too high an
offset erases records, so the guard [deleted it](damaged-log.md) at each start. A copier resumes 16 offsets before where it stopped, and takes messages of a leader epoch that it has
never seen for a lost tail that has come back.

Skewproof's own log takes no harm. It is trimmed only of entries that nobody needs, they come back under their own offsets, and a node that opens the control log passes over them to a snapshot.

**The fix.** The [guard](../deploy/kafka/guard/Disk.java) keeps another topic's start offset if the copy's list of epochs starts at the same offset. Kafka moves both at each
deletion, so one damaged file cannot raise it. Brokers save it every 2 s, and not every minute.

**The test.** [`test_kafka_deleted_records.py`](../tests/topics/test_kafka_deleted_records.py). It also plants a false start offset for another topic, which must stay whole.

**The cost.** Each broker writes one small file every 2 s.

## Messages that come back all the same

**How it showed.** Deleted messages still come back if no running broker knows of the deletion, and the one that takes the lead had not saved it. That needs an outage within about 2 s of the deletion,
or a replica that was down meanwhile. Plain Kafka does the same for up to a minute. A stream that was still within 16 offsets of the start of its first epoch then counted those of earlier epochs.
A table applied them after the later changes, so a row went back to an older state.

**The fix.** Before a [copier](../crates/front/connectors/src/history.rs) takes a message for new, it looks up the first and last that it copied from each later epoch. If the partition holds one of them
further on, with the same offset, epoch and checksum, the message is *bygone*: its number is marked as taken, and it gives no record. A lost tail that comes back, or a restore, replaces those later
messages, so it is copied as before. Both messages are looked up again before anything is saved, in case a deposed leader gave the answer.

**The tests.** [`test_kafka_broker_faults.py`](../tests/topics/test_kafka_broker_faults.py), and the made-up histories in [`bygone.rs`](../crates/front/connectors/src/stretch/tests/bygone.rs).

**The cost.** After a partition's history has changed, up to two lookups for each later epoch that was copied. There are none otherwise, and no format changes.

## Messages that come back to a compacted topic

**How it showed.** Compaction can remove both the first and the last copied message of every later epoch. No fingerprint was then left, so the deleted messages were copied, and a table's row went back to an older value.

**The fix.** A message between those two now stands in for them, if it has their epoch, and nothing else is where they were. A restored partition could have such a message too, but its new messages are written later.
So neither the stand-in nor the message that has come back may have a later timestamp than all that was copied from that epoch. Since this is weaker proof than a checksum, a row in the rejects says from which offset messages were passed over.

**The tests.** `test_a_deleted_change_that_comes_back_to_a_compacted_topic_does_not_replace_a_later_one` in [`test_kafka_broker_faults.py`](../tests/topics/test_kafka_broker_faults.py), and one in [`bygone.rs`](../crates/front/connectors/src/stretch/tests/bygone.rs).

**The cost.** Up to two more lookups for each later epoch, after a partition's history has changed. A restored and compacted partition whose new messages have old timestamps can be passed over, with that row in the rejects.

Messages that come back are still copied, once, if compaction has removed every copied message after them, or if nothing after them was copied. Each removed message then has a later one of its key, which is copied next.
If the timestamps are missing or later, the partition is taken for a restored one and is copied, and a row in the rejects says so.
