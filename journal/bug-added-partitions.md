# Partitions added to the log lost records, and counted others twice

## How it showed

The input topic was raised from 4 partitions to 8, and a gateway restarted. Retries counted twice, new records were acknowledged and never
counted, and after a full restart the cluster did not come back. A partition added to the control topic stopped every node from starting.

## The cause

Each process asked Kafka for the count when it started. A producer's partition depends on the count, and its duplicates are found only
within that partition. No router read the new partitions.

## The fix

The count is the length of the routers' assignment, which the first decision in the control log fixes (`ControlState::input_partitions`).
Gateways and coordinators use that. Extra partitions of either topic are ignored.

## The test

`test_partitions_that_are_added_to_the_log_change_nothing` in `tests/kafka_log/test_kafka_changes.py`.

## The cost

A new cluster takes no input until a coordinator has led it once: a request waits up to 3 s for that, and is then refused. No format changed.
