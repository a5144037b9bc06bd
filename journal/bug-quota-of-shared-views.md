# A shared view's rows cost its owner every other view

**How it showed.** A tester of the operator's tools gave a user a quota of 4 MiB, eight views of one team each, and a count. Records of a ninth team made the shared view 18 MB.
The count was suspended, although that could not help, and was lost at the next trim. The shared view stayed.

**The cause.** A shared view was charged to its views' owners, but was never the one to be suspended.

**The fix.** If shared views are most of what a user over its quota holds, [one of those is suspended](../crates/cluster/coordinator/src/lag.rs). Its views are then built apart, which is always possible,
since a view whose input may be trimmed is never shared. Each is charged for its own rows from then on.

**The test.** The last in [`test_owners.py`](../tests/test_owners.py).

**The cost.** Other users' views of that template are built apart too, and wait for that. They are not shared again. No format changed.
