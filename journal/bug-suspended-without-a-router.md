# A minute without a router suspends healthy views

**How it showed.** With the default limits, the only router was killed and started again 70 s later. The views that read other views or tables had
been suspended, because "its input has waited more than 60 s". The log was then trimmed past them, so `RESUME` failed and they were lost for good. Pausing
both of two routers did the same. Outages of the workers, the coordinator, the log or the checkpoint store did not.

**The cause.** Such a view's cell gets a version's logged records first, and its sources' changes later. If the router goes in between, the version
waits in the cell's queue. `judge` in `crates/cluster/coordinator/src/lag.rs` puts that wait down to the view.

**The fix.** None yet. Time in which no router could have sent the changes should not count.

**The test.** `test_views_that_read_others_are_not_suspended_because_the_router_was_away` in `tests/test_known_issues_checked.py`.
