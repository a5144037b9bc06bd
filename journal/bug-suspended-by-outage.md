# An outage of the routers suspended views for good

**How it showed.** With every router down or paused for over a minute, each view that reads a view or a table was suspended, with
"its input has waited more than 60 s". Outer joins, subqueries and rankings are all such views. Once the log had been trimmed
past a suspended view, `RESUME` was refused for ever.

**The cause.** A worker reports how long a version has waited for a view. For these views that includes the wait for their sources'
changes, which a router delivers. The coordinator took the whole wait for the view's own slowness.

**The fix.** The coordinator adds up the time for which a view has been behind while versions were reaching the workers, a router was running, and
its sources were live. It suspends the view only once that time, too, has reached the limit. So the wait for a source's recovery, or for a
coordinator, does not count either. The sum is never more than the present wait. Without that, a view that had been two seconds behind for a minute
had used up its time, and the next outage still suspended it.

**The test.** `test_views_that_read_others_are_not_suspended_because_the_router_was_away`, in [test_undeserved_suspension.py](../tests/isolation/test_undeserved_suspension.py), and
[test_outage_after_lag.py](../tests/isolation/test_outage_after_lag.py).

**The cost.** A view that really is too slow is suspended later by the length of any such fault, and a new leader starts its count again.
