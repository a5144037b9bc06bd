# The only router, and healthy workers, were evicted for falling behind

**How it showed.** A router that was short of CPU time for 3 s lost its partitions although no other could take them, which delayed every view by 4 s more.
And when one of two routers lost its links to at most half of the workers, those workers were evicted just before the router was found to be at fault. Their cells had to be rebuilt.

**The cause.** Any node that got no further version for 3 s was quarantined. Nothing asked whether a router had a successor, and judging a link takes about 3.6 s.

**The fix.** [A router](../crates/cluster/coordinator/src/liveness.rs) is quarantined for falling behind only if another has kept up in the last second.
A worker that says it does not hear a router gets 8 s in place of 3 s, while [that link](../crates/cluster/coordinator/src/links.rs) is being judged or the router is being replaced.
If the worker turns out to be the end to do without, it goes as soon as that is known.

**The tests.** `a_router_that_is_behind_goes_only_for_one_that_is_not` and `a_worker_that_misses_one_router_stays_while_that_is_judged_and_replaced` in
[`links_tests.rs`](../crates/cluster/coordinator/src/links_tests.rs).

**The cost.** A worker that hears no router at all is evicted about 0.6 s later. If the only router is stuck, `skewproof.nodes` shows it as up, so `/readyz` now also fails once versions have not reached the workers for 4 s.
No format or message changes.
