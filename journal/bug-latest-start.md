# A stream that began at a topic's end began in the wrong place

Found by an independent tester (a model).

## After the brokers were restored

**How it showed.** With `start = 'latest'`, brokers were restored from a backup older than `CREATE`. The stream skipped their next 50 messages, with no reject.

**Cause.** The copier ignored everything below the offsets that `CREATE` had noted, whichever history they now belonged to.

**Fix.** `CREATE` also notes a timestamp that is later than every message in each partition. A copier begins at the first message that reaches it, or at the lowest offset ever copied, if either is below the noted end.

**What remains.** New messages whose timestamps are no later than the old ones are still missed. The rejects say so only if a copier finds the partition shorter than the noted end. A stream that 22415ca5 made has no noted timestamp. In that same case it uses the latest that it has copied, which no test covers.

**Test.** `test_a_stream_that_began_at_the_end_copies_what_is_written_below_it_later`.

## Behind an open transaction

**How it showed.** The stream copied 1,000 messages that had been committed before `CREATE`.

**Cause.** It began at the topic's oldest open transaction.

**Fix.** Beginning at the last message would lose that transaction's messages, and Kafka's client does not say which they are. So `CREATE` waits until the transactions that were open have ended. It fails with `55006` after two minutes.

**Test.** `test_latest_waits_for_an_open_transaction_and_copies_nothing_from_before`. The tester's script ended its transaction only after `CREATE`, so a copy that ends it meanwhile was run.

## The cost

`CREATE` can wait or fail, and makes 63 more requests to find the timestamps. A copier makes one more when it starts. Earlier releases cannot read the new definitions.
