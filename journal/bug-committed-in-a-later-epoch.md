# A deposed leader's copy erased entries that were committed after it

## How it showed

Broker A led, and appended entries that nobody else had yet. B led next, appended others, and died. A led again, C copied its entries,
and they were committed and read. Before A appended anything more there was an outage. The guard elected B, and the others cut the
committed entries off to match. It did so when A's copy was lost, and also **with every disk intact**.

It did so too when B itself had come back, dropped its own entries and been the follower with which A committed, if B's disk was then
put back to the moment when it was deposed.

## The cause

The guard ranked copies by the epoch of their last entry. Kafka commits a new leader's older entries without appending any, so C's copy
ended in A's first epoch, and B's in a later one. No follower's disk says what was committed, and A's own note of its second epoch
is dropped when its broker starts.

## The fix

**A leader commits nothing until two disks show its epoch** (`Commits.java`). A batch of that epoch does so. Failing that, it writes a note
of the log that it began with, and waits until another replica's guard has saved it too. It commits that log whole or not at all. In an
election, a copy that holds a noted log counts as being in the note's epoch (`EpochStarts.java`). So every commit leaves a good disk whose copy
ranks above those of all earlier leaders.

This is what Raft gets from a leader's empty first entry. A real batch would take an offset, and the log's readers allow no gaps.

A note describes the partition and not one copy, so it cannot go stale, and an old disk only has fewer. Each has a checksum. Guards keep
offering theirs to each other, so a replaced disk has them again at once. A note is dropped when a later one shows that more was committed.

An earlier, partial fix stays, for commits that were made without notes: by an older guard, or with a follower that had none. When another
copy has an entry that the furthest lacks, the guard asks the active controller for the last two or more brokers that were in sync together,
and any that has led alone since (`InSync.java`). The furthest of those is elected. That cannot decide when the old disk is one of them.

## The tests

`tests/kafka_log/test_kafka_epoch_starts.py` forces the old disk, and keeps a follower from saving a note to see that nothing is committed meanwhile.
`test_entries_committed_in_a_later_epoch_than_their_own_outlive_an_outage`, in `tests/kafka_log/test_kafka_elections.py`, covers the earlier fix.

`tests/kafka_log/test_kafka_election_model.py` tries the rule on every history of four epochs and two entries, with one disk put back to any earlier
state. It finds a loss without notes, and also with a note on the leader's disk alone, but none with the rule as built.

## The cost

After a change of leader, entries that were not yet committed wait for four fsyncs and two requests, or for the next append if that is
sooner. One write covers all the partitions that are waiting. Appends never wait for a note. If no other replica's guard can be reached,
those entries wait for the next append. After a full outage that is the whole partition, since nothing is known to be committed.

Each data directory has one more file, with a line or a few for each partition. Those of a deleted topic stay. Guards have three more
requests: `/in-sync`, which reads the controllers' log (up to about 100 MB) and is sent only when copies have parted, and two for the notes,
which each guard exchanges with each other twice a second. A node with an older guard, or none, is not waited for, so nodes can be upgraded in turn.
