# A failed request could make a Kafka partition seem wholly trimmed

## How it showed

Against librdkafka's mock broker, asking for a partition's bounds gave its end twice. It was never seen with real brokers. The cluster
would have taken it as proof of a loss and halted, and a topic's copier would have skipped every message that it had yet to copy.

## The cause

`rd_kafka_query_watermark_offsets` sends two requests, and can forget that the first one failed.

## The fix

`offsets_held` asks for each offset in a call of its own. The log and the copier both use it.

## The test

`crates/storage/log/tests/kafka_offsets.rs`.

## The cost

The two requests are sent one after the other.
