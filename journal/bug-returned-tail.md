# A topic's lost tail counted twice, or not at all, when it came back

## How it showed

A partition that had been copied up to offset 500 was cut to 100, took 12 new messages, and then got its old tail back, as it does when a
second unclean election undoes the first. 388 messages counted twice. After a first fix none of a returned tail counted, even if it had
been lost before it was copied.

## The cause

The duplicate filter kept one number for a partition. Reaching a leader epoch marked all earlier ones as copied, so nothing said how much
of a lost tail had been.

## The fix

A copier no longer skips the numbers between epochs. The filter thus holds one range for each epoch, and a message is new if its own range
does not reach it (`history.rs`). The offset that users see, and that a copier resumes from, is a note of its own (`topic_note.rs`).
Whenever the epoch changes from one message to the next, the copier checks that the partition still holds the first of them.

Epochs that an earlier build had left behind are still marked as wholly copied. If a tail of one comes back, a row in the rejects says so.

## The test

`test_a_tail_that_was_lost_before_it_was_copied_counts_when_it_comes_back` in `tests/topics/test_kafka_rewritten_topics.py`, the end of
`test_records_written_at_the_offsets_of_a_lost_tail_count_once` in `tests/kafka_log/test_kafka_changes.py`, and the drawn histories in `stretch/tests.rs`.

## The cost

A change of leader costs a copier one lookup, for all its partitions together. See also [the cost of the notes](bug-restored-topic.md#the-cost).
