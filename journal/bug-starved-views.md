# Views come late on nodes that are short of CPU

**How it shows.** Workers and routers get a twentieth of the time, and one small view of a view is still fresh. With 65 such views, a tick takes about 4 s to reach one.
A view that shares nothing with them waits about 4 s beside a view whose 400,000 rows change at each record, and 9 s beside the first 1,000 rows of 300 groups.
[The first sightings](checking-tables-and-chains.md#what-broke-promise-8) were on a busy host.

**The cause.** Each view that reads another costs every node time at every version, and the time between versions [stretches at most threefold](../crates/cluster/coordinator/src/cuts.rs).
Why the large views delay the others is not known.

**The fix.** None has been tried.

**The test.** The three in [`test_known_issues_starved.py`](../tests/test_known_issues_starved.py) are expected to fail. They pause the nodes with signals, and so take no CPU from other tests.
