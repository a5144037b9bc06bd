# A view waits for a shared view that is stuck on other rows

**This is not fixed, and no further fix has been tried.** It breaks promise 8.

**How it shows.** Eight views differ in one constant, and so are read from one shared view. Records arrive that none of them selects, and that are very costly to join. A view's own three records
then show only after about 11 s, or after 61 s in a cluster that has no other view.

**The cause.** The shared view leaves out the constant's filter, so it joins every record. The views are built by themselves only once it has been suspended: see [the rules](../docs/isolation.md#what-is-not-kept-apart).

**The test.** `test_a_view_stays_fresh_when_its_shared_view_is_stuck_on_rows_that_it_does_not_select` in [`test_known_issues_staleness.py`](../tests/test_known_issues_staleness.py), which is expected to fail.

**Until then,** create the view with a `memory_limit`, which keeps it out of any shared view.
