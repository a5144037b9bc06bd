# Records that were deleted from a topic came back after an outage, and a stream counted them

**How it showed.** Ten of a topic's fifteen messages were deleted with DeleteRecords, and a stream then counted the other five. After all brokers had been restarted,
the topic served all fifteen again, and the stream counted the ten as well. None was counted twice.

**The cause.** Kafka deletes only whole segments, and hides the rest by a start offset that it saves in `log-start-offset-checkpoint`. Nothing checks that file, and too high an
offset erases records, so the guard [deleted it](damaged-log.md) at each start. A copier resumes 16 offsets before where it stopped, and takes messages of a leader epoch that it has
never seen for a lost tail that has come back.

Skewproof's own log takes no harm. It is trimmed only of entries that nobody needs, they come back under their own offsets, and a node that opens the control log passes over them to a snapshot.

**The fix.** The [guard](../deploy/kafka/guard/Disk.java) keeps another topic's start offset if the copy's list of epochs starts at the same offset. Kafka moves both at each
deletion, so one damaged file cannot raise it. Brokers save it every 2 s, and not every minute.

**The test.** [`test_kafka_deleted_records.py`](../tests/test_kafka_deleted_records.py). It also plants a false start offset for another topic, which must stay whole.

**The cost.** Each broker writes one small file every 2 s.

## Messages that come back all the same

**How it showed.** Deleted messages still come back if no running broker knows of the deletion, and the one that takes the lead had not saved it. That needs an outage within about 2 s of the deletion,
or a replica that was down meanwhile. Plain Kafka does the same for up to a minute. A stream that was still within 16 offsets of the start of its first epoch then counted those of earlier epochs.
A table applied them after the later changes, so a row went back to an older state.

**The fix.** Before a [copier](../crates/front/connectors/src/history.rs) takes a message for new, it looks up the first and last that it copied from each later epoch. If the partition holds one of them
further on, with the same offset, epoch and checksum, the message is *bygone*: its number is marked as taken, and it gives no record. A lost tail that comes back, or a restore, replaces those later
messages, so it is copied as before. Both messages are looked up again before anything is saved, in case a deposed leader gave the answer.

**The tests.** [`test_kafka_broker_faults.py`](../tests/test_kafka_broker_faults.py), and the made-up histories in [`bygone.rs`](../crates/front/connectors/src/stretch/tests/bygone.rs).

**The cost.** After a partition's history has changed, up to two lookups for each later epoch that was copied. There are none otherwise, and no format changes.

**What remains.** Only a fingerprint is proof, since passing over a restored partition's new messages would lose them. So messages that come back are still copied, once, if compaction has also removed
the first and the last copied message of every later epoch, as [`test_known_issues_brokers.py`](../tests/test_known_issues_brokers.py) shows. They are copied too if nothing after them was, but then they are in order.
