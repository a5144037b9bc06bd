# Settings weakened on a running log lost records

## How it showed

With `min.insync.replicas=1`, or a retention, set on the log's topics while the cluster ran, records were still acknowledged. Kafka deleted what a lowered
retention allowed within two seconds, and the cluster then halted.

## The cause

The topics were checked only when a node started, and nothing stood between an operator and their settings.

## The fix

The guard's controller refuses a change that would take away one of the settings that the log needs (`TopicSettings.java`). That covers the older request too, which
resets every setting that it leaves out. A topic counts as a log's if its name ends as theirs do, and it has their `flush.messages` and `max.message.bytes`.

For a Kafka without the guard, each node checks the topics every two seconds, and refuses input while they are too weak. Control entries are still appended, so reads go on.
No more can be done from outside: Kafka has no append that is conditional on a topic's settings, and changing a setting back would only race with the brokers' deletions.

## The tests

`tests/kafka_log/test_kafka_settings.py` tries every setting in every way. It replaces an expected failure that waited for Kafka to delete the records, which it now never does.
`test_no_record_is_acknowledged_while_the_logs_topics_are_too_weak` in `tests/kafka_log/test_kafka_changes.py` now runs on brokers without the guard, and is otherwise unchanged.

## The cost

Four small requests to Kafka from each node every two seconds. A log that is no longer wanted cannot be given a retention: delete its topics.
