# The console and the metrics

**Decision.** One page serves any view, with two subscriptions. Its status comes from the gateway's own copy of the control log,
so that it still works when no coordinator answers, and it shows the largest of three measures of staleness. On 16 workers an
open page cost about a quarter of a core, and nothing measurable beside another subscriber.

Figures are from `skewproof demo` in a development build, on a shared 32-core host at a load of 65 to 150.

## One page for any view, on two connections

A browser allows six connections to a host, and a subscription keeps one. Top machines, top jobs and a
drill-down would take three, so two windows would block the status poll. `peaks` has no row for a machine
anyway, and a `GROUP BY` over it would gather the whole view each time.

So the page subscribes to the top 100 rows once. A machine's first row in that list is its best, which gives
the true top machines by a maximum, and the same for jobs. It gives fewer than eight if few keys fill the list,
and by `matches` it ranks a key's best row, not its total; the heading says "highest". The page knows nothing
of Corvane: it takes keys and measures from the view's definition.

Corvane's ids use all 64 bits, and `JSON.parse` would round them, so a drill-down would find nothing. The page
keeps every number as text.

## Staleness, when the cluster cannot say

The status came from the leading coordinator, after up to 15 s of retries: it would have been missing just when
it was wanted. Versions, lost cells and the grid now come from the gateway's own copy of the control log, and
the coordinator gets one second to add the rest. Gateways put their ingest counters in their heartbeats, so one
scrape covers every node, and a thousand workers need no HTTP port.

No one number sees every fault. The age of the last applied version misses input that no cut has taken. The
ingest backlog is zero when nothing can be saved. Both look well while a view recovers lost cells, which only a
reader notices. The page shows the largest of the three, and the alerts watch readiness as well as staleness.
We did not build a probe that writes and reads back: it would cost something even when nobody looks.

## What it costs

Cores used by all nodes but the log, with 16 workers at 100,000 events a second, in windows of 15 s:

| | nobody watching | `/v1/status` and `/metrics` each second | a page open |
|---|---|---|---|
| no other subscriber | 0.71, 0.77 | 0.75, 0.79 | 1.00, 1.00 |
| beside a subscriber to the top 100 | 0.93, 1.11, 1.24 | | 0.84, 1.13, 1.19 |

A view's first subscriber starts a round to every worker at each version, and that is nearly all of the page's
cost: a quarter of a core here. Beside another subscriber it is lost in the drift between windows. A hidden
page drops its subscriptions for this reason. We did not measure it at the full feed. A run with 200 workers was
starved of CPU, so it gave only sizes: a status was 112 kB in 7 ms, and a scrape 169 kB in 16 ms.

## What looking at it changed

- A grid of current load hides the event: a hot key is spread within seconds. The strip of each worker's
  recent load keeps it in sight, as a streak that ends at a migration.
- The demo uses the `narrow` feed, because the next hot job of `corvane` is often spread already. With 4 and
  with 16 workers, every change of hot job that we watched moved `peaks`. In the run that we listed, `task_peaks` moved only at the start.
- On the starved 200 workers the page said "Results are 4.4 s old. The views are 4.5 s behind the input", which
  explains nothing. It now names the slowest node too.
- Bars in the drill-down were all the same length, since maxima crowd together. It is now a table.
