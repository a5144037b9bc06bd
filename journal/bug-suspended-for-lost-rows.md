# A view was suspended while it waited for rows that a router had lost

**How it showed.** In the simulator's `isolation` scenario, with suspension after 2 s, a cheap view was suspended as unable to keep up just after both routers had restarted.

**The cause.** A router had deferred some of the view's rows, and lost them when it died. Such a view is detached and rebuilt after 3 s. But those seconds also counted as the view's own lag, so it
was suspended instead if its limit ran out first.

**The fix.** A view is [not suspended for its lag](../crates/cluster/coordinator/src/remedies/lag.rs) while it awaits rows that no router has.

**The test.** [`lag_tests.rs`](../crates/cluster/coordinator/src/remedies/lag_tests.rs) requires such a view to be rebuilt, and a view that is slow on a worker or a router to be suspended all the same.
`costly_views_lag_alone_and_stay_exact_through_suspension_and_faults` in [`seeds.rs`](../crates/testing/simulator/tests/seeds.rs) restarts routers under lagging views. Seed 15 failed without the fix when it was made. Seeds play out differently after any change to the messages.

**The cost.** A view that really is too slow may be rebuilt once before it is suspended.
