# A view waits for a shared view that is stuck on other rows

**The fix below helped only while the log was short.** [Narrow shared views](narrow-shared-views.md) now come first, and it is kept for rows that some view does select.

**How it shows.** Eight views differ in one constant, and so are read from one shared view. Records arrive that none of them selects, and that are very costly to join. A view's own three records
then showed only after about 11 s, or after 61 s in a cluster that has no other view.

**The cause.** The shared view leaves out the constant's filter, so it joins every record. The views are built by themselves only once it has been suspended: see [the rules](../docs/using/isolation.md#what-is-not-kept-apart).

**The fix.** The coordinator [gives it up](../crates/cluster/coordinator/src/remedies/stuck_sharing.rs) once a worker has spent longer on one version of it than building all its views should take, and at least 0.75 s.
Waiting for a paused worker, for a busy host or for other views does not count. In single runs on a busy machine, a view's records showed after:

| views | earlier records | workers | time |
|---|---|---|---|
| 8 | none | 1 or 3 | 1.0 to 1.1 s |
| 60 | none | 3 | 1.8 s |
| 8 | 500,000 | 3 | 12.6 s |

At first an ordinary `INSERT` of two million rows unshared three views, because a version's records are counted only once it has been applied. So the rule now leaves out large statements, and allows
any version a microsecond for each of its bytes, which is about twice what a join was seen to take. It does not apply if a copy of the shared view for each of its views would pass a worker's memory limit.

**The cost.** Heartbeats say how large the running version is. Views that leave a shared view are never shared again, and one small version that takes a second now has that effect on a short log. They then take the memory
and time of separate views.

**What is left.** The estimate allows a microsecond for each record and view, and counts a record once for each cell and alias that it reaches. That is far more than the builds of the last row took.
But a lower figure would also give up shared views that are only taking in an ordinary burst, and whose views would each have to repeat that work. A critical shared view is never given up.

Building the views' own cells *beside* the shared view would make a wrong guess harmless, but needs a new kind of control entry. And with a long log, any build takes more than 2 s. The cure is for the shared view to
set aside the rows of constants that no view selects, and to join them only when a view asks for them. Neither was tried.

**The tests.** [`test_stuck_shared_view.py`](../tests/views/test_stuck_shared_view.py) shows that readers and subscribers get their rows without the usual suspension, and that a large statement unshares nothing.
[`stuck_sharing_tests.rs`](../crates/cluster/coordinator/src/remedies/stuck_sharing_tests.rs) checks the timing.
