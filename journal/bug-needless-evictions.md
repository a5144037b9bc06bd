# The only router, and healthy workers, were evicted for falling behind

**How it showed.** A router that was short of CPU time for 3 s lost its partitions although no other could take them, which delayed every view by 4 s more.
And when one of two routers lost its links to at most half of the workers, those workers were evicted just before the router was found to be at fault. Their cells had to be rebuilt.

**The cause.** Any node that got no further version for 3 s was quarantined. Nothing asked whether a router had a successor, and judging a link takes about 3.6 s.

**The fix.** [A router](../crates/cluster/coordinator/src/detecting/liveness.rs) is quarantined for falling behind only if another has kept up in the last second.
A worker that says it does not hear a router gets 8 s in place of 3 s, while [that link](../crates/cluster/coordinator/src/detecting/links.rs) is being judged or the router is being replaced.
If the worker turns out to be the end to do without, it goes as soon as that is known.

**The tests.** `a_router_that_is_behind_goes_only_for_one_that_is_not` and `a_worker_that_misses_one_router_stays_while_that_is_judged_and_replaced` in
[`links_tests.rs`](../crates/cluster/coordinator/src/detecting/links_tests.rs).

**The cost.** A worker that hears no router at all is evicted about 0.6 s later. If the only router is stuck, `skewproof.nodes` shows it as up, so `/readyz` now also fails once versions have not reached the workers for 4 s.
No format or message changes.

## Workers that get no turn

**How it showed.** A thousand workers ran as 20 processes on two cores of a busy host, under one small view. In four runs of a minute, 2,128, 1,025, 0 and 3,817 were evicted as stuck.

**The cause.** A process's heartbeats have a thread of their own, which needs little time and gets it. The threads of its workers could wait for seconds, so some were 3 s behind the median with their frames unread. Each eviction then added a layout and a rebuild.

**The fix.** While [many hosts show delays](slow-workers.md#busy-hosts), a worker must also have come round to its messages 16 times without a new version. One that gets no turn at all goes after 30 s.
No worker was evicted in four runs, of which three ran beside the old build. The test is `a_starved_worker_that_is_behind_goes_only_if_it_gets_no_turn_for_very_long`.

**The cost.** On a starved host, a worker whose thread hangs between turns holds up versions for 30 s in place of 3. The full feed was not run at that size.
