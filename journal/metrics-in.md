# Metrics from Prometheus and OpenTelemetry

## The problem

Remote write got 415 and the Collector 404, and both dropped the data. Decoding is easy. The hard part is that neither numbers what it sends, and both retry.

## What makes a retry count once

The first three were worked out on paper, and not built.

| Design | Why not |
|---|---|
| A producer for each request, named by a hash of its body | The duplicate filter never forgets a producer. Fitting a time and a hash into the 63 bits of a number would let it forget, but leaves about 22 bits to tell apart the requests of one scrape. A collision is a silent loss. |
| A producer for each series, numbered by time | A high-water mark loses samples when the Collector's ten senders retry out of order. Exact ranges put every sample of the window in the routers' filter, which every checkpoint writes whole, and dead series would stay for ever. |
| A table keyed by labels and time | Exact, but a table has no retention. |
| **A stream, and a view that groups by name, labels and time over a range** | Chosen. The state is on workers, where it is already spread, limited, frozen and expired. |

A view that users had to remember to write would be a trap, so one statement makes both, and the view gets the name that they chose.
The endpoint reads the window from that view's range, so the two cannot disagree. The price is that the window lives in memory, and that views of it see nothing older.

Labels are stored as sorted JSON in a `TEXT`, because a `JSONB` cannot be grouped by. The view casts them back.

Prometheus drops a request that gets 429, unless it is told otherwise. So overload is 503 on that path.

## Decoding

Types generated from the `.proto` files take 50 to 200 bytes for a message that takes two on the wire, so 16 MiB of empty messages would take gigabytes.
The decoders walk the bytes in place with `prost`'s primitives instead. Labels repeat with each sample, so the work is counted too, and stops at 128 MiB.

## Rates

`rate`, `increase` and `histogram_quantile` are written out as subqueries with `lag`, as `TUMBLE` is, so the engine is unchanged. An aggregate would have needed a state that merges in any order, and a reset depends on order.

Prometheus extrapolates by each end's distance from the range's bounds. A view cannot compute with the clock, so it sees only the sum of the two distances. That gives the same number whenever the series spans the range.
Plain growth over sampled time does too, but it makes `increase` of a new series twenty times too large when two samples 15 s apart are stretched over five minutes.

An independent tester (a model) compared them with Prometheus on awkward series. An interval longer than the window was silently too low, and is now refused. One NaN made a rate NaN, which in SQL passes every threshold,
and one `le` that was no number failed a whole view: both are now passed over.

### Clocks that are ahead, zero, and uneven buckets

A range has only a lower bound, so samples from the future counted at once. A tester (a model) got an `increase` of 1,661 where Prometheus had 300.

| Option | Verdict |
|---|---|
| Refuse samples from the future | Every clock is a little ahead or behind, and a refused sample is lost. |
| Add `ts <= now()` | It is lowered to inner views and a join. 56 MB. |
| Give each future sample a twin in the same window, which leaves it no growth | Built first, in the belief that it cost nothing. But each branch of the union became a view. 30 MB. |
| Join the sums to those of the future samples | 26 MB, in seven views. |
| **Add the future samples' steps again, negated** | Chosen. 25 MB, and sums are exact. |

Those are the state of a view of 100,000 samples in 1,000 series, which took 21 MB before. Its workers' time rose by about half, in one run on a busy host.
An infinity cannot be taken out again, so it is passed over as a NaN is.

Prometheus does not extrapolate a counter to below zero. That cap applies to the start's share of the unsampled time, and a view knows only the sum of both shares. Taking half halves the worst error, and a counter that starts at 0 gets nothing from before it.
An exact answer changes with every millisecond, so a view would have to write every series in every version. The bound of 1.7 scrapes is for a series whose one end is 2.2 scrapes from the range's, where Prometheus adds half a scrape and a view all.

Another tester (a model) found a quantile of 0.971 against 0.833 while only some instances had a bucket. Prometheus raises each bucket to the count of those below it, and now so does a view.

A view of `rate` costs ten times as much as taking the samples in, because `lag` keeps and orders every one. Storing each sample's growth once, for all views, would be the next thing to try.

## The tests

Neither Debian nor conda-forge has the Collector. The tests build a small one from its makers' Go modules, which took 200 s of CPU time, beside the Rust build.
A proxy hangs up on every first attempt after one gateway has saved it, and sends the retry to another. The view must then equal Prometheus's own samples.
