# Many dashboards that poll wait for seconds

No answer was wrong. [Thousands of dashboards](ten-thousand-dashboards.md) had further causes.

**How it shows.** In the benchmark, 400 pollers of `peaks` at 2M events/s had a p99 wait of 11 s, and subscribers were 2.9 s stale, against 0.5 s without them.

## Subscribers

**The cause.** A [kept read](kept-reads.md) is a subscription of the gateway, and it shared its view's lane with clients' subscriptions. Each is cheap enough to stay in that lane, but there may be
thousands, and a round ends only when the cells have done the work of them all.

**The fix.** Kept reads have [a second set of lanes](../crates/cluster/gateway/src/lanes.rs), on other tasks of the gateway. Workers give lanes their slices in turn.

**The test.** In [`test_polls_beside_subscribers.py`](../tests/reads/test_polls_beside_subscribers.py), 60 reads are kept and 150,000 rows change. The cluster used 4.8 s of CPU before a subscriber heard of its one row, and now uses 0.15 s.
The benchmark was not run again at its full size, so other causes may remain there, such as workers that share too few cores. At 100,000 events/s on four workers, with 400 dashboards, subscribers' p99 was under 0.2 s both before and after.

**The cost.** A view that is both polled and subscribed to takes one more call to each of its workers at each version. A kept read no longer shares its work with an equal subscription of a client.

## Polls

**The cause.** A poll that is not kept scans its view, and the cluster keeps only [eight aggregates](../docs/using/polling.md#budgets). A hundred different aggregates that each scan 300,000 rows
ask more of one worker in a second than it can do, so they wait for one another. No order of serving them cures that. Those that differ only in a constant that an expression equals, as the test's do, now share one hidden view.
But each was run plainly until that was built, and a hundred scans at once starved the build.

**The fix.** They [take turns](../crates/cluster/gateway/src/reads/aggregates.rs), two at a time, and each looks for the hidden view again after its wait. The turns end as soon as a read shows that no view will be made.
Aggregates that share nothing, beyond the budget of eight, still scan each time.

**The test.** The first in [`test_crowds_of_polls.py`](../tests/reads/test_crowds_of_polls.py). Its pollers used to wait up to 11.5 s on a busy host.
