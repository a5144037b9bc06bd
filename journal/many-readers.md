# Many readers

The aim was 100,000 subscriptions and 10,000 polling dashboards beside the main job, point reads as cheap as PostgreSQL's, and exports of any size.
Before this work, 18,000 subscriptions were 1.6 to 3.6 s stale. A delivered row cost 12 µs, a core served 2,900 point reads a second, and an export gave 310,000 rows a second after a wait of 4.8 s.

## Subscriptions that do not change

Each version used to step every selection, and put an update in every inbox. Now a selection on which no cell has reported *rests*, and its readers take the version from [one clock](../crates/engine/serve/src/gateway/quiet.rs).
A paced reader looks at that clock once in each period, and a connection's ready updates go out in one write.

## Alerts

We could have indexed the thresholds in each cell. That needs a new kind of watch, and still keeps 80,000 of them in the cells. Instead the gateway follows only the loosest of the alerts that differ in a threshold,
and [orders the others by their bounds](../crates/engine/serve/src/gateway/audience.rs). The protocol is unchanged. The risk is one very loose alert, whose rows would slow all its riders, so a host with over 4,096 rows loses them.

## Near-ties

A top-N by a sum had to follow every group within the tally's slack of its threshold, and [there were up to 88,000](bug-top-drifts.md). A finer precision for all groups makes cells announce far more, and sending only scores still costs something for each change.
Each such group now gets [a margin of its own](../crates/engine/serve/src/gateway/tracker/margins.rs), which is half its distance from the threshold. In `crowds.rs`, a crowd that rises together then costs under a twentieth of the bytes. Exact ties are still followed.

When a range's step took all the spare rows below the threshold, the search was opened again, with two scans and a new tally. The threshold is now lowered in place, with one scan, and cells send only what is new: under a tenth of the bytes in `falls.rs`.
If the leaders vanish instead of falling, this can leave fewer spares than reopening would, and so cost one more scan later.

## Point reads

- **Plans are remembered** by the shape of the text. Parameters in the binder would be more general, but it folds constants and chooses types by their values. So only the constants of simple comparisons are holes.
- **Most reads append no marker.** A marker is fsynced, and wakes every node. In a profile with four workers, the nodes that had no part in a read took much of its CPU time.
  The embedded log has one server, which lets nobody read past the end that it reports, so asking for that end proves what a marker does. A deposed Kafka leader can report an old end, so Kafka keeps its markers. We rejected leases, because they would make the promise depend on clocks.

## Exports

A read without an order uses the passes of an aggregate, with rows in place of buckets. The gateway asks for the next pages before it opens the last, and stops asking when its client stops reading.
The first 4 MiB are held back, so a small read is still retried unseen after a fault.

## Measurements

These are single runs of a release build of ee139a40, on an idle machine with 32 cores. [`benchmarks/reads.py`](../benchmarks/reads.py) gave:

| | Measured | Aim |
|---|---|---|
| A delivered row | 1.6 µs of CPU time | 2 µs |
| An export of 2 million rows | 3.0 million a second, the first within 71 ms, in 21 to 89 MiB | 2 million a second, and 100 ms |
| A point read | 253 µs, or 266 µs prepared | PostgreSQL's 112 and 66 µs: **missed** |

The gateway takes three quarters of a point read's time, with no one function to blame.

The next runs add their flags to `bench --feed lifecycle --view peaks --rate 2000000 --workers 10 --worker-threads 20 --gateways 2`, for 40 to 60 s.

| Flags | The 400 dashboards' p99 | The polls' p99 wait | Cores, and those of workers |
|---|---|---|---|
| none | 125 ms | | 5.5 and 2.5 |
| `--pollers 400 --flood 100` | 583 ms | 1.1 s | 21.5 and 16 |
| `--pollers 2000` | 224 ms | 16 s | 27 and 19 |
| `--pollers 10000` | 559 ms | 50 s, and most were never answered | all |

**Polling misses its aim of 250 ms by far.** The time goes to the workers, and has not been profiled.

**100,000 subscribers have no figure at the full rate.** That run's sampled check failed, because the benchmark did not tell the sample which rows a paced crowd had been shown.
At 30,000 subscribers the same check failed, while the full reference found the run exact, with a p99 of 1.3 s at a million events a second. [With the sample mended](ten-thousand-dashboards.md#measurements), such runs are exact.

In a build with assertions on a very busy host, 100,000 on one gateway at 300,000 events a second had a p99 of 1.8 to 2.0 s in steady seconds.
It was 9 s in the first second, and **14 s when they all reconnected**. The 400 dashboards beside them had a p99 of 3 s over that run.
