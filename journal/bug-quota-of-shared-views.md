# A shared view's rows cost its owner every other view

**How it showed.** A tester of the operator's tools gave a user a quota of 4 MiB, eight views of one team each, and a count. Records of a ninth team made the shared view 18 MB.
The count was suspended, although that could not help, and was lost at the next trim. The shared view stayed.

**The cause.** A shared view was charged to its views' owners, but was never the one to be suspended.

**The fix.** If shared views are most of what a user over its quota holds, [one of those is suspended](../crates/cluster/coordinator/src/remedies/lag.rs). Its views are then built apart, which is always possible,
since a view whose input may be trimmed is never shared. Each is charged for its own rows from then on.

A tester broke the first form. A user with a small quota joined another's shared view and had it split, and the other's ten views then each held a copy of a large table, and passed their quota.
So only a shared view that serves one user is split.

**The tests.** Two in [`test_owners.py`](../tests/security/test_owners.py).

**The cost.** The views wait while they are built apart, may then take more memory, and are not shared again. No format changed.

## What remains

A user can stay over its quota by its parts of a view that others share. Moving only that user's views out of it needs a new kind of decision in the control log, and was not tried.
The expected failure is in [`test_known_issues_suspension.py`](../tests/known_issues/test_known_issues_suspension.py).
