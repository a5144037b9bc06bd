# A replacement was not held to its owner's quota

**How it showed.** A tester of the operator's tools replaced a small view by one of 16 times its owner's quota. The statement succeeded, and the new view was suspended a moment later, when the old had gone.

**The cause.** Only views that had a name were charged, and a replacement gets its name when it takes over.

**The fix.** A replacement [is charged in place of](../crates/cluster/coordinator/src/remedies/lag.rs) the view that it replaces. Suspending it fails the statement, and the old view stays.

**The test.** The last in [`test_owners.py`](../tests/security/test_owners.py).

**The cost.** While it is being replaced, the old view is charged to nobody. Sizes are reviewed a few times a second, so a replacement that is built sooner than that can still take over first.
