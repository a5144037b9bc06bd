# A view that a critical view reads was suspended for its memory limit

**How it showed.** A tester of the core gave a view a `memory_limit`, and had a critical view read it. The first passed its limit and was suspended, so the critical one could not be read.

**The cause.** The [checks](../crates/cluster/coordinator/src/remedies/lag.rs) of a view's own limit and of its owner's quota asked whether it was critical itself. The other causes of a suspension also ask about its readers.

**The fix.** These two now do so as well. A tester then found that such a view still counted towards its owner's quota, so that all the owner's other views were suspended in its place. It no longer counts.

**The test.** The last in [`test_undeserved_suspension.py`](../tests/isolation/test_undeserved_suspension.py). It does not try the quota.

**The cost.** An administrator who makes a critical view of a user's view lifts that view's limits. Only the workers' own limits then bound it.
