# A refused Kafka setting showed its password, and a client could use up a topic's offsets

## How it showed

A misspelt setting was printed with its value. A producer that took the name of a topic's partition made that partition's messages count as repeats.

## The cause

librdkafka's error quotes the value. Topics and clients shared one space of names.

## The fix

Settings are tried one at a time, and only the line's number is told (`log/src/brokers.rs`). A topic's partition is a `Producer` of its own
kind, which no name can reach.

## The test

`test_a_refused_setting_is_not_quoted` in `tests/security/test_kafka_security.py`, and `test_no_client_can_use_up_the_offsets_of_a_topic` in
`tests/ingest/test_stream_health.py`.

## The cost

None.
