# On separate machines

The figures and the hardware are in [performance](../docs/performance.md#separate-machines). This is what we learned.

## Where the time goes

For `peaks` at 2M events/s, a gateway read a cut 23 ms after it was made and published it at 52 ms (medians). The
rest of the 141 ms is before the cut: the wait for a producer's next request, the append, a router's read, and the
wait for the cut. On one host with the embedded log the same two figures were 1 and 19 ms, and the median was 57 ms.
So **the two trips through Kafka are most of the difference**, and the join is not in sight: 200 workers used 7.6 cores.

We expected the log's bytes to stop us before 10M events/s. They did not, with 12 brokers and 24 partitions. The
median VM was 27% busy. The busiest were the two coordinators', at 77% of two cores, though the coordinators
themselves used 0.4 of a core: the tunnels pay for each packet, and we suspect the routers' reports of their
positions, up to a thousand a second each. That is the first thing to thin out before trying 20M.

We gave dashboards only two of the gateways, because each gateway has its own watches in every cell, and so costs the
workers a pass over their changes.

## The tail is migrations

`task_peaks` passed 700 ms only in the seconds of its three migrations ([migration.md](migration.md)). Two came in the
first six seconds, because a view's first plan is made before any record has been seen.

## A capped link

At 20 Mbit/s a worker, `task_peaks` collapsed to a third of the feed and did not recover in 100 s. A balanced worker
needs 2.4 Mbit/s for its frames, so the plan is not the trouble. We did not find what is. Under the first plan the hot
job's worker is sent seven times what its link can carry, and its heartbeats, layouts and migration share that link;
an eviction would then start a recovery, which needs the link again. The coordinator did not then log evictions, so
we cannot tell. We also deleted old topics as that run began, which may have hurt it.

## Not explained

In our first run with 1,000 workers, every round of subscriptions after the first failed with "a cell no longer has
this version", for 90 s, before any record was sent. Nothing wrong was published. That cluster had been started on the
ports of another, a second after it was killed, and **messages carry no mark of their cluster**, so a stray one is our
suspect. But we could not work out how one would cause this. Two later views, on a cluster started after a longer
pause, did not show it. We later found and closed [two possible causes](strangers-and-witnesses.md).

## Runs that we spoiled

The first run at 10M events/s kept up, but we stopped the cluster while the benchmark was still checking it, so it has
no figures; the reported run is the second, with another seed. One run at 1,000 workers missed its starting time.
A run of `deep` never began: not all of its preload showed, probably because the other senders started before the
streams existed. Growing from 100 to 200 workers then moved the 311 MB that was there in 1.6 s, unchecked.
