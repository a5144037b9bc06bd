# Views come late on nodes that are short of CPU

**How it shows.** Workers and routers get a twentieth of the time, and one small view of a view is still fresh. With 65 such views, a tick takes about 4 s to reach one.
A view that shares nothing with them waits about 4 s beside a view whose 400,000 rows change at each record, and 9 s beside the first 1,000 rows of 300 groups.
[The first sightings](checking-tables-and-chains.md#what-broke-promise-8) were on a busy host.

**The cause.** Each view that reads another costs every node time at every version, and the time between versions [stretches at most threefold](../crates/cluster/coordinator/src/versions/cuts.rs).
The large views have steps that cannot be interrupted, and a twentieth of the time makes each twenty times as long. Timed on nodes that were not held back, the longest were:

| view | step | time |
|---|---|---|
| ranking | A router finishes 2,048 groups at once, however many parts each has. | 350 ms |
| fan-out | A worker applies a version, probably as the key becomes heavy and the index of its rows grows. | 160 ms |
| fan-out | A router takes in changes, probably as its table of groups grows. | 170 ms |
| fan-out | A worker finds all the changed groups again for each page of changes. | 70 ms |

A router that was held up for 3 s was also [evicted as stuck](bug-needless-evictions.md), even if it was the only one, which added 4 s or more. Clearing huge pages took a third of the fan-out's time, but the steps were still long without them.

**The fix.** Only the first is fixed. A router's [steps](../crates/cluster/router/src/derived/source.rs) are now bounded by the number of parts, at 512 or one group. That helps distinct counts too.
Beside the ranking, 1 tick of 150 took over 2 s (2.3 s), and the router was not evicted. Before, ticks took up to 15 s. With 2,048 parts in a step, some still took 8 s or more, probably because
a router gives a long job a slice after every version that it closes. Closing all the versions that are ready first was not tried.

Since then, changed groups are [kept from page to page](thousands-of-views.md), and linking rows and indexing a heavy key can be paused. That was not enough.
In three runs on a busy host, the many small views and the ranking each passed twice, and missed with 2.5 and 2.1 s. Beside the fan-out, the worst tick took 5 to 8.5 s.
In one profile its first tick was the worst, while the 400,000 rows were still arriving, and collapsing huge pages took a quarter of the nodes' time. Neither was followed up.

**The cost.** Changes to merged groups are routed in batches of 512, in place of 2,048. In single runs, the ranking took 22% more time and the fan-out 16% less, which may be noise. No format or message changes.

**The tests.** [`merger_tests.rs`](../crates/engine/derive/src/merger_tests.rs) checks the size of the steps. The three in [`test_known_issues_starved.py`](../tests/known_issues/test_known_issues_starved.py) are still expected to fail, though the ranking mostly passes. They pause the nodes with signals, and so take no CPU from other tests.
