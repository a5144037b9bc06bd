# A router that kept dying stopped all checkpoints

**How it showed.** One of two routers died about a second after each start. No checkpoint completed, though the other router was well, and so no input was trimmed.

**The cause.** Every change of the routers' partitions [gives up the running attempt](../crates/cluster/control/src/state.rs), and an attempt spreads its writing over a third of the interval.
A router was given partitions as soon as it was back.

**The fix.** Once two attempts in a row have been given up, partitions [stay with the routers that have some](../crates/cluster/coordinator/src/nodes/membership.rs) until the next has ended, or has become slow.

**The test.** `test_checkpoints_go_on_beside_a_router_that_keeps_dying` in [`test_housekeeping.py`](../tests/storage/test_housekeeping.py).

**The cost.** After two such attempts, a router that returns may stand idle for a third of the interval and 10 s more, while the others carry its share.
