# Rates and quantiles were wrong with no fault

**Found** by a tester (a model) who played an on-call team, beside a real Prometheus.

## Samples on their way

With remote write's defaults, a p99 that was always 0.099 s read as up to 8.7 s, and a steady rate of 100 sagged to 70. Prometheus keeps a sample for up to 5 s, and may send one histogram's buckets in two requests. The interval ended at `now()`, where those were missing.

It now ends 9 s earlier. A delay that followed each series' newest sample would need no constant, but the buckets of one histogram would again end at different times, and a series that has stopped would never fade.
The constant is 5 s for the batch and 4 s for the scrape and the request. Ten was the first choice. By calculation, the tester's reproduction would then have begun to watch while its series was still too young to fill the interval.

A window must now cover the delay too, so it keeps 9 s more. At first only short ones did, to spare long ones a rebuild at the next `apply`. A second tester (a model) then read an increase of 60,000 as 59,300, over a whole window of ten minutes.
That tester also found that after an upgrade, a rate over the whole of an old window was refused, and so was the old dump. So gateways and `apply` now [know the text that 0.2.0 wrote](../crates/language/sql/src/catalog/outdated.rs), and widen it. [Some rates still kept their old plans](bug-rates-keep-old-plans.md).
[`test_released_metrics.py`](../tests/upgrades/test_released_metrics.py) was seen to fail without that. A range that users wrote is theirs, and stays.

**Cost.** Every alert on a rate is 9 s later. Stored views that use these functions are replaced after an upgrade.

## Others

| How it showed | Cause | Fix |
|---|---|---|
| Through a view or a `WITH` that only filtered `samples`, a rate over more than the window was 0.17 in place of 1. | Only the named view's own range was checked. | The bound plan's views are followed to their sources. Of joined ones, those count that have a `ts`, or else any timestamp. |
| With two replicas that write the same series, a rate of 1,000 read as over a million. | The replica that begins its scrape first can get its answer last, so a later time has an earlier value. That counted as a reset. | A fall that leaves over half within 0.9 s is no reset. It counts as negative growth, which the next step makes up for. |
| A bucket with an `le` of `1e+100` was passed over. | The pattern for a number allowed two digits of exponent. | It allows what a double holds. |

## Replicas of a slow target

Scrapes that overtake one another by more than 0.9 s still counted as a reset. The samples do not say who sent them, and a wider limit alone would miss a real restart at a short scrape interval.
But their spacing tells: one sender's restart never shortens a step, while the step between two replicas' scrapes is the shorter part of an interval.

So a fall that leaves nine tenths within 10 s, Prometheus's default timeout, is summed apart. Such falls are resets only if their steps average at least 80% of the series' mean step.
Comparing each with the step before it was the other way. That fails whenever the fall is the interval's first step, and needs a second `lag`.

It costs three more sums for each series. [`test_rates_of_replicas.py`](../tests/clients/test_rates_of_replicas.py) was seen to fail without it.

## What remains

- **Replicas that overtake one another by nearly half the scrape interval,** or by over 10 s, look just like one sender that restarts. So does a counter in its first seconds.
- **A scrape that is missed at one end of the interval.** Prometheus extrapolates by each end's distance, which changes with every millisecond. [A view knows only their sum](metrics-in.md#rates). The error stays within the stated 1.7 scrapes.

Both have [expected failures](../tests/known_issues/test_known_issues_rates.py). The other tests are in [`test_metrics_agents.py`](../tests/clients/test_metrics_agents.py), and were seen to fail on 0.2.0.
