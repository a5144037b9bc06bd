# A gateway that had lost the log kept its share of every topic

**How it showed.** A tester of the connectors cut one of two gateways off from the log, and from nothing else. Half of a topic's partitions were not copied for the 90 s that this lasted, and `source_state` said only `behind`.

**The cause.** A gateway covers for one that is down, or that says that it fails. This one sent heartbeats, and its [copier](../crates/front/connectors/src/copier.rs) went on trying to save without saying anything.

**The fix.** A copier says that it fails once its gateway has seen no new version for 5 s. Our first fix timed its saves instead. Another tester showed that under steady traffic a cut-off gateway refuses those itself, as for overload.

**The test.** [`test_kafka_cut_gateway.py`](../tests/topics/test_kafka_cut_gateway.py).

**The cost.** While no version is cut at all, `source_state` is `failing` instead of `behind`.

## A stream that is created during the cut

**How it showed.** Such a stream lacked the gateway's partitions until the link healed.

**The cause.** The gateway had not heard of the stream, and so could not say that it failed to copy it.

**The fix.** A gateway that has [said nothing about a stream](../crates/front/connectors/src/lib.rs) for 5 s is covered for too. The test is [`test_kafka_unheard_stream.py`](../tests/topics/test_kafka_unheard_stream.py).

**The cost.** A share whose copier takes that long to start is read twice until it has. While one is covered for in this way, `source_state` is `unknown`.
