# The `lifecycle` feed on ten machines

**Decision.** After a loss, a scan gets a share of each version's time, the surviving cells go on reporting their changes while the lost ones are rebuilt, and
the plan is left alone for 3 s afterwards. Dashboards now resume 0.3 to 0.6 s after the cells are back, and the last top-N within 1.6 to 3.1 s. **The worst second
at a loss was still 7.5 to 11.6 s, against a target of 5**, and 3.5 to 6 s of that is the rebuild. With tables, the main job keeps up for 40 minutes, but **its p99 is 1.1 s against a target of 250 ms**.

This entry also records every run of that day, the failed ones too. Each is a single run.

## The clusters

There were two clusters of AMD EPYC VMs, with traffic through tunnels. Each had ten 4-core VMs with 20 workers each, two for gateways, two for four routers and
the coordinator, four 2-core S3 servers (`s3s-fs`), and an 8-core VM for the benchmark. Several targets are stated for one host, and these runs stand in for it.

- **The calm cluster** had the embedded log on a 4-core VM. The feed's records were acknowledged about 30 ms after they were due.
- **The noisy cluster** had three Kafka brokers of 3 cores, or the embedded log on one of those. Up to 14% of its workers' time was stolen. With Kafka, acknowledgements ran 0.1 to 1.6 s behind
  the feed, and the median second's p99 was 1.1 to 2.8 s. We first blamed the routers' credit, which shrinks during a migration, until the benchmark's progress showed
  that the wait came before the log. The benchmark's VM had sent 130,000 segments again. Fewer, larger requests did not help, and we did not find the cause. **All its figures include this.**

Every run is `skewproof bench --cluster cluster.json --feed lifecycle` at 2M events/s with 400 dashboards, in a release build unless it says otherwise. A local change to `bench` printed
the figures before checking the answers. Another logged the gateways' slow rounds.

## Losing a machine

[Since scans stopped holding back versions](replicas.md#one-copy-against-two), a loss had cost 11 to 25 s. The gateways' logs show three waits after the cells are back.

| wait | cause | change |
|---|---|---|
| A top-N scans each new cell, in about ten pages. | It got one page in each round, and each round also waits for all 200 cells. | After the other selections have been published, scans get rounds of their own for as long as those took, from 50 to 500 ms. |
| The first round took up to 2.9 s. | The 180 survivors had to show every watch all the changes since the loss, although they had been half idle meanwhile. | They are asked four times a second while the rebuild lasts (`Standing::keep_up`). Nothing is opened or published, so [the old livelock](recovery-under-load.md) cannot come back. |
| A migration began within 0.2 s of three recoveries in five, and took 3 to 5 s. | The pause before planning counted from the eviction, and had passed. | It now also lasts 3 s from the recovery's end. |

We only reasoned about two other options. Larger pages need no clock, but every selection waits for each page. Sending the ordinary rounds during a rebuild needs no new
method, but each attempt would open every unsettled search again in every cell.

The runs are `--view task_peaks --preload 130000000 --retention 2m`, on the noisy cluster, with 26 to 38 GB in one copy. Machines lost power or were paused in turn, 30 to 50 s apart, and returned after 12 s.

| build | log, copies | rebuilds, s | from there to the first answers, and to the last | the worst second at each loss, s | refused | answers |
|---|---|---|---|---|---|---|
| f09ffc2 with the scans' share; `--seconds 200 --seed 104` | Kafka, 1 | 4.6, 5.1, 5.6, 4.4, 4.0 | 1.1 to 3.0 s, and 2.4 to 5.5 s, at three losses | 14.7, 10.8, 12.9, 8.4, 7.7 | 8,349 | exact |
| all three changes; `--seconds 200 --seed 106 --send-every-ms 100` | Kafka, 1 | 4.9, 3.5, 6.0, 4.1, 4.2 | 0.3 to 0.6 s, and 1.6 to 3.1 s | 8.6, 7.6, 11.6, 7.5, 11.5 | 2,043 | exact |
| the same; `--seconds 150 --seed 107 --send-every-ms 50 --replicas 2` | embedded, 2 | | | 2.7, 15.4, 5.2 | 17,412 | exact |
| f09ffc2 in a development build, on the calm cluster | embedded, 1 | 20.6 | never | the run failed | | not checked |

There is no run of a release build without the scans' share, so its gain on these machines is not known. The last row is no baseline: that build could not serve the dashboards even before the loss.

- **The store seems to set the rebuild's time.** The one server that we watched sent 60 to 130 MB/s during three rebuilds, which is about what its tunnel carries. Routers had finished in 1 to 1.9 s.
- **Two copies do not fit on 40 cores.** Twice, the subscriptions were all back within about 2 s of changing copies. But making 40 new copies then overloaded the workers, and live ones were left behind too. The
  15.4 s came while copies were being made, and the view was already over 3 s stale before that machine was paused.
- **Reliefs for small gains seem to cost more than they save here.** One began every 10 to 20 s, promised a 1.1 or 1.2-fold gain, took 2 to 8 s, and had every top-N scan the replaced cells. We did not change the planner.

**Every node at once.** After the second run, with no input flowing, we killed all workers, routers, gateways and the coordinator, and started them 1.5 s later. The first read of the 33 GB view
was answered **24.9 s** after the kill, against a target of 30. Its 70,437,405 rows and the sum of their `matches` were as before. The four servers sent about 350 MB/s of a 5.7 GB checkpoint.

**With a range.** `--view peaks --range 5m --retention 2m --seconds 120 --seed 105 --send-every-ms 50` had 15 GB, on Kafka, in the first row's build. A loss of power cost **5.9 s**
in the worst second, against a target of 5, and killing a machine's workers cost 2.8 s. The rebuilds took 2.4 and 2.0 s. Seconds without a loss reached 3.8 s. It was exact, and 2,036 requests were refused.

## Tables

`--view peaks --tables`, on the calm cluster. [The earlier miss](tables.md#at-full-rate-a-miss) was probably due to the development build more than to the starved host: on these VMs too that build took in only half of the feed.

| run | p50 | p99 | after a step | cores: workers, all | answers |
|---|---|---|---|---|---|
| `--range 1m --seconds 50 --seed 101` | 124 ms | 293 ms | 181 to 369 ms | 11.7, 16.6 | exact |
| `--range 10m --retention 2m --seconds 1800 --seed 103` | 142 ms | **1,071 ms** | **759 to 2,351 ms** | 12.6, 17.5 | **not checked** |

The reference needed 7 to 10 minutes on 8 cores for a run of 600 to 700 million records, and we stopped it on this one of 4,900 million. Nothing was refused in the long run, through 15 moves of the hot job.

| in each ten minutes | first | second | third |
|---|---|---|---|
| the median second's p99, by five minutes | 240, 261 ms | 246, 301 ms | 289, 299 ms |
| peak resident memory, for 17 GB of state | 51.1 GB | 52.5 GB | 54.9 GB |
| peak of the log | 7.7 GB | 7.6 GB | 7.7 GB |
| peak of the checkpoints on one server of the four | 2.8 GB | 3.0 GB | 3.4 GB |

Memory's peak was 1.10 times its median, which meets the target of 1.2, and the log is flat. **Memory and checkpoints were still creeping up**, and we do not know whether that ends.

**The steps set the p99.** Every 50 s one round took about a second. In three that we looked at, the cells needed 0.4 to 0.8 s to answer, and the gateway 0.1 to 0.3 s more to publish. With steps of 5 s, the p99 after one was about a quarter as long, so
[shorter steps](expiry.md#why-a-step-is-not-prepared-ahead) are the first thing to try. They cost panes.

Profiles and reading led to two small changes, whose gains we did not measure apart. Every release build here has the second, and all but the short run above have the first. A router looked through a table's 1,000 hot-key splits once for each of its cells, at every version. And because a
range's filter can fail, every read of a view with one asked all 200 cells for errors. A record that fails by itself goes to one cell, so only that one is asked now.

## Fifteen minutes without a range

`--view task_peaks --retention 2m --seconds 900 --seed 110`, at 892b5c3 on the calm cluster, grew to 30 GB through seven moves, and refused nothing. The versions sampled at 28% and 53% of the run were exact, and we stopped the reference there.

| dashboards | p50 | p99 |
|---|---|---|
| one machine, or one job's top 20 | 147 ms | 651 ms |
| the hot job's top 20 | 188 ms | 763 ms |
| the overall top 50 | 198 ms | **4,255 ms** |

The target is 200 ms, and **the overall top 50 drifts**: p99 was 1,575 ms in the second minute and 5,343 ms in the last. For each three minutes, the median second's p99 was 539, 531, 235, 429 and 3,951 ms.
After twelve minutes a selection moved to a [lane apart](lanes.md), whose rounds soon averaged 1.9 s, while the shared lane's took under 0.1 s. We suspect the [near ties](near-ties.md) in `matches`, but did not profile it.

Balance held. A move was spread within 3 s, settled imbalance was 1.25, and the busiest worker had 1.38 times the mean CPU time and 1.08 times the mean state.

## Many views

Both ran on the noisy cluster with the embedded log, for 60 s.

- **`--view peaks --team-views 2 --team-mix chained --seed 108`**, at 892b5c3, was exact. The two views above `peaks` had a p50 of 431 ms and a p99 of **2,591 ms**, against a target of 400. `peaks` itself had 287 and 2,367 ms,
  so the chain added about 150 to 250 ms. There were 5,155 refusals. An earlier run hung, because the benchmark could not follow a view with a text column.
- **`--view both --team-views 400 --seed 109`**, at 518f908, **did not keep up**. With four routers, which were 70 to 80% busy, 48 million of the 120 million records were visible after 83 s. With sixteen,
  seven of them on workers' VMs, it was 34 million after 60 s, and the VM that we watched was up to 94% busy. Combining and encoding rows headed the routers' profile. We stopped both runs unchecked.

## Dashboards that poll

`--view peaks --range 1m --seconds 40 --seed 111 --pollers 400`, at 892b5c3 on the calm cluster, **was overloaded at first**. From 20 s on, every panel's wait had a p50 of about 8 s and a p99 of 9 to 10.6 s, and none went unanswered.
Subscribers had a p99 of 3,279 ms early in the run and 511 ms late, and workers used 22 cores. The pollers start with the measured time, so a run this short may show only their first backlog. The reference of the previous
run shared the benchmark's VM, at the lowest priority. The three samples taken during the run were exact, and we stopped before the last check.
