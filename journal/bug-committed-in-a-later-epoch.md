# A deposed leader's copy erased entries that were committed after it

## How it showed

Broker A led, and appended entries that nobody else had yet. B led next, appended others, and died. A led again, C copied its entries,
and they were committed and read. Before A appended anything more there was an outage. The guard elected B, and the others cut the
committed entries off to match. It did so when A's copy was lost, and also **with every disk intact**.

## The cause

The guard ranked copies by the epoch of their last entry. Kafka commits a new leader's older entries without appending any, so C's copy
ended in A's first epoch, and B's in a later one. No follower's disk says what was committed, and A's own note of its second epoch
is dropped when its broker starts.

## The fix

The controllers' log does say who had it: a leader commits only what all that are in sync hold. So when another copy has an entry that
the furthest lacks, the guard asks the active controller for the last two or more brokers that were in sync together, and any that has
led alone since (`InSync.java`). The furthest of those is elected. Where the furthest copy contains all the others, nothing has changed.

## The test

`test_entries_committed_in_a_later_epoch_than_their_own_outlive_an_outage`, in `tests/test_kafka_elections.py`.

## The cost

One more request between guards, `/in-sync`, which reads the controllers' log (up to about 100 MB) and is sent only when copies have
parted. If the controller's guard is too old to answer, or its log has been trimmed past the partition's last change, copies are ranked
as before. That needs a partition with no append since its last election, for as long as the controllers keep their log.

## What is left

Say that B comes back, drops its own entries, and is the follower with which A commits. If there is an outage before the next append, and
B's disk is then put back to the moment when it was deposed, B is elected and the committed entries are lost.
`tests/test_known_issues_disks.py` forces this, and is expected to fail.

The list of those in sync cannot decide, as both are on it. The same two copies result if B's entries were committed and A's disk is the
old one. A follower's note of what is committed would come too late, for the leader acknowledges first. A cure needs each new leader to
append a batch before it commits anything, which changes what Kafka stores, and has not been tried.
