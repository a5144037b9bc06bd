# The main job on separate machines, with Kafka

**Decision.** The log should not be redesigned next. Kafka takes a fifth to a third of the CPU time, and about a third of the median staleness. It is the reason that `peaks` misses 250 ms,
and a broker is the only machine whose loss costs over 5 s. But `task_peaks` misses by far without Kafka, and at 20M events a second the log's floor is a twentieth of the p99. Those tails are the engine's, and come first.

All three targets were **missed**. Every run that has a figure here was exact.

| target | result |
|---|---|
| A p99 of 250 ms at 2M events a second | `peaks` had 293 to 611 ms in six runs, and `task_peaks` 543 to 759 ms in four. |
| Every second under 5 s when a machine falls silent | A broker cost 4.6 to 18.9 s. Each other role cost at most 4.2 s. |
| A p99 of 1 s at 20M events a second, for ten minutes | The rate was held, with a p99 of 2,335 ms. At 10M and without a range, it was 587 ms. |

## The questions

One host cannot answer these. Its three brokers share one disk, its network has no delay, and a killed process closes its connections, which a lost machine does not.
At 20M events a second, [the workers and routers fill its 32 cores](stages-of-staleness.md#twenty-million-events-a-second) before Kafka gets any.

| question | the smallest cluster that we expect to answer it |
|---|---|
| Is p99 at most 250 ms at 2M events a second on 200 workers, with fsynced, replicated Kafka and an S3 server? | About 84 cores: ten machines for workers, three for brokers, two each for gateways, routers and coordinators, one for S3 and one for the benchmark. |
| Does every second stay under 5 s when a whole machine of each role falls silent? | The same. It has one machine of each role to spare, and a worker's machine is a tenth of the workers. |
| Are 20M events a second held for ten minutes with p99 under 1 s? | About 300 cores. A machine's link carried about 130 MB/s [before](ten-machines.md), and the brokers must take in 1.5 GB/s. |
| How much of the staleness and of the cost is Kafka's? | Both, with the first also run on the embedded log. |

## The machines

They were AMD EPYC VMs, whose speed differs up to twofold. Their traffic goes through tunnels that use their own cores. A round trip took 2 to 3 ms, and a machine could send 90 to 360 MB/s.
An fsync took about 1 ms. Kafka kept three fsynced copies, under its guard. The store was MinIO, with objects spread over its servers.

Each cell gives machines × cores, and then the cores that the role's processes used.

| role | 2M: `peaks`, `task_peaks` | 10M: `peaks` | 20M: `peaks` with a range |
|---|---|---|---|
| workers | 10 × 4: 3.7, 8.9 | 15 × 4: 13.4 | 25 × 4: 31.8 |
| gateways | 3 × 4: 2.8, 3.8 | 11 × 4: 6.3 | 14 × 4: 7.4 |
| routers | 4 × 2: 1.4, 1.4 | 12 × 2: 4.1 | 16 × 2: 6.6 |
| coordinators | 2 × 2: 0.3, 0.3 | 1 × 4: 0.3 | 2 × 2: 0.4 |
| **brokers** | 3 × 4: **4.2, 4.0** | 12 × 4: **13.1** | 16 × 4: **16.1** |
| S3 | 3 × 4: 0.3, 0.2 | 3 × 2: 1.3 | 3 × 4 and 3 × 2: 2.4 |
| benchmark and senders | 1 × 8 and 4 × 2: 3.2, 3.1 | 1 × 8 and 11 × 2: 6.0 | 1 × 8 and 15 × 2: 8.1 |
| tunnels, and all else on the VMs | 12.5, 13.1 | 39 | 60 |
| all | 104: 28, 35 | 216: 83 | 312: 133 |

Clocks were set together before each run. A sender's then drifted from the benchmark's by up to 8 ms in two minutes, and 33 ms in ten.
Each run is this command with a new seed, and `generate` on the senders. The reference compared 125,000 to 310,000 sampled rows in each.

    skewproof bench --cluster cluster.json --feed lifecycle --sample-above 0 --load-machines N --start-at T

## Two million events a second

These are runs of b12426b5 with `--seconds 120 --shift-every 30 --retention 1m --check-rows 100000`, after 20 s of another feed had warmed the brokers' JVMs. The 200 workers were ten processes.
In the first set of VMs, two brokers each had about 0.4 of a core stolen. So we repeated the runs on a second set, which we picked for having little stolen time.

| VMs | view | p50, ms | p99, ms | the log's floor: p50 and p99, ms |
|---|---|---|---|---|
| first set | `peaks` | 231, 225, 195 | 611, 523, 491 | 62 to 70, and 113 to 180 |
| | `task_peaks` | 265, 254, 227 | 759, 639, 575 | 60 to 69, and 110 to 155 |
| second set | `peaks` | 137, 126, 138 | 303, 337, 293 | 39 to 42, and 63 to 71 |
| | `task_peaks` | 152 | 543 | 40 and 66 |

## Kafka's share

We replaced Kafka with the embedded log, on one broker's machine. That is also fsynced, but has one copy, so it is about the best that any new log could do. Each run without Kafka is a single one.

| | with Kafka | with the embedded log |
|---|---|---|
| `peaks` on the second set: p50 | 126 to 138 ms | 92 ms |
| its p99 | 293 to 337 ms | **172 ms** |
| `task_peaks` at eb9b9139: p50 | 180 ms | 122 ms |
| its p99 | 563 ms | **495 ms** |
| the median age of a cut when all routers have it | 17 ms | 4 ms |
| when all cells have applied it | 51 ms | 32 ms |
| when it is published | 90 ms | 58 ms |
| the log's cores | 4.0 | 0.54 |

The two runs of `task_peaks` also differed in their S3 server and in the number of routers' machines, and their clocks drifted by up to 10 ms.

Kafka's cost follows requests more than bytes. A broker used about one core at every rate, so ten times the feed took four times the CPU time. A new log with three copies might save 2.5 of the 13 to 19 cores that the service uses at 2M.

## Losing a machine

In a run of `task_peaks` on the first set, a machine was cut off, lost power 12 s later, and came back after 4 s more. A gateway stayed away for 24 s. Only brokers and the S3 server kept their files.
The view grew to 13 GB. Each cell is the worst second's p99, in seconds.

| machine | eb9b9139 | with the changes below | b12426b5 |
|---|---|---|---|
| the leading coordinator | 2.8, 2.9 | | 2.4 |
| an S3 server | no rise | | no rise |
| a gateway | **15.6** | 3.6 | 3.3 |
| a router's | **7.4** | 4.7 | 3.2 |
| its return | **8.5** | 1.1 | 1.3 |
| twenty workers' | **13.0** | 3.7 | 4.2 |
| a broker | **5.8** | **5.5, 5.3** | 4.6, **18.9** |
| a broker that is the active controller | **10.8** | | **7.1, 9.9, 11.6** |
| a broker's return | **6.5**, 4.9 | **9.7**, 1.4 | **10.2**, 3.9, 3.5, 3.0, **9.0** |

The changes went in together, but each acts on its own row, except that two of them act on a router's return.

**A gateway.** Producers sent new batches elsewhere after a second, but those already sent waited 15 s. Now a producer asks a silent gateway for `/healthz` on a new connection, and takes its batches back if
that gets no answer within a second (ab5b9c64). We rejected a shorter timeout on paper: while the log is slow, every batch would go from one gateway to the next for ever. Requests that count duplicates still wait 15 s, since a repeat would spoil the count.
The Python client still waits 70 s. Subscribers had [TCP keepalives](../docs/using/subscriptions.md#when-a-subscription-ends) in their URL in every run.

**A router.** Its successor reads its partitions again from the last checkpoint, and all versions wait. With two machines for four routers, one link carried up to 20 s of half the feed. We gave each router a machine, with the same eight cores in all.
A returning router took its share back at once, when the checkpoint was oldest, because the loss had cancelled an attempt. Under a heavy feed it now waits until one has just ended (d338aa66). Logging the duplicate filter
every second would remove most of that reading. We did not build it, because [a successor could then start past a running checkpoint](logged-filters.md).

**Workers.** The cause was our S3 server. One `s3s-fs` used 1.7 cores for 24 MB/s, and the rebuild took 10.4 s. With three MinIO servers it took 1.8 and 2.2 s.

**A broker.** In the first run a healthy router was evicted as stuck, because it was the last to find the new broker and the outage counted against it. Routers now get their 3 s again when versions resume (d338aa66), and none was evicted so in the later runs whose output we read.
The rest is not mended:

- The floor's probe waited 3.0 to 3.5 s, which leaves little of the 5 s. In the two last runs the probe itself failed. In one, electing a controller took 3.6 s, and the partitions had new leaders after 5.7 s.
- Thousands of batches were refused in each run. A producer then waits a second, and sends them again.
- The 18.9 s came when the view was already 8 s stale, just after we had removed 29 idle VMs from the network. We do not know why it was stale.
- A returning broker copied at 120 MB/s, and appends slowed meanwhile. `replica.fetch.max.bytes` of 1 MiB, in the middle column, did not help. A replication throttle of 70 MB/s kept every second under 2.1 s while it copied.
  But a stall of 9.0 s followed, about when it had caught up. That run also has the 11.6 s. We kept neither setting.

## Ten and twenty million

All are single runs of `peaks`, with `--grow` in proportion. Two of the gateways served the dashboards, and the others took the input. There were 48 partitions and 200 workers, or 36 and 210 at 10M.
The first three had the two changes above, on d7ab9588.

| rate | conditions | p50, ms | p99, ms | the floor's p99, ms | requests of the benchmark's own sender that were refused |
|---|---|---|---|---|---|
| 20M | 90 s, new brokers, the default `--in-flight` in each of 46 senders | 12,031 | 70,143 | 291 | 234,918 |
| 20M | 60 s, `--range 30s`, and from here on `--in-flight 160` | 695 | 3,535 | 123 | 4,948 |
| 20M | 75 s, no range | 423 | 1,863 | 118 | 0 |
| **20M** | **600 s**, `--range 30s`, 79a1233f, stages traced | 559 | **2,335** | 123 | 3,273 |
| **10M** | **600 s**, no range, b12426b5, 70 GB at the end | 196 | **587** | 103 | 0 |

**Retries can keep an overload going.** In the first run, senders sent three and a half times the feed, since a batch is refused only after it has crossed the network. That filled the gateways' links, and the cluster took in 15M a second while its workers' machines were three quarters idle.
Limiting what the senders have in flight to about what the gateways hold ended it, although the brokers were also warm by then. Records keep their scheduled times under that limit.

**The limit at 20M is the slowest router and worker in each version, and not any total.** No machine averaged more than 70% of its cores. In the first minute, the last router had a cut after 56 ms at the median and 267 ms at p90.
The last cell had applied it after 286 and 531 ms. Two of the 25 workers' machines were the last in 141 versions of 197. The median second's p99 was 1,175 ms, and the range steps every 2.5 s.

Twice, for about a minute, the lag passed 3 s, input was refused, and the worst second reached 22 s. The router that we watched routed almost nothing in most versions, and for 100 to 170 ms in a few. So we suspect
that its credit, which is a second's worth, runs out once a version takes most of a second. We did not confirm that. Checkpoints often took over 20 s in both long runs, and the store's disks were nearly full by the end.

## Wrong guesses, and spoiled runs

- We expected Kafka's bytes to be the limit at 20M. The brokers took in 1.25 GB/s on half their cores, and the floor hardly rose.
- We expected one machine to send the whole feed. It sent 1,339 segments again each second, and the p99 was 32 s. With four more senders it was 287 ms in a run of 60 s, both at 22415ca.
  That probably explains [the noisy cluster](ten-machines.md#the-clusters) of an earlier entry. We also replaced the benchmark's first VM, which had a core stolen.
- Five runs missed their starting time, and we stopped one by mistake in its first seconds.

## What to do next

1. Shorten the tail of `task_peaks`, which has a p99 of 495 ms on the fastest log that we have.
2. Find out why a backlog drains slowly at 20M, beginning with the routers' credit.
3. Have a channel slow its producer, instead of refusing batches that have already arrived.
4. Only then turn to the log. A quicker failover is worth most, and then taking the cut's trip through Kafka off each version's path, which is 13 ms.
