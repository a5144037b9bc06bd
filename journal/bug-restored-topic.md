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

Three cases cannot be mended, because the brokers do not keep the fact.

**A rewrite within an epoch, with no later timestamps.** That takes brokers that have no epochs, or that resume from an image of their memory. The histories may part at any copied offset, and only the messages' contents
differ. Telling *n* such places apart takes at least a bit for each message, for ever, and a message that is written again with the same bytes cannot be told even so. Copying the whole epoch again would count the shared part twice.
The last fingerprint does show *that* it happened, and the stream's reads [now stop](stopping-wrong-tables.md). `tests/topics/test_kafka_rewritten_topics.py` has the case.

**A restored topic that is then compacted, with no later timestamps.** If both fingerprinted messages of an epoch are gone, the survivors between them look just as they do on any compacted topic after an outage, so nothing gives cause for a report.
A later timestamp proves the restore, and the rejects then say so. That epoch was at first always taken for the old one, as a reviewer (a model) noted, and `stretch/tests.rs` now has the case.
The price is that a replica which is compacted less than the last could have messages counted twice, if one that only it holds has the epoch's latest timestamp.

**A restored topic that retention has trimmed past all that was copied.** The new messages at those offsets no longer exist. The rejects say so if the partition starts beyond the next offset to copy, or has gone back to an earlier epoch.
Otherwise it is, byte for byte, a partition that was never restored.

## The test

`test_new_records_count_after_all_of_a_topics_brokers_are_restored_from_a_backup` in `tests/topics/test_kafka_rewritten_topics.py`, and
`test_later_records_count_after_a_rewrite_that_changes_no_epoch` beside it.

## The cost

The fingerprints are a new kind of producer, added after the others, so existing logs and checkpoints are read as before and nothing is
copied again. An earlier build cannot read them, and the format of messages is now 16. The filter keeps three small notes and a range for
each epoch of each partition. A copier takes about one version longer to start, and one lookup. It asks the brokers
to describe the topic every 400 ms.
At first a copier of many partitions [was slow to resume](bug-slow-resumption.md).
