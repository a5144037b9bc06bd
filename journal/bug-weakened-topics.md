# Settings weakened on a running log went unnoticed

## How it showed

With `min.insync.replicas=1`, or a retention, set on the log's topics while the cluster ran, records were still acknowledged.

## The cause

The topics were checked only when a node started.

## The fix

Each node checks them every two seconds, and refuses input while they are too weak. Control entries are still appended, so reads go on.

What remains: Kafka has no append that is conditional on a topic's settings, so the change takes effect up to two seconds before it is seen.
Kafka also deletes what a lowered retention allows, and the cluster then halts. Having nodes change the setting back would only race with
the brokers, which look for expired segments every two seconds. Only Kafka's own access control can prevent it.
`tests/test_known_issues_kafka.py` shows it.

## The test

`test_no_record_is_acknowledged_while_the_logs_topics_are_too_weak` in `tests/test_kafka_changes.py`.

## The cost

Four small requests to Kafka from each node every two seconds.
