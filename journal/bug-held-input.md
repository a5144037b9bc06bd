# Small views held up all input

**How it showed.** With 150 small views, 40 records a second were refused, and an unrelated view was 3.2 s stale.

**The cause and the fix.** Each view's first records held all input while a plan was fitted to them. No input waits for that now: see [a view's first plan](first-second.md).

**The test.** The simulator's [first-plan scenario](../crates/testing/simulator/src/first_plan.rs), which requires a fitted plan within a second without the hold. No test has 150 such views.

**Checked again.** The worst staleness was 0.11 s, and none of 804 writes was refused.
