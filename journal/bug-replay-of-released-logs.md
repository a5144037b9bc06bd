# A control log of 22415ca5 replayed to another state

**Found by** a developer (a model), through a stored fixture, before any release had the fault.

**How it showed.** After the upgrade, a suspended view that had been dropped was back. An independent tester (a model) also saw an added column vanish on that build, and not on the next.

**Cause.** The drop of a stopped view names the layout's epoch at which it stopped. 22415ca5 raised the epoch once for all the grids that a cut retires, and the next build once for each.
So replay refused the drop, and then each later definition, since those name the catalog's epoch. Four new rules on what a view holds also applied to old entries.

**Fix.** A cut edits the layout once. The new rules are under `Rules::holds_in_doubt`, which a leader logs in its first decision.

**Failed attempt.** Comparing the stored types of the two commits [found other faults](bug-format-26-stranded.md), but could not find this one.

**Test.** [`released_logs.rs`](../crates/cluster/control/tests/released_logs.rs). The simulator of 22415ca5 was patched to write out each entry with a checksum of the state after it, for six seeds of 21 scenarios.
Without the fix, 75 of those 126 logs came to another state. With it, none did. The test keeps 17 small ones.

**Cost.** One more change in a new leader's first decision.
