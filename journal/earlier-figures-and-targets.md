# Earlier figures, and their targets

These figures were the manual's page on performance up to 82c89c89. Most are from builds before the release fed8c1fc, and each stands beside the target that we had set for it.
They moved here because a user needs today's figures, and not our targets or the runs of older builds. [Performance](../docs/performance.md) has those of this release.

## On one host

These figures are from commit fa769754, on a quiet virtual machine with 32 AMD EPYC cores and 128 GiB, and the embedded log. Unless a row says otherwise, there were 2 million events a second,
400 dashboards, and 200 workers as ten processes. Each run had a new seed, and was exact on a sample of its rows. Cores are those of all roles together, without the benchmark's own.

**A figure without a range is from a single run**, and no run was measured for more than a minute. [The journal](figures-of-one-commit.md) has every run, with each role's share. Each table adds its flags to this command:

    skewproof bench --feed lifecycle --seed SEED --sample-above 0 --check-rows 1000 --view VIEW --workers 10 --worker-threads 20

### A young view

The flags are `--seconds 25 --shift-every 8`, which give three moves of the hot job.

| Processes × workers | View | Runs | p99, ms | Worst second's p99, ms | Cores | Target |
|---|---|---|---|---|---|---|
| 10 × 20 | `peaks` | 3 | 117 to 127 | 156 to 161 | 4.2 to 4.5 | 4 cores, **missed** |
| | `task_peaks` | 3 | 203 to 229 | 273 to 309 | 6.7 to 6.9 | 5 cores, **missed** |
| 200 × 1 | `peaks` | 3 | 120 to 138 | 159 to 237 | 6.9 to 7.2 | 7 cores, **missed in two** |
| | `task_peaks` | 2 | 244 to 303 | 415 to 489 | 10.3 to 10.5 | 9 cores, **missed** |
| 8 × 1 | `peaks` | 1 | 96 | 202 | 3.1 | 2.5 cores, **missed** |
| | `task_peaks` | 1 | 158 | 226 | 3.9 | 3.5 cores, **missed** |
| 50 × 20 | `peaks` | 1 | 301 | 467 | 6.6 | 300 ms, **missed** |
| | `task_peaks` | 1 | 751 | 831 | 11.5 | 300 ms, **missed** |
| 1,000 × 1 | `peaks` | 1 | 551 | 707 | 13.9 | 2,000 ms |
| | `task_peaks` | 1 | 7,583, with input refused | 8,383 | 22.9 | 2,000 ms, **missed** |

On 10 × 20, the settled imbalance was 1.09 to 1.14, against a target of 1.3. Resident memory was 4.3 to 4.4 GB for the 1.3 GB of state in `peaks`, and 5.6 to 5.7 GB for the 2.3 GB in `task_peaks`.
Both **miss** the target of 1.3 times the state plus 2 GB, by about 0.6 GB.

### Harder conditions

| Conditions | Flags | View | p99, ms | Worst second's p99, ms | Cores | Target, ms |
|---|---|---|---|---|---|---|
| A view that is 15 minutes old | `--head-start 15m --retention 2m --seconds 60 --shift-every 60` | `peaks` | 675 | 1,071 | 5.9 | 150 and 400, **missed** |
| | | `task_peaks` | 623 | 1,335 | 15.1 | the same, **missed** |
| Tables and a full range | `--tables --range 10m --head-start 10m --seconds 55 --shift-every 60` | `peaks` | 687 | 895 | 9.5 | the same, **missed** |
| A new cluster, to which every machine reports at once; three runs | `--announce-at 0 --seconds 10` | `task_peaks` | 511 to 619 | 515 to 619 | 7.8 | the same, **missed** |
| 20 million events a second | `--grow 10 --rate 20000000 --range 30s --seconds 20` | `peaks` | 38,655 | 40,447 | | 1,000: **the rate is not held** |

At commit 0991a57f the old `task_peaks` had a p99 of 333 to 417 ms on 9.1 to 9.8 cores, in [three runs in turn with fed8c1fc](late-multiplication.md#in-turn-with-fed8c1fc). A young one was about 40 ms staler than at fed8c1fc.

### State beyond memory

The target is a p99 of 250 ms for `task_peaks` with 600 million tasks, on workers with 12 GB in all. **That has not been shown**, because [so large a load](frozen-rows-under-load.md) has not yet finished in the time that it was given.
With 150 million tasks and 5 GB, the view kept up with the feed, and was 0.2 to 1.4 s behind at four readings. [That run](figures-of-one-commit.md#state-beyond-memory) was stopped before it gave a p99 or checked its answers.

### Losing workers

    benchmarks/losses.py --feed lifecycle --seed SEED --sample-above 0 --check-rows 1000 --pause-for 5 FLAGS -- --workers 10 --worker-threads 20

The view is `task_peaks`, with up to 4 GB of state. Each event involves a tenth of the workers. No input was refused.

| Flags | Event | Worst second's p99, ms | Target, ms |
|---|---|---|---|
| `--seconds 58 --kill-at 31 --pause-at 41 --add-at 50` | Killed | 1,567 | 3,000 |
| | Paused | 1,743 | 3,000 |
| | Added | 285, in the next 8 s, during which no state moved | 1,000 |
| `--seconds 24 --replicas 2 --kill-at 8 --pause-at 18` | Killed | 535 | 500, **missed** |
| | Paused | 655 | 500, **missed** |

After every node was killed and the workers' disks were emptied, answers returned in 2.2 and 1.9 s. The store got 5.4 and 4.4 writes a second in these two runs, against a target of 5.

### Many views and readers

The main view is `peaks`, and all runs have `--shift-every 12`, or 8 with sinks. Those with team views have `--workers 4 --worker-threads 6 --routers 4`.

| Flags | Result | Target |
|---|---|---|
| `--seconds 40 --team-views 400` | The main view's p99 was 607 ms. The median team view's was 1.6 s and the worst's 4.7 s, and 90 were over 2 s. | 250 ms and 2 s, **both missed** |
| `--seconds 40 --rate 200000 --shrink 10 --team-views 4000 --team-mix varied --team-range 1m --check-team-views 100` | The main view's p99 was 863 ms. The median team view's was 2.8 s, and 3,459 were over 2 s or not ready. The host was overloaded. | 250 ms, and 2 s for 99%, on 16 cores, **all missed** |
| `--seconds 30 --subscribers 100000` | The p99 was 4.0 s, on 7.1 cores. It was 1.2 to 2 s except just after subscribers connected or reconnected. | 2 s, **missed**; 6 more cores |
| `--seconds 45 --pollers 10000` | A panel's p99 wait was 911 ms, and the 400 dashboards' p99 was 170 ms, on 12.2 cores. | a wait of 250 ms and 4 more cores, **both missed** |
| `--seconds 25 --sinks 1000` | A page's p99 delay was 153 ms, and the dashboards' p99 was 123 ms, on 4.9 cores. | 500 ms; half a core more, which is about what they took |

### Not measured on this commit

| What | Where an earlier build's figure is |
|---|---|
| Losing workers with 33 GB of state, which **missed** its target of 3 s | [The trials before these runs](figures-of-one-commit.md#runs-at-eb9b9139) |
| A backup under load, and its restore. The largest had half of the target's 20 GB. | [The same](figures-of-one-commit.md#runs-at-eb9b9139) |
| This engine against the last release: it is cheaper, and **staler** | [Old against new](old-against-new.md) |
| A table of ten times the workers' memory, and losses with frozen rows | [Frozen rows under load](frozen-rows-under-load.md) |
| A critical view beside far too many others | [Overload](critical-under-overload.md) |
| Tables, frozen rows, many views, readers and sinks at once | [Everything together](everything-together.md) |
| Exports, and point reads, which **missed** PostgreSQL's speed | [Many readers](many-readers.md#measurements) |
| Each format of input | [Input formats](input-formats.md#what-they-cost) |
| Throughput under skew, which `task_peaks` **missed**, and the cost of security, which also **missed** | [Results from several builds](middle-results.md#one-host) |
| Nexmark and TPC-H, which **missed** their targets | [Nexmark and TPC-H](nexmark-and-tpch.md) |
| The join alone against differential-dataflow and Flink | [Races](races.md) |

## On separate machines

These runs used AMD EPYC virtual machines, whose speed differs up to twofold and whose traffic goes through tunnels, with a round trip of 2 to 3 ms. Kafka kept three fsynced copies, and the store was MinIO.
They had the `lifecycle` feed and 400 dashboards, and each was exact on a sample of over 125,000 rows. Clocks drifted by up to 8 ms in two minutes, and 33 ms in ten. The commit is b12426b5, but 79a1233f at 20 million.
[The journal](machines-and-kafka.md) has each role's machines, and every run.

    skewproof bench --cluster cluster.json --feed lifecycle --view peaks --seconds 120 --shift-every 30 --retention 1m --sample-above 0 --check-rows 100000 --load-machines 9 --start-at T

| Events a second | Conditions | p99 of each run, ms | Target | Cores used by Skewproof, by Kafka, and by all on the machines |
|---|---|---|---|---|
| 2 million | `peaks` on 200 workers, on machines picked for being quiet | 293, 303, 337 | 250, **missed** | 8.2, 4.2, and 28 of 104 |
| | `task_peaks`, the same | 543 | 250, **missed** | 14.4, 4.0, and 35 of 104 |
| | `peaks`, on brokers that were short of CPU time | 491, 523, 611 | 250, **missed** | |
| | `task_peaks`, the same | 575, 639, 759 | 250, **missed** | |
| | `peaks` on the quiet machines, with the embedded log in place of Kafka | 172 | | |
| 10 million | `peaks` on 210 workers, with `--seconds 600 --grow 5 --in-flight 160`, and a move every 120 s | 587 | | 24, 13, and 83 of 216 |
| 20 million | The same on 200 workers, with `--grow 10 --range 30s`. Some input was refused and sent again. | 2,335 | 1,000, **missed** | 46, 16, and 133 of 312 |

When a whole machine fell silent under `task_peaks` at 2 million events a second, the worst second had this p99. The target is 5 s. Subscribers used [TCP keepalives](../docs/using/subscriptions.md#when-a-subscription-ends).

| Coordinator | Router | Gateway | Twenty workers | S3 server | Broker, five times | A broker's return, five times |
|---|---|---|---|---|---|---|
| 2.4 s | 3.2 s | 3.3 s | 4.2 s | no rise | 4.6 to 18.9 s, **missed in four** | 3.0 to 10.2 s, **missed in two** |
