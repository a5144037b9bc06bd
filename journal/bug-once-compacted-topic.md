# A stream copied a topic twice after it had ceased to be compacted

**How it showed.** A tester (a model) stopped the cluster, let compaction remove the first and last message that a stream had copied, and changed `cleanup.policy` to `delete`. Then 98 of 100 messages counted twice.

**The cause.** In a topic that is not compacted, a hole where a copied message was means that the brokers were restored. The copier went by the present setting, but holes outlast it.

**The fix.** A stream saves a note once it has seen its topic compacted, and treats it so for good. It asks when it first starts, and every 30 s until then.

Stopping the stream at every such hole was the other choice. It would have given up the right answer for a restored topic of transactions, whose markers make the same holes.

**When no copier saw it.** Compaction can be turned on and off within one outage. It then leaves only old timestamps between the two holes, and nothing of that epoch before them. A restore looks so only if markers fill both holes and its producers backdate their messages.
So that case is now taken for compaction, and nothing counts twice. After such a restore the messages between the holes would be missed, and the rejects say so. Stopping there was tried, and stopped the healthy table of a test in `test_kafka_broker_faults.py`.

**The tests.** `compaction_that_was_never_seen_is_reported_and_has_nothing_count_twice` in [`restored.rs`](../crates/front/connectors/src/stretch/tests/restored.rs), which was seen to fail without that, and `test_a_topic_that_is_no_longer_compacted_is_not_copied_again` in [`test_compaction_meanwhile.py`](../tests/topics/test_compaction_meanwhile.py).

**The cost.** One request for the topic's settings every 30 s from each copier of a topic that is not compacted.
