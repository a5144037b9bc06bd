# A stream that began at a topic's end began in the wrong place

Found by an independent tester (a model).

## After the brokers were restored

**How it showed.** With `start = 'latest'`, brokers were restored from a backup older than `CREATE`. The stream skipped their next 50 messages, with no reject.

**Cause.** The copier ignored everything below the offsets that `CREATE` had noted, whichever history they now belonged to.

**Fix.** `CREATE` also notes a timestamp that is later than every message in each partition. A copier begins at the first message that reaches it, or at the lowest offset ever copied, if either is below the noted end.

**The second fix.** New messages with old timestamps were still missed, and mostly in silence. So `CREATE` also notes each partition's last message. If the partition ends before it, or has another there, the stream begins no later than the first epoch that must be new, and the rejects say so.

**What remains.** A restored partition's epochs before the noted one cannot be told from its backup's, since `CREATE` has not read them. Their messages with old timestamps are missed, with that row in the rejects. A stream of an earlier release has no noted message. One of 22415ca5 has no noted timestamp either, and uses the latest that it has copied, which no test covers.

**Test.** `test_a_stream_that_began_at_the_end_copies_what_is_written_below_it_later`.

## Behind an open transaction

**How it showed.** The stream copied 1,000 messages that had been committed before `CREATE`.

**Cause.** It began at the topic's oldest open transaction.

**Fix.** Beginning at the last message would lose that transaction's messages, and Kafka's client does not say which they are. So `CREATE` waits until the transactions that were open have ended. It fails with `55006` after two minutes.

**Test.** `test_latest_waits_for_an_open_transaction_and_copies_nothing_from_before`. The tester's script ended its transaction only after `CREATE`, so a copy that ends it meanwhile was run.

## The cost

`CREATE` can wait or fail, and makes 63 more requests to find the timestamps. A copier makes one more when it starts. Earlier releases cannot read the new definitions.
