# A dump put a topic's values in the wrong column

**Found** by a tester (a model). After `RENAME COLUMN cents TO amount` and `ADD COLUMN cents`, a cluster that was made from the dump had the old messages' values under `cents`, with no warning.

**The cause.** The dump listed only the former names by which a column is still read, and so left out one that two columns have had.

**The fix.** It [lists them all](../crates/language/sql/src/catalog/former_names.rs), and `CREATE` refuses such a name unless it starts at the topic's end. The right rows cannot be computed: a message does not say from which side of the renaming it is.
`apply` of the dump to its own cluster creates nothing, and so still passes.

**The cost.** Its owner must edit such a dump before loading it. A dump still says nothing of a column that was dropped and added again, which its copy fills from the old messages too.

**The test** is the last of [`test_dumped_topics.py`](../tests/topics/test_dumped_topics.py), and was seen to fail without the fix.
