# A gzip or zstd batch could not be read

## How it showed

One such batch stopped the copying of a topic for good. With `compression.type` set on the log's own topics, acknowledged records were unreadable.

## The cause

librdkafka was built without zlib and zstd.

## The fix

It is built with both, from the sources in the `libz-sys` and `zstd-sys` crates. No system package is needed.

## The test

`test_every_codec_is_read_from_a_topic` and `test_the_brokers_may_compress_the_log` in `tests/kafka_log/test_kafka_changes.py`.

## The cost

One more crate to build.
