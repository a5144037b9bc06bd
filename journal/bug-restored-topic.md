# A stream missed messages after its topic's brokers were restored from a backup

## How it showed

A partition was backed up at 10 messages, and copied up to 20. All its brokers were restored, and took 20 new messages. The stream got
only the last 10 of them, and said that it was live.

## The cause

A message's identity was its leader epoch and its offset. Restored brokers use both again.

## The fix

Brokers that restart begin a new epoch, so the two histories part where an epoch starts. The log now keeps a fingerprint of the first and
last message that was copied from each epoch. A copier that meets an epoch which has been copied before looks the first one up. If
another message is there, or the partition ends before it, the epoch's messages are a new *generation*, with numbers of their own
(`history.rs`). A message that compaction or retention removed proves nothing, so neither can make anything count twice.

Two more things were needed. A copier waits until all that was saved is in a version before it reads its progress. And it starts again after
5.4 s without an answer from the brokers, or a pause of its own of 2.5 s, since a consumer would otherwise read on into the other history
(`contact.rs`). The brokers first had 2.5 s too. But their answers queue behind fetches, so on a slow link the copier started again for
ever, and copied nothing: see `test_a_topic_is_copied_over_a_link_on_which_each_fetch_takes_seconds`.

The same fingerprints show when a partition was rewritten *within* an epoch. A generation then forks at the first message whose timestamp
is later than all that were copied, or at the last copied offset, and a row in the rejects says so.

## What is left

Within an epoch, new messages before that fork are missed if their timestamps are no later than the old ones. That takes brokers that have
no epochs, or that resume from an image of their memory. Fingerprints at a few offsets only narrow down where the histories part. One for
every message would find it, but the duplicate filter would then grow with the topic for ever. `tests/known_issues/test_known_issues_topics.py` shows it.

If compaction has removed both fingerprinted messages of a restored epoch, timestamps decide in the same way. That epoch was at first taken for the old one, and its messages were lost, as a reviewer (a model) noted.
`stretch/tests.rs` now has the case. The price is that a replica which is compacted less than the last could have messages counted twice, if one that only it holds has the epoch's latest timestamp.

If retention has deleted every offset that was copied before any copier returns, the new messages at those offsets are gone. Nothing is left to show that they were new, so the rejects do not name them.

## The test

`test_new_records_count_after_all_of_a_topics_brokers_are_restored_from_a_backup` in `tests/topics/test_kafka_rewritten_topics.py`, and
`test_later_records_count_after_a_rewrite_that_changes_no_epoch` beside it.

## The cost

The fingerprints are a new kind of producer, added after the others, so existing logs and checkpoints are read as before and nothing is
copied again. An earlier build cannot read them, and the format of messages is now 16. The filter keeps three small notes and a range for
each epoch of each partition. A copier takes about one version longer to start, and one lookup. It asks the brokers
to describe the topic every 400 ms.
At first a copier of many partitions [was slow to resume](bug-slow-resumption.md).
