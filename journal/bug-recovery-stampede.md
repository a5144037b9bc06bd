# On Kafka, a cluster with many views could not restart

## How it showed

With 150 MB of input since the last checkpoint and 40 views, the router passed 1,000 MB at every start, and was killed 21 times in 68 s.
Views that differ only in a constant escaped, since they are read from one shared view.

## The cause

Every view replayed every partition at once. Each reader of a partition needs a consumer of its own, which fetches about 20 MB ahead for it.

## The fix

On Kafka, three replays of a partition read at a time, and three more for critical views and tables (`router/src/history/turns.rs`). One that takes
over a second closes its reader and queues again. The same restart now takes 7 s, and the router reaches 668 MB.

## The test

`tests/kafka_log/test_kafka_recovery.py` counts the router's Kafka clients after 40 views have recovered.

## The cost

A replay may wait for its turn, and fetches again what it had read ahead. Each view still reads the log for itself, so recovery takes longer
the more views there are. The embedded log is not affected.
