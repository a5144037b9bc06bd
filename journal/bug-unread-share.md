# Nobody copied the share of a gateway that could not reach a topic

## How it showed

With one of two gateways cut off from the topic's brokers, half of the partitions were not copied for as long as that lasted.

## The cause

Shares depended only on which gateways were up.

## The fix

While a gateway reports that it fails to read a topic, the next one that does not fail runs a second copier for that share. The first keeps
trying, and the duplicate filter makes any overlap harmless.

## The test

`test_the_share_of_a_gateway_that_cannot_reach_the_topic_is_copied_by_another` in `tests/kafka_log/test_kafka_changes.py`.

## The cost

The share waits about ten seconds. `source_state` stays `failing` meanwhile, so that the fault is still seen.
