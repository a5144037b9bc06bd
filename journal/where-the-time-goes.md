# Where the time goes

**Decision.** Records now share the markers that reads append, and take the first that was begun after they came. That wait was the largest one that needed no new mechanism.
The rest is mostly three trips through Kafka and the time between cuts. The tail is whichever machine loses its cores.

The machines **mostly wait**. At 2M events a second the workers' cores are idle for 75 to 84% of the time, and at 20M for 71%. At 2M the median is six or seven times the limit, so the aim of twice the limit is **missed**.
So are the targets for a p99 of 250 ms at 2M, and of 1 s at 20M. Every run that has a figure here was exact.

## The questions

One host cannot answer these. Its brokers share a disk, its network has no delay, and its machines cannot differ.

| question | the smallest cluster that we expect to answer it |
|---|---|
| At 2M events a second on 200 workers, with Kafka and S3, which phase has the median and the p99, and what were its machines doing? | The 104 cores of [the last visit](machines-and-kafka.md#the-machines), so that the two can be compared. |
| What stops 10M and 20M events a second, 1,000 workers, and hotter keys? | About 310 cores, as then, for a few minutes. |

## The table

These are single runs of d37afd92, which is 82c89c89 with the change above. Each had 400 dashboards, 200 workers and a hot job that moved. A pair of figures is the median and the p99, in ms.

| | `peaks`, 2M | `task_peaks`, 2M | `peaks`, 20M |
|---|---|---|---|
| **Staleness** | **153, 327** | **167, 1,383** | **417, 1,631** |
| The hardware's limit | 25, 37 | 25, 37 | 27, 39 |
| The log's floor, as probed | 41, 96 | 37, 67 | 38, 76 |
| The median second's p99 | 233 | 270 | 947 |
| *Before the cut* | | | |
| A producer waits to send, by the feed's definition | 13, 25 | 13, 25 | 13, 25 |
| The longest wait that a marker ends | 29, 72 | 26, 62 | 58, 130 |
| From packing a router's newest entry until its cut | 24, 88 | 20, 83 | 41, 198 |
| The same for its oldest | 74, 171 | 66, 145 | 189, 1,174 |
| *After the cut: when half the machines / 90% / the last had finished* | | | |
| Routers have the cut and its records | 16, 53 / 17, 57 / 17, 57 | 14, 39 / 15, 44 / 15, 44 | 31, 86 / 35, 94 / 40, 112 |
| They have routed them | 21, 60 / 24, 66 / 24, 66 | 18, 43 / 22, 52 / 22, 52 | 40, 95 / 57, 115 / 68, 177 |
| A machine's first cell has applied them | 27, 72 / 29, 73 / 31, 84 | 25, 57 / 26, 58 / 28, 72 | 76, 196 / 78, 207 / 82, 216 |
| All its cells have | 31, 81 / 35, 84 / 39, 98 | 32, 65 / 37, 79 / 41, 127 | 84, 218 / 91, 237 / 99, 268 |
| Gateways have the first round's answers | 42, 105 / 44, 108 / 44, 108 | 44, 158 / 47, 184 / 47, 184 | 105, 297 / 106, 302 / 106, 302 |
| They have published | 44, 106 / 46, 113 / 46, 113 | 60, 281 / 71, 327 / 71, 327 | 107, 299 / 108, 303 / 108, 303 |
| *The workers' machines, from a cut until 90% have applied it* | | | |
| Waiting for the cut to cross the log | 53% | 43% | 45% |
| Waiting for routing | 17% | 17% | 29% |
| Waiting for frames, and applying one cell | 10% | 10% | 10% |
| Applying, and the share of their cores that then computed | 12%, on 25% | 20%, on 45% | 10%, on 32% |
| Waiting for other workers | 8% | 11% | 6% |
| *Cores' time in %: computing / kernel / sending / disk / stolen / idle* | | | |
| Brokers | 11 / 19 / 20 / 10 / 3 / 37 | 10 / 17 / 20 / 10 / 2 / 40 | 13 / 20 / 28 / 6 / 4 / 28 |
| Routers | 11 / 4 / 13 / 0 / 3 / 67 | 12 / 4 / 13 / 0 / 4 / 65 | 14 / 7 / 21 / 0 / 5 / 50 |
| Workers | 7 / 1 / 3 / 0 / 4 / 84 | 17 / 2 / 3 / 0 / 3 / 75 | 14 / 3 / 7 / 0 / 4 / 71 |
| Gateways | 14 / 5 / 19 / 0 / 6 / 54 | 18 / 6 / 20 / 0 / 6 / 48 | 8 / 4 / 15 / 0 / 8 / 62 |
| *Where the slowest tenth of versions lost most time, and the share of the last machine's cores that was stolen meanwhile* | | | |
| The cut's trip through the log | 34%, with 5% | 5%, with 14% | 24%, with 24% |
| Routing | 7%, with 8% | none | 34%, with 27% |
| Frames, and the first cell | 20%, with 26% | 3%, with 10% | 15%, with 27% |
| Applying | 20%, with 55% | 10%, with 55% | 18%, with 42% |
| The first round | 18%, with 31% | 12%, with 8% | 10%, with 1% |
| The second round, and publishing | 1%, with 21% | 70%, with 19% | none |

**The limit** is for any design that shows only replicated, fsynced records. A record waits for its producer, for up to 25 ms. It crosses the network eight times: to a gateway, a broker, a follower and back, a router, a worker, a gateway and a dashboard.
A crossing is half of the 2.4 ms that the quickest round trips took. Two fsyncs took 1 ms each [on such machines](machines-and-kafka.md#the-machines). Computing is [205 ns an event](cost-of-an-event.md), for 50 ms of the feed on the workers' cores: 0.5 ms at 2M, and 2.6 ms at 20M.

## Why the last ones were last

**Mostly, they were slower machines.** These are VMs, and their hosts take their cores away for seconds at a time. It was not more work: once settled, the busiest worker had 1.07 to 1.17 times the mean's records, and the worst second around a move of the hot job at 2M had a p99 of 371 ms. No node failed.

- In `peaks`, the machine that most often applied last did so in 30% of versions. It used the same 0.34 cores as the others, and had 0.57 stolen. When the cut was late, it was late for all routers, and the worst such seconds had a broker with 20 to 40% stolen.
- **`task_peaks` multiplies such a loss.** Its p99 is five seconds in which one machine of workers had 50 to 80% stolen. In the worst version that machine applied after 238 ms, but gateways published after 1,398 ms. In the slowest 1% of versions they were 57% idle, so they were waiting for its answers.
  Outside those seconds, one gateway with 0.49 cores stolen was last in 57% of versions, and its threads queued for 1.9 cores.
- At 20M, the worst twelve seconds, with up to 4.2 s, had a broker with 20 to 50% stolen. Cuts were published within 220 ms at their worst point, so the records were waiting to enter the log.
  When a router or a worker was last, it also spent a quarter of its cores in the kernel. We suspect page faults, and did not profile them.

An earlier `task_peaks` on the VMs as we first got them had 383 and 1,975 ms. One gateway had 1.7 of its 4 cores stolen, and was last in 70% of versions. **For the table we picked VMs that had little stolen time.**

## The wait for a marker

A batch may not be appended until [a marker has confirmed its names](bug-writes-beside-alter.md). The cost of that had not been measured, and the floor's probe leaves it out.
At 82c89c89, `task_peaks` had 211 and 863 ms, but versions were published only 70 ms after their cuts. So we traced the time before the cut, in da2d70af, and found two faults.

- Reads and records each had a loop of markers. Kafka's client sends one request at a time, so the two took turns, and a marker took 33 ms where a cut took 14 to 22.
- A channel asked for its next marker only when the last had come back. By then another had left, so a batch could wait for four.

| `peaks` at 2M | run | staleness | the floor | a marker's trip |
|---|---|---|---|---|
| As it was, on new brokers with much stolen time | 20 s | 587, 1,191 | 83, 188 | 45, 233 |
| Take the first marker that was begun after the batch came | 20 s | 213, 505 | 56, 110 | 33, 82 |
| Begin one every 10 ms, without waiting for the last | 20 s | 189, 507 | 44, 75 | 33, 73 |
| No marker, which is **wrong**, and shows the most that can be gained | 20 s | 132, 242 | 43, 79 | |
| As it was | 120 s | 192, 431 | 39, 97 | |
| **One loop, and the first marker begun**, on other VMs | 120 s | 153, 327 | 41, 96 | 15, 40 |

Overlapping markers gained little, since they queue in the same client, and they nearly doubled their number. One loop appends about as many as two did. On the embedded log, reads only ask where the log ends, so records keep their own loop there.

We then ran old and new gateways in turn, for 20 s each, on one set of the noisier VMs. Old had medians of 273, 224 and 403 ms, and new 204, 267 and 236. Over the floor's median, that is 226, 179 and 331 against 148, 190 and 181.
The p99s were 467, 1,183 and 887 against 551, 1,055 and 587. So the marker's trip is surely halved, and the median probably gains 40 ms. **No gain in the p99 has been shown**, and we could not time the two parts apart.

## The limits

| what we pushed | staleness | what stands in the way |
|---|---|---|
| `peaks` at 10M, for 40 s on new brokers | 359, 959 | Brokers. Their machines were only 24% idle, and they used 29 cores while their JVMs warmed up. Workers used 9. |
| `peaks` at 20M, for 60 s. No input was refused. | 417, 1,631 | Brokers again, at 28% idle and 21 cores. The oldest entry of a cut was 189 ms old, against 74 at 2M. Fourteen gateways appended about 400 markers a second, and a cut's trip took 40 ms instead of 17. |
| `task_peaks` on 1,000 workers, as ten processes, for 40 s | 703, 2,863 | The cost for each cell. Applying took 65 ms instead of 12, and the second round 143 instead of 22. There were 2.9 copies of each record. |
| The same with `--feed one-task`, for 30 s | 347, 1,967 | The first plan. Replacing it took 2.4 s, and entries waited over a second for their cuts. After the first five seconds the p99 was 799 ms. |
| The same with `--feed burst`, which is 10M for 10 s, 85% of it hot | 6,207, 26,495 | It took in about 4M a second, refused input, and had nearly caught up 20 s later. We do not know the first cause: one of its three brokers had 1.5 cores stolen, and so had a machine of workers. |

The last three ran on the noisiest VMs, and the benchmark's own had up to 43% stolen. Take them as upper bounds. We did not run 20M for ten minutes, and `task_peaks` at 10M missed its starting time.

Cuts are 50 ms apart, so halving that could gain 12 ms, for [more CPU time](cost-of-a-version.md). We did not try it here. The rest needs new mechanisms:

1. **Three trips through Kafka**, one after another, for the marker, the entry and the cut. Each takes about 15 ms, where the hardware needs 7. [Fences](fences.md) have since taken the first out.
2. **A version needs every machine.** With 30 of these VMs, one is nearly always short of cores. Only [second copies](replicas.md) of cells, and dashboards that leave a slow gateway, avoid that.
3. **The second round of `task_peaks`**, which is a third of its time after the cut, and 70% of its slow versions.

## The method

The 2M runs had the machines of [the last visit](machines-and-kafka.md#the-machines), with one node on each. The 20M run had 16 brokers, 14 gateways, 20 machines of workers and 3 of MinIO, with 4 cores each, and 16 routers and 14 senders with 2. Two of its gateways served the dashboards.

    skewproof bench --cluster cluster.json --feed lifecycle --view VIEW --seconds 120 --shift-every 30 --retention 1m \
        --sample-above 0 --check-rows 100000 --load-machines 5 --start-at T

At 20M the flags were `--rate 20000000 --grow 10 --in-flight 160 --seconds 60 --shift-every 20 --retention 10s --check-rows 1000`, on 15 load machines. The three runs compared 137,000 to 156,000 rows each.

[`sample_machine.py`](../benchmarks/sample_machine.py) read the kernel's counters on every machine, every 10 to 50 ms. [`time_table.py`](../benchmarks/time_table.py) lays the nodes' traces over those. Both were on in every run. Clocks were slewed throughout, and in the run that we checked, 99% of readings were within 1 ms.

- *Sending* is the time of other processes and of interrupts, which is nearly all the tunnels that carry these VMs' traffic. *Kernel* is the node's own system time, with its sockets and page faults.
- The kernel counts cores' time in ticks of 10 ms, so a share of a few short phases is rough.
- With four routers or three gateways, 90% of the machines is all of them. A version that every gateway passed over is left out, which was up to 5% of them at 2M and 25% at 20M.
- Two steps are not traced: from a batch's marker until it is packed, and from publishing until a dashboard has read it.

Several more runs were spoiled, because they missed their starting time or met the streams of one that had. We also lost the gateways' traces of the old `peaks`.
