# A view that reads others could be suspended for a large statement

**How it showed.** It was found by reading, and then shown with made-up heartbeats. A view that had been detached, and then fell 1,024 versions behind the views that it reads, was suspended, even while a large statement excused it from every other such rule.

**The cause.** That rule is applied with each cut, as a function of the log. Only the leader knows of large statements, from the routers' heartbeats.

**The fix.** When a cut would outrun an excused view that has been detached, the leader [logs with it](../crates/cluster/coordinator/src/remedies/lag.rs) that the view is only behind. The cut then counts as its first detachment, and the view is resynced.

**The test.** [`decider_tests.rs`](../crates/cluster/coordinator/src/decider_tests.rs) has a leader cut versions past a view that applies none. It is suspended the second time, unless routers report large statements.

**The cost.** While large statements keep coming, a dependent that can never keep up is resynced every 1,024 versions, and is no longer suspended for that. No format has changed, nor what any entry means.
