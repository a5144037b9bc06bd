# A copier inferred what its topic no longer showed

Found by independent testers (models).

| Symptom | What was inferred | Fix |
|---|---|---|
| After its brokers were restored, a stream missed up to 20 of 42 messages. | That a generation with nothing saved is unused. A cut-off gateway's save landed later. | A copier first claims a span in the log, which keeps only the first claim. |
| A restored topic of transactions lost 50 messages. | That a hidden offset had been compacted. It held a marker or an aborted message. | Lookups see aborted messages. On a topic that is not compacted, a span that lacks both its ends is of another history. |
| `ALTER TABLE SET` revived 100 deleted rows. | That no key had another spelling or partition, from the messages that were left. | If an offset is missing, a put that was applied before needs its row. |
| With a clock a minute slow, up to 145 of 200 of Debezium's rows stayed old. | The order of two partitions, from producers' clocks. | The source's times decide (`precedence.rs`). |

The tests are `stretch/tests/restored.rs` and `precedence.rs`. [Stored origins](origins-of-rows.md) then replaced the third fix.

## Options that were not built

- **A term for each copier.** Two gateways may copy one partition at once, and would keep fencing each other. A claim costs one append and one read of the progress for each leader epoch, and both can go on.
- **A generation that is a hash of the first message.** Two copiers can begin a span at different messages while it is compacted, and would count the rest twice.

## What remains

- A topic that was compacted until lately, and has lost both ends of a span, is taken for restored. Messages can then count twice, and the rejects say so.
- On a compacted topic, a marker at a span's first offset still proves nothing, so timestamps decide.
