# One wrong clock expired data

**How it showed.** The leading coordinator's clock was a day fast for 3 s. Retained input was trimmed, and a view of the last hour stayed empty for a day.

**The cause.** Each decision carried the leader's time of day, and the state keeps the highest. Ranges, retention, kept views and `remember_deletions` all go by it.

**The fix.** Heartbeats carry each node's time of day, and each host has one vote. A coordinator counts elapsed time on its steady clock, and departs from it only as far
as most hosts agree ([clock.rs](../crates/cluster/coordinator/src/versions/clock.rs)). Its own time of day is used only while it is within a second of that. After an outage, the hosts
that the log names abstain for 30 s if they are missing, so the first to return does not decide alone. A jump of most clocks together is followed only after 10 s.
A coordinator that starts within those 10 s learns of the jump from the nodes that saw it ([jumps.rs](../crates/cluster/net/src/jumps.rs)).

**The test.** `tests/recovery/test_wrong_clocks.py` starts a leader a day ahead and a day behind, moves its clock while it runs, starts one just after every clock has jumped, and restarts a cluster a day later.
The unit tests of `clock.rs` cover two and three hosts.

**The cost.** Heartbeats have two new fields. After a whole cluster's machine has been suspended, version times take 10 s to catch up. After an outage from which
at most half of the hosts return, they take up to 30 s. Two hosts that disagree catch up only as far as the slower clock.
Records that are cut while the time is behind count as that much older, for retention and for `remember_deletions`.

**What it does not fix.** [Most clocks being ahead](bug-most-clocks-ahead.md) for longer, or when the whole cluster starts, has a fix of its own. Two hosts that disagree after an outage
cannot tell which is right. They follow the slower, which deletes nothing early. A unit test of `clock.rs` shows that, and is expected to fail.
