# A topic's lost tail counted twice when it came back

## How it showed

A partition that had been copied up to offset 500 was cut to 100, took 12 new messages, and then got its old tail back, as it does when a
second unclean election undoes the first. 388 messages counted twice.

## The cause

A message from an earlier leader epoch than had been reached, but at a later offset, was always numbered as new. That is right after the
brokers are restored from a backup, which makes epochs go back, but not here.

## The fix

On meeting such a message, a copier asks for the epoch of the present leader. If that is later than the one it had reached, the message
keeps its own number, and is a repeat.

What remains: the duplicate filter keeps one number for a partition, and so does not know how much of the tail had been copied before it was
lost. Whatever had not been is missed, and a row in the rejects says that this may have happened. The cure is to keep progress for each
epoch, which was not tried. `tests/test_known_issues_kafka.py` shows it.

## The test

The end of `test_records_written_at_the_offsets_of_a_lost_tail_count_once` in `tests/test_kafka_changes.py`.

## The cost

Part of a returned tail that had never been copied used to count, and now none does. Likewise after a restore from a backup, if the leader's
epoch passes the one that had been reached before the new messages are copied. Both are reported in the rejects.
