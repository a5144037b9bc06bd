# Retention could pass a stream unreported

## How it showed

A stream was created on an empty topic, and its gateways were down while messages were written and deleted. No row in its rejects said so.

## The cause

Progress of 0 meant both that a partition had never been seen, and that it had been seen empty.

## The fix

A copier saves its place as soon as it sees a partition, and that place differs from `TopicPlace::UNSEEN`.

Compaction was checked too. It leaves holes that look like aborted transactions, and the stream reads what is left, as documented.

## The test

`test_records_deleted_before_the_first_was_copied_are_reported` in `tests/kafka_log/test_kafka_changes.py`.

## The cost

An empty partition has a row in `skewproof.producers`.
