# Messages at the offsets of a topic's lost tail were missed

## How it showed

A partition of 400 messages was cut to 100, and 400 more were written. The stream got only the last 100 of those, and said that it was live.

## The cause

A message's sequence number was its offset, so the new ones were taken for repeats.

## The fix

The number now holds the message's leader epoch above its offset (`TopicPlace`), so it is higher than that of every lost message, whichever
gateway copies it. A copier resumes 16 offsets early, and goes further back until it meets a message that it had already copied
(`overlap.rs`). `skewproof.producers` still shows the offset.

That was not enough for [brokers that are restored from a backup](bug-restored-topic.md), or for [a tail that comes back](bug-returned-tail.md).

## The test

`test_records_written_at_the_offsets_of_a_lost_tail_count_once` in `tests/kafka_log/test_kafka_changes.py`.

## The cost

The meaning of a topic's sequence numbers in the log changed, so a stream that an earlier build had copied would be copied again. Offsets
must be below 2^46, and the copier fails by name beyond that. Epochs above 131,069 count as that one. After a loss, `next_sequence` goes back, and
so no longer names the lost records that the stream keeps; `skewproof reference` cannot check such a stream.
