# After a restore, records were called saved because another stream had their numbers

**Who found it.** A tester (a model) suspected it, since a restored cluster gives out the ids that its original has given out after the backup. A developer (a model) reproduced it.

**How it showed.** A stream was rotated after a backup, or gave its name to another, and its producer learnt the new `relation`. The producer went on with the restored cluster, where that id was another stream's.
If a producer of the same name had used those numbers there, and that stream or one of its columns had been renamed, the batch got 200 and was not saved.

**The cause.** A batch whose `relation` does not have its name is [looked for in that relation](fences.md#copies-of-a-batch), on the assumption that the name has passed on from it.

**The fix.** [Only a stream that has had the name](../crates/cluster/gateway/src/duplicates.rs) is asked, as was already so for dropped ones. Otherwise the answer is 409, and the producer names the right relation.

Skipping ids at a restore would not do. A stream that is in the backup can take the name afterwards, and a cluster that is set back to a copy of its files does not know that it was.

**The test.** `test_a_producer_that_knows_the_originals_later_names_loses_nothing` in [`test_backups.py`](../tests/operations/test_backups.py). Both its cases were seen to fail without the fix.
Its first form passed, because a router answers only for a stream that has a fence. [`test_rotation.py`](../tests/ingest/test_rotation.py) checks that a former name outlasts later `ALTER`s, since a repeat would otherwise count twice.
