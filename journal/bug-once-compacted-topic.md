# A stream copied a topic twice after it had ceased to be compacted

**How it showed.** A tester (a model) stopped the cluster, let compaction remove the first and last message that a stream had copied, and changed `cleanup.policy` to `delete`. Then 98 of 100 messages counted twice.

**The cause.** In a topic that is not compacted, a hole where a copied message was means that the brokers were restored. The copier went by the present setting, but holes outlast it.

**The fix.** A stream saves a note once it has seen its topic compacted, and treats it so for good. It asks when it first starts, and every 30 s until then.

Stopping the stream at every such hole was the other choice. It would have given up the right answer for a restored topic of transactions, whose markers make the same holes.

**What remains.** If compaction is both turned on and off within one outage, or is turned off during the upgrade's, messages still count twice, and the rejects say that they may.

**The test.** `test_a_topic_that_is_no_longer_compacted_is_not_copied_again` in [`test_compaction_meanwhile.py`](../tests/topics/test_compaction_meanwhile.py).

**The cost.** One request for the topic's settings every 30 s from each copier of a topic that is not compacted.
