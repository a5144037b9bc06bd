# Results from several builds

These tables were [the performance page](../docs/performance.md) until its figures were [taken from one commit](figures-of-one-commit.md).
They mix builds and hosts, and most are single runs. Some are still the only measurement of their kind.

## The `lifecycle` feed

On this feed, in which jobs start and end and each new hot job has to be spread, **the engine does not yet meet its targets**. Unless they say otherwise, these runs had 200 workers, 2 million
events a second and 400 dashboards.

### On one host

These are single runs of 25 to 28 s on an otherwise idle 32-core virtual machine. The figures marked * are from the earlier commit 094e664, with one move instead of three. A sample of each one's answers was checked, and was exact.
[The journal](stages-of-staleness.md) has each role's share, and [`benchmarks/stages.py`](../benchmarks/stages.py) shows where a version's time goes.

    skewproof bench --feed lifecycle --seconds 25 --shift-every 8 --sample-above 0 --check-rows 1000 --workers 10 --worker-threads 20

| Processes × workers | `peaks`: cores | p99 | `task_peaks`: cores | p99 | Target |
|---|---|---|---|---|---|
| 10 × 20 | 4.1 | 112 ms | 6.8 | 193 ms | 4 and 5 cores, **both missed** |
| 200 × 1 | 6.8* | 120 ms* | 11.0* | 307 ms* | 7 and 9 cores, **the second missed** |
| 8 × 1 | 3.1* | 83 ms* | 3.7* | 96 ms* | 2.5 and 3.5 cores, **both missed** |
| 50 × 20 | 5.9* | 261 ms* | 10.3 | 771 ms | 300 ms, **the second missed** |
| 1,000 × 1 | 14.3* | 839 ms* | | | 2 s |

| Harder conditions, one run each | Result | Target |
|---|---|---|
| `task_peaks` on 10 × 20 with `--head-start 15m`, for 55 s | It began 13 s behind, and had caught up after 14 s. Each later second's p99 was 0.4 to 2.1 s. It used 14 cores, and was exact. | 150 ms, **missed** |
| The same in a new cluster, with `--announce-at 0` | The worst of the first ten seconds had a p99 of 907 ms. It was exact. | 400 ms, **missed** |
| `peaks` at 20 million events a second, with a range of 30 s | It took in 18 million a second until the range was full, and then 10 million. Its answers were not checked. | **missed** |

With 18,000 more subscribers on eight gateway threads, their p99 was 1.6 to 1.9 s for `peaks` and 3.4 to 3.6 s for `task_peaks`, in one run each. That **misses the target of 500 ms**.

400 dashboards that [poll](../docs/using/polling.md) `peaks`, with a range of a minute, had a p99 wait of 11 s in one run of 90 s. They also raised the subscribers' p99 from 0.5 to 2.9 s. That **misses the target of 200 ms**.

Those two runs are from before [the work on many readers](ten-thousand-dashboards.md#measurements), which has later figures. Ten thousand dashboards that poll still wait for many seconds.

### On half of a busy host

These are the latest runs, one of each. They had 16 cores, and shared their disk with other work. [The journal](one-busy-host.md) has the commands. All were exact.

| What was measured | Commit | Result | Target |
|---|---|---|---|
| `peaks` for ten minutes | 8d8b42f | The p99 was 1,471 ms, and 715 ms in the last minute. | 2,000 ms |
| Killing a tenth of the workers, for `peaks` with a full range of five minutes | 8d8b42f | The worst second's p99 was 2,959 ms. From 13 s after the loss, every second's was under 2 s. | within a minute |
| `task_peaks` for 15 minutes | b267618 | The p99 was 2,399 ms, and 2,879 ms in the last minute. Six of the first 600 seconds were over 2 s. | 2,000 ms, **missed** |

With four workers at 500,000 events a second, 400 dashboards that poll waited at most 28 ms at p99, and a subscriber's p99 stayed at 0.14 s.

### On ten machines

These are single runs at 2 million events a second with 400 dashboards, and 200 workers on ten 4-core virtual machines. The other roles had machines of their own. All but the
first three ran on machines that were short of CPU time or bandwidth, and on which the p99 of an ordinary second was 0.8 to 2.8 s. [The journal](ten-machines.md) has the commands and the causes.

| What was measured | Result | Target | Answers |
|---|---|---|---|
| `peaks` over tables, with a range of a minute, for 50 s | The p99 was 293 ms. | | exact |
| The same with a range of ten minutes, for 30 minutes | The p50 was 142 ms and the p99 1,071 ms, which the range's steps set. Memory peaked at 1.10 times its median. | 250 ms, **missed**; 1.2 times | not checked |
| `task_peaks` without a range, for 15 minutes | The p99 was 4,255 ms for the overall top 50, which fell behind after twelve minutes, and 651 to 763 ms for the other dashboards. | 200 ms, **missed** | exact at two versions; the end was not checked |
| Losing a tenth of the workers five times, with 26 to 38 GB of state | The worst second's p99 was 7.5 to 11.6 s, and some input was refused. | 5 s, **missed** | exact |
| The same three times, with `replicas = 2` | It was 2.7 to 15.4 s. | 1 s, **missed** | exact |
| The same twice, for `peaks` with a range of five minutes | It was 2.8 and 5.9 s. | 5 s, **missed once** | exact |
| Killing every node, with 33 GB of state and no input flowing | Reads were answered again after 25 s. | 30 s | the same count and sum |
| Two more views, chained on `peaks` | Their p99 was 2,591 ms, while that of `peaks` was 2,367 ms. | 400 ms, **missed** | exact |
| 400 more views | The cluster took in under half of the feed. | **missed** | not checked |

## How to read the rest of this page

The figures below were measured on **several earlier builds**, and have not been repeated on this one. Most are single runs. They
used the `corvane` feed and its variants, which are **easier than `lifecycle`**: their jobs never end, and in `corvane` the next hot
job is usually spread already, so that no state has to move. The answers of the clusters were checked on samples of keys.
[The journal](early-results.md) has the full tables, with their commits and commands.

## Separate machines

Workers ran on 200 one-core AMD EPYC virtual machines, whose hosts were busy with other tenants. Gateways, routers, coordinators and
6 to 12 Kafka brokers had machines of their own, and Kafka kept three fsynced copies. There were 400 dashboards, and each run lasted
two minutes or a little more.

| Workers | Events a second | Conditions | p99 of `peaks` | p99 of `task_peaks` | Target |
|---|---|---|---|---|---|
| 200 | 2 million | | 299 ms | 377, 683 and 983 ms | 500 ms, **missed in two of three runs of `task_peaks`** |
| 200 | 2 million | Each worker's link was capped at 20 Mbit/s. | 375 ms | 947 ms | 2,000 ms |
| 1,000 | 2 million | One machine, with five workers, was lost half way. | 751 and 2,511 ms | 907 ms | 2,000 ms, **missed in one run** |
| 200 | 10 million | There were more routers and gateways. | not run | 811 ms | |
| 200 | 15 million | The same. | **not sustained** | not run | |

Where a row has several runs, they differed in their builds and machines, and the best was the last. Two builds before these gave
351 and 743 ms for `peaks` in the first row. At 15 million events a second, the Kafka brokers were the busiest machines, and a third of all
requests were refused towards the end.

## One host

These runs used one virtual machine with 32 AMD EPYC cores and 128 GiB, and the embedded log. Unless a row says otherwise, there
were 200 workers, 2 million events a second and 400 dashboards.

| What was measured | Result |
|---|---|
| Ten minutes of the standard feed | The p99 was 103 ms for `peaks` and 121 ms for `task_peaks`. The busiest worker got 1.11 and 1.20 times the mean. |
| Killing a worker, a router, a gateway and the leading coordinator in turn | The worst second's p99 was 639 ms. |
| Killing Kafka's active controller, with three brokers on the same host | Staleness reached 5.3 s, and was under 2 s again after about 5.5 s. |
| Moving 2.4 GB of state, with 32 workers at 1 million events a second | It took 6.4 s while input flowed, and the longest pause between versions was 440 ms. |
| Throughput under skew, with 64 workers limited to 2% of a core each | `peaks` took in 101% of what it did on a uniform feed. `task_peaks` took in 74%, which **misses the target of 85%**. |
| A plain hash partitioning, under the same limit, on an earlier build and a loaded host | Both views took in 4% of what they did on a uniform feed. Hashing on the machine instead gave 64% for `peaks` and 3% for `task_peaks`. |
| Balance on the `roaming` feed | The busiest worker of `task_peaks` got 2.21 times the mean, so it was **not balanced**. |
| The cost of [security](../docs/operating/security.md) | An event took 10 to 19% more CPU in three pairs of runs, which **misses the target of 5%**. |

## Nexmark and TPC-H

Events for each second of the whole cluster's CPU time, with three workers on four cores, 5 million events, and a subscriber to all rows. Flink 2.3 kept no log and delivered no rows.
[The journal](nexmark-and-tpch.md) has each query and the method, and [`benchmarks/suites.py`](../docs/changing/benchmark.md#nexmark-and-tpc-h) runs both suites.

| | three runs | target |
|---|---|---|
| Nexmark, geometric mean | 254,000 to 260,000, which is 1.0 times Flink's | 1.25 times: **missed** |
| Nexmark, furthest behind Flink | 0.38 to 0.48 times | a third |
| TPC-H, geometric mean | 467,000 to 528,000 | |
| TPC-H, slowest (Q17) | 117,000 to 157,000 | 200,000: **missed** |

## Against other engines

[These comparisons](races.md) time the join alone, in memory, by the events that it takes in for each second of CPU time.
We wrote the programs for the other engines ourselves. On these queries, no other engine has been compared as a whole cluster.

| Compared with | Query | Skewproof's speed |
|---|---|---|
| differential-dataflow, in the fastest form that we found | `peaks` | 8.9 to 10.4 times |
| | `task_peaks` | 7.4 to 7.8 times, which **misses the target of 8** |
| | triangles in a graph with hubs | 25 to 38 times, on a loaded host |
| | TPC-H Q3 and Q5 | 1.1 to 1.9 times and 1.2 to 1.3 times, on a loaded host |
| a Rust program written by hand for these two views | `peaks` and `task_peaks` | 0.62 to 0.71 times |
| Flink SQL | `peaks` and `task_peaks` | about 70 times, on a loaded host. This is not like for like, because Flink also parsed CSV and emitted every change. |

A whole Skewproof cluster, with its network, log and dashboards, did 1.2 to 1.7 times what differential-dataflow did in memory for a
second of CPU time. With Kafka's CPU time counted, it did 0.6 times. Both **miss the target of 2**, and those clusters were saturated, so
their rates could not be sustained.
