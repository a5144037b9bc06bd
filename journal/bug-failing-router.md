# A router that keeps dying stops all checkpoints

**How it shows.** One of two routers dies about a second after each start. No checkpoint completes, though the other router is well, and so no input is trimmed.

**The cause.** Every change of the routers' partitions [gives up the running attempt](../crates/cluster/control/src/state.rs), and an attempt spreads its writing over a third of the interval.
A router is given partitions as soon as it is back.

**The fix.** None has been tried. An attempt could go on once the partitions' states are saved, or a router that has just returned could wait for it to end.

**The test.** `test_checkpoints_go_on_beside_a_router_that_keeps_dying` in [`test_known_issues_stalls.py`](../tests/test_known_issues_stalls.py) is expected to fail.
