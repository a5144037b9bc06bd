# A controller that had forgotten that it led crashed at every start

**How it showed.** After an outage, the controller that had led came back with an old disk, or without `quorum-state`, and exited with
`inconsistent with current leader`. If its log was the longest, it did so at every start, and nothing served.
`the_active_controller_returns_having_forgotten_that_it_was` met this now and then.

**The cause.** The guard moved a controller past its old epoch only if its log was behind. But a follower learns who leads
before it stores that leader's entries, so logs do not show what has been forgotten.

**The fix.** `quorum-state` is no longer believed, and is written before every start (`QuorumState.java`). If the other two agree on a
leader, the controller starts as its follower. Otherwise it starts in an epoch after the latest that either has entered. Nobody
can then tell it that it leads, and it cannot vote twice in one epoch, which was a known limit. An unreadable file is replaced likewise.

**The test.** `the_furthest_controller_has_forgotten_that_it_led` in `kafka_controllers.rs` builds that state on stopped disks, so it needs
no luck. Without the fix the node exits.

**The cost.** One more fsync in a start, and up to three epoch numbers in a full restart. Guards answer `GET /epoch`. Nodes can be
upgraded one at a time, but after an outage all three need the new guard.
