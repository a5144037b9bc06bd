# A record cost twice the CPU time once rows froze

**Found by** a tester (a model).

**How it showed.** A hundred views read two tables, on workers with twice the CPU time that they needed at first. Only the newest rows were ever written. Once old ones froze, the views lagged and input was refused.

**Cause.** A result that freezes moves to another id, and both ids count as changed. So for each frozen row of a table, each view that read it read two entries, and looked each one's key up at the other version, only to find no difference.
That was 63% of a worker's time, and freezing itself 10%. Any move also turned off the fast path for the version's real changes.

**Fix.** A segment remembers, for as long as old versions are readable, which hot row each position came from and when that was last written. [`Reading::merely_frozen`](../crates/engine/join/src/cold/freeze.rs) lists the rows that have only moved, and those are [no candidates](../crates/engine/derive/src/candidates.rs).

**Result.** Reading changes fell to 6% of a worker's time. The reproduction held in two runs of four, on a very busy host, and in neither of two without the fix. So the bug is still open.
A worker goes from 0.09 cores to 0.15, and its quota is 0.17 to 0.2. Freezing is now 26% of its time. Without the fix the figures were alike, but only because the views lagged and took their changes in larger batches, or input was refused.

**Tests.** `rows_that_have_only_frozen_cost_a_dependent_nothing` and a randomized one beside it, in `derive/tests/succession.rs`. The first was seen to fail without the fix, and the second if changed rows are passed over too.

**Cost.** Sixteen bytes for each row that has frozen since the oldest readable version.
