# A stream that began at a topic's end began in the wrong place

Found by an independent tester (a model).

## After the brokers were restored

**How it showed.** With `start = 'latest'`, brokers were restored from a backup older than `CREATE`. The stream skipped their next 50 messages, with no reject.

**Cause.** The copier ignored everything below the offsets that `CREATE` had noted, whichever history they now belonged to.

**Fix.** `CREATE` also notes a timestamp that is later than every message in each partition. A copier begins at the first message that reaches it, or at the lowest offset ever copied, if either is below the noted end.

**The second fix.** New messages with old timestamps were still missed, and mostly in silence. So `CREATE` also notes each partition's last message. If the partition ends before it, or has another there, the stream begins no later than the first epoch that must be new, and the rejects say so.

**The third fix.** One message could not show where the histories part, if the backup was several leader epochs older than `CREATE`. Restored brokers always begin an epoch, so `CREATE` now notes [the first and last message of every epoch](../crates/front/connectors/src/marks.rs).
The earliest of those that is disproved gives the first new epoch. A copier checks them from the end, and stops at the first that holds, so a sound partition still costs one lookup.

Marks at doubling distances from the end would have taken about 30 lookups, however many epochs there are. But several epochs can start between two of them. Kafka has a request for an epoch's end, which its client does not offer.

**Test.** `test_a_stream_that_began_at_the_end_copies_what_is_written_below_it_later` and `test_a_stream_that_began_many_epochs_after_a_backup_copies_all_that_follows_its_restore`. A property test restores made-up partitions from every point.

## What remains

In each case the fact was gone before it could be noted, or was never noted. Messages with old timestamps are then missed up to the first epoch that must be new, and the rejects say so if a mark is disproved or the partition has become shorter.

- **The backup ends in a part that retention or compaction had removed before `CREATE`.** A message there may be the backup's or a new one, and `CREATE` saw neither. Copying it would count messages that the user asked to leave out.
- **Compaction or retention removes the marks afterwards**, as [for any stream](bug-restored-topic.md#what-is-left). Transactions' markers in the places of all the lost marks look the same.
- **An earlier release made the stream.** It noted no marks, and marks that were taken at the upgrade could be of a history that had been restored already. One of 22415ca5 has no noted timestamp either, and uses the latest that it has copied, which no test covers.

## Behind an open transaction

**How it showed.** The stream copied 1,000 messages that had been committed before `CREATE`.

**Cause.** It began at the topic's oldest open transaction.

**Fix.** Beginning at the last message would lose that transaction's messages, and Kafka's client does not say which they are. So `CREATE` waits until the transactions that were open have ended. It fails with `55006` after two minutes.

**Test.** `test_latest_waits_for_an_open_transaction_and_copies_nothing_from_before`. The tester's script ended its transaction only after `CREATE`, so a copy that ends it meanwhile was run.

## The cost

`CREATE` can wait or fail, and makes 63 more requests to find the timestamps, and up to about 30 for each leader epoch that a partition holds. A copier makes one more when it starts. Earlier releases cannot read the new definitions.
