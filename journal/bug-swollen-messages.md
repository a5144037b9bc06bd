# Good messages that were large once decoded stopped a stream for good

**How it showed.** A tester of the connectors gave a stream with twenty `CHAR(255)` columns a backlog of 30,001 small messages. It counted 3,003, rejected none, and said `failing` from then on.
Twenty messages of 7 kB did the same to a `JSONB` column, since each `1e1999` is written out in full. Anybody who could write to the topic could stop the stream, until retention took what it had not copied.

**The cause.** A copier bounded what it gathered by the messages' count and their bytes in the topic. But a request may hold only 24 MiB once decoded. The batch failed although each message was good,
and the next attempt gathered the same batch. If no single column was too large, the log refused the request instead, and it was sent again for ever.

**The fix.** The [copier](../crates/front/connectors/src/copier.rs) counts each message at [the room that it may take](../crates/front/http/src/decode/mod.rs). Padding is known from the columns. A message that may hold an exponent for a
`NUMERIC` or a `JSONB` is decoded by itself and measured. One that takes over 16 MiB goes to the rejects.

**The test.** [`test_kafka_swollen_messages.py`](../tests/topics/test_kafka_swollen_messages.py).

**The cost.** In a stream with such a column, a message with a digit before an `e`, or with a `\u`, is decoded twice. That was not timed. A message that took between 16 and 24 MiB used to be accepted, if it came nearly alone.

## A batch that zstd expands to over 100 MB

**How it showed.** The same tester sent one message of 110 MiB, which zstd made small enough for the brokers. The stream said `failing`, and copied nothing more until that message had been deleted from the topic.

**The cause.** Kafka's client refuses to expand a batch beyond its `receive.message.max.bytes`. If the batch does not state its size, the client triples a guess, and so may give up at a third of that.

**The fix.** A copier that meets such a batch [connects again](../crates/front/connectors/src/topics.rs) with a limit of 512 MiB, unless `--source-kafka-settings` has set one. The large message goes to the rejects, and the others in its batch are copied.
The test is in the same file.

**The cost.** The gateway holds the expanded batch once for each of its two readers, and may do so twice more to look a message up. That is up to 2 GiB for one batch.

## What remains

A batch of over 512 MiB still stops the stream, and one of over 170 MiB may if it does not state its size.
The client's error does not say where the batch ends, and good messages in it would be lost with it, so we do not pass over it. A higher `receive.message.max.bytes` in `--source-kafka-settings` should get past it, but as a default that would let one message fill the gateway's memory.
[`test_known_issues_topics.py`](../tests/known_issues/test_known_issues_topics.py) shows it, and is expected to fail.
