# Early results

**Decision.** These tables were the page of results until they had come to mix a dozen commits. They are kept here as they were, and
[that page](../docs/performance.md) now has a summary, and a place for tables that one command writes from one commit. The headline was
a p99 of 299 ms for `peaks` at 2M events/s on 200 VMs. Missed targets are marked in bold.

All of these runs came before the `lifecycle` feed, checkpoints in object storage and the present [first plan](first-second.md).

## Separate machines

200 one-core AMD EPYC VMs ran the workers. Kafka kept three fsynced copies of everything. The VMs talk through tunnels that use their
own cores and carry about 150 MB/s, with a round trip of 2 ms or more. **Their hosts were busy**, and withheld up to 37% of the time
that a VM wanted. Clocks agree to some tens of milliseconds, by the provider's word. The other roles had two layouts, of one process to a VM:

| layout | brokers | routers | gateways, one of them for the dashboards | coordinators | senders |
|---|---|---|---|---|---|
| A | 6 of 4 cores | 4 of 2 cores | 4 of 4 or 8 cores | 2 of 2 cores | 3 VMs |
| B, mostly on quieter VMs | 12 of 4 cores | 4 of 4 cores; 6 for 1,000 workers | 4 of 8 cores | 2 of 4 cores | 3 VMs |

Nodes were started as in [running.md](../docs/operating/running.md#on-several-hosts), with one input partition for each router. Workers ran b71da1b throughout; later commits do not change what they do.
One load machine ran this, and the others `generate` with the same flags. **Each row is one run, and every finished run is shown.** Each had three moves of
the hot job, and was exact on samples of keys at three or more versions and at the end. Times are in ms.

    skewproof bench --cluster cluster.json --view VIEW --rate 2000000 --seconds 120 --shift-every 35 \
        --load-machines 3 --load-machine 0 --start-at T --check-rows 20000 --seed SEED

| view | commit, layout, seed | p50 | p99 | target | worst 10 s | bytes to workers a record |
|---|---|---|---|---|---|---|
| `peaks` | b71da1b, A, 331 | 144 | **299** | 500 | 455 | 30.5 |
| `task_peaks` | b71da1b, A, 332 | 337 | 983 | 500: **missed** | 1,871 | 27.5 |
| `task_peaks` | 6793eb5, A, 335 | 244 | 683 | 500: **missed** | 975 | 27.5 |
| `task_peaks` | 464a736, B, 341 | 174 | **377** | 500 | 495 | 27.5 |
| `peaks`, workers' links of 20 Mbit/s | b71da1b, A, 334 | 180 | **375** | 2,000 | 467 | 31.0 |
| `task_peaks`, the same | b71da1b, A, 333 | 427 | **947** | 2,000 | 1,135 | 27.5 |

**`task_peaks` met its target in one run of three.** The first was limited by the packets of the dashboards' gateway, which 6793eb5 reduced.
The last two differ in their machines, not in any code that bears on this ([the journal](separate-machines.md#a-third-visit)).
Skewproof's own processes used 10 to 12 cores. A record is 61 bytes from its producer, and about 24 in each copy of the log.

### 1,000 workers, and a lost machine

Five workers ran on each VM, at 2M events/s for 150 s. About half way, one VM was cut off without warning and for good.

| view | commit, layout, seed | p50 | p99 (target 2,000) | the worst second after the loss | rebuilding took | both coordinators' cores |
|---|---|---|---|---|---|---|
| `peaks` | 6793eb5, A with 8 routers, 336 | 563 | 2,511: **missed** | 4,079 | 1.6 s, after a false start | 0.56 |
| `peaks` | 464a736, B, 339 | 211 | **751** | 1,319 | 0.23 s | 0.46 |
| `task_peaks` | 464a736, B, 340 | 357 | **907** | 2,007 | 0.97 s | 0.56 |

At 33c74a0 an idle worker had 15 MB of its own. Two that had been working had 34 and 40 MB.

### Higher rates, and growth with workers

Layout B's brokers, with 10 routers (12 at 15M), a version every 100 ms, and a gateway beside each of seven senders, which sent every 100 ms.
That is 152 or 156 cores besides the workers, the senders included. Commit 464a736, but for the 32 workers, which ran at 44639d7 with 15 brokers of 8 cores.

| workers | view | events/s | seconds | p99 | Skewproof's cores | the limit |
|---|---|---|---|---|---|---|
| 8 | `peaks` | 8M | 25 | 1,911, on cold brokers | 8.6 | The workers' VMs, at 31 MB/s each: at 44639d7 they took 7.3M of 14M. |
| 32 | `peaks` | 14M | 30 or less | 2,239; 1.0 to 1.8 s after the third second | 15 | Not reached. Workers used 5 cores. |
| 200 | `task_peaks` | **10M** | 120 | **811**; 1,199 in the worst 10 s | 16.6 | Not reached. |
| 200 | `peaks` | 15M | 120 | **not sustained** | 18 | Kafka. |

At 15M the busiest five VMs were brokers, at 73 to 99% of their cores, and the median VM was at 25%. Most of the first 85 seconds were under 2 s stale, with one
spell of up to 5.9 s. Then a third of all requests were refused, and the senders gave up on 48M records. What was acknowledged was exact. We did not keep the brokers' logs,
so cannot say what changed at that moment. **`peaks` was not run at 10M on this code.** At f9eaaf9 it held that for 120 s, with a p99 of 735 ms. 20M was not reached.

## The full feed on one host

This section and the next four are from virtual machines with 32 AMD EPYC cores and 128 GiB, which ran
nothing else, though their hosts had other tenants. The cluster, its embedded log (fsynced) and the load
share those cores. Every run reported was exact, on a sample of keys with the hot ones included.

Commit b71da1b, 200 worker processes, 2M events/s for ten minutes, 400 dashboards. One run each.

    skewproof bench --workers 200 --view peaks      --seconds 600 --seed 441 --check-rows 100000
    skewproof bench --workers 200 --view task_peaks --seconds 600 --seed 401 --check-rows 100000

| | target | `peaks` | `task_peaks` |
|---|---|---|---|
| p99 staleness, by stream | 250 ms | **102 to 103 ms** | **120 to 121 ms** |
| p99 in the worst 10 s | 1,000 ms | 267 ms | 166 ms |
| p99 in the second minute, and the last | within 20% | 117, 102 ms | 130, 130 ms |
| p50, maximum | | 56, 443 ms | 63, 273 ms |
| imbalance once settled | 1.3 | 1.11 | 1.20 |
| copies | 1.2, 1.5 | 1.10 | 1.33 |
| seconds to rebalance | 5 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| state | | 1.6 GB | 3.3 GB |
| cores: workers, gateway, routers, log, coordinator | | 4.3, 3.0, 1.5, 0.9, 0.16 | 6.6, 3.9, 1.4, 0.9, 0.15 |
| events per CPU-second | | 203,000 | 155,000 |

![p99 staleness over ten minutes, for both views](staleness.svg)

Each view changed its plan once, in the first 0.2 s. At e921ffd, `task_peaks` had a p99 of 155 ms and grew 84% staler through the run.
Now its median second only goes from 94 ms in the first minute to 107 in the last. **`peaks` did better at e921ffd**, with 83 ms and
215,000 events a CPU-second. That was another VM: in turns on one, for 20 s each, e921ffd gave 95, 104 and 116 ms, and b71da1b 91, 95 and 93.

Each VM was first warmed by 8 or 12 s of `task_peaks` (seeds 400, 410, 440). **On a VM that has never touched its memory, the start is slow:**
the first second's p99 was 983 to 1,199 ms, and the whole short run's 839 to 1,079.

### The other feeds

Commit b71da1b, 200 workers, 2M events/s. One short run each, on a new cluster, with three moves.
All meet the target, a p99 under 2,000 ms. Times are in ms.

    skewproof bench --workers 200 --feed FEED --view VIEW --seconds 32 --shift-every 8 --check-rows 20000 --seed SEED

| feed | `peaks`: p50 | p99 | worst 10 s | imbalance | `task_peaks`: p50 | p99 | worst 10 s | imbalance | seeds |
|---|---|---|---|---|---|---|---|---|---|
| `uniform` | 56 | 85 | 97 | 1.08 | 56 | 91 | 112 | 1.24 | 412, 411 |
| `narrow` | 65 | 321 | 375 | 1.13 | 86 | 156 | 166 | 1.23 | 414, 413 |
| `one-task` | 56 | 113 | 200 | 1.10 | 64 | 343 | 497 | 1.14 | 416, 415 |
| `roaming` | 56 | 94 | 129 | 1.15 | 66 | 123 | 144 | **2.21** | 418, 417 |
| `many` | 58 | 192 | 277 | 1.10 | 70 | 170 | 200 | 1.23 | 420, 419 |
| `burst`, 38 s, a move every 10 | 74 | 135 | 158 | 1.15 | 120 | 227 | 259 | 1.14 | 422, 421 |
| `deep` | 59 | 357 | 479 | 1.18 | 90 | 1,591 | 1,807 | 1.27 | 424, 423 |
| `corvane`, `--producers 10000` | 555 | 1,039 | 1,047 | 1.18 | 567 | 1,047 | 1,055 | 1.13 | 426, 425 |

Each of the 10,000 producers sends once a second, which is most of that staleness. `uniform` caused no migration.
**`task_peaks` on `roaming` is not balanced** (1.88 at 44639d7). On `deep` it held 12 GB, and is near the limit: it was 0.7 to 1.9 s stale for
seven seconds after the preload, and **versions once paused for 1.2 s**. Earlier runs gave 2,463 ms (44639d7) and 935 ms (e921ffd).

## Against the baseline

[The baseline](baseline.md) is 2e1a7bb. It took turns with 464a736 on one VM, with seeds 451 to 453, after a warm-up of each.

    skewproof bench --workers 200 --view peaks --seconds 20 --shift-every 5 --check-rows 100000 --seed SEED

| | 2e1a7bb | 464a736 |
|---|---|---|
| p99, ms | 246, 234, 146 | 108, 108, 114 |
| p50, ms | 69, 59, 58 | 58, 57, 58 |
| longest pause, ms | 208, 181, 149 | 161, 106, 188 |
| imbalance, with no time to settle | 1.54, 1.49, 1.12 | 1.10, 1.09, 1.08 |
| migrations | 3, 3, 1 | 1, 1, 1 |
| state, MB | 509, 511, 585 | 748, 755, 728 |
| thousand events per CPU-second | 135, 137, 138 | 201, 198, 197 |

By the medians, p99 is less than half, a CPU-second does 45% more, and **the state is 46% larger**. The warm-ups' p99s were 1,087 and 108 ms.
The baseline's first two runs also waited longest for their host's cores, and on other days it gave 124 to 213 ms. So runs this short say little about p99.

## The cost of security

That command ran three times at b71da1b (seeds 431 to 433), each time followed by the same with `-- --credentials keys`. A CPU-second did 232, 221 and 239 thousand
events without, and 195, 201 and 213 with. So an event cost **19, 10 and 12% more CPU, which misses the target of 5%**. The p99s were 91, 95 and 93 ms without, and 147, 156 and 137 with.

## Cost at a high rate

Commit b71da1b. Sixteen workers, with all 400 dashboards on one gateway: `one.json` is `cluster.json` with only its first `sql` address.
One run each, of 20 s. All were saturated: they refused input and were seconds stale, so **none of these rates is sustained**.

    skewproof up --dir d --workers 16 --gateways GATEWAYS --routers ROUTERS
    skewproof bench --cluster d/one.json --view VIEW --rate RATE --send-every-ms EVERY --give-up \
      --seconds 20 --shift-every 5 --check-rows 20000 --seed SEED

| seed | view | gateways, routers, every | offered, taken | cores: workers, gateways, routers, log | events per CPU-second | times differential |
|---|---|---|---|---|---|---|
| 402 | `peaks` | 3, 8, 100 | 32M, 26.3M | 8.4, 4.3, 3.8, 1.5 | 1.45M | 1.4 |
| 404 | `peaks` | 2, 4, 200 | 32M, 26.0M | 7.7, 3.7, 3.0, 1.3 | 1.65M | 1.6 |
| 406 | `peaks` | 1, 2, 200 | 24M, 19.2M | 5.2, 2.5, 2.0, 0.8 | 1.83M | **1.7** |
| 408 | `peaks` | 1, 2, 500 | 24M, 18.9M | 5.9, 2.6, 2.1, 1.0 | 1.63M | 1.5 |
| 403 | `task_peaks` | 3, 8, 100 | 32M, 22.9M | 9.5, 3.9, 2.9, 1.3 | 1.30M | 1.2 |
| 405 | `task_peaks` | 2, 4, 200 | 32M, 26.8M | 9.8, 3.8, 2.7, 1.3 | 1.51M | **1.4** |
| 407 | `task_peaks` | 1, 2, 200 | 24M, 17.7M | 7.4, 2.9, 1.9, 1.3 | 1.31M | 1.2 |
| 409 | `peaks` on Kafka | 3, 8, 100 | 20M, 17.6M | 6.0, 3.5, 2.9, and Kafka | 1.41M; 0.65M with Kafka | 1.3; 0.6 |

**The target, twice differential-dataflow in memory, is missed.** Its fastest form did 1.06M events a CPU-second for `peaks` and 1.09M for
`task_peaks` ([run R](races.md)), with no network, log or dashboards. Its usual form, with `reduce`, was about a fifth as fast on another host.
Seeds 402 to 406 ran on the same VM as it, and the rest on a second. The first VM's host was busy during 402 and 403, and withheld about a fifth of the CPU time wanted.

Kafka was three new brokers on the same host and disk. All 291 CPU-seconds that they used from the cluster's start to its end are counted.

## Losing a node at the full feed

200 workers, 2M events/s, with SIGKILL and no restarts. The first four rows are one run of `peaks` at b71da1b, whose p99 was 327 ms.
The last is one run of `task_peaks` at 44639d7, on three Kafka brokers that shared the host.

    benchmarks/stress.py --json out.json --up '--workers 200 --gateways 2 --coordinators 2' \
      --kill worker@8 --kill router@20 --kill gateway@31 --kill coordinator@43 -- \
      --seconds 56 --seed 434 --check-rows 20000
    benchmarks/stress.py --json out.json --kafka --up '--workers 200' --kill broker@15 -- \
      --view task_peaks --seconds 36 --shift-every 9 --seed 119 --check-rows 20000

| killed | p99 of the records due in each second, from the one before the kill, in ms | back under 2 s | target |
|---|---|---|---|
| worker | 467, 419, 96 | never above | 5 s |
| router | 639, 587, 71 | never above | 5 s |
| gateway | 251, 203, 73 | never above | 5 s |
| leading coordinator | 405, 361, 71 | never above | 5 s |
| the broker that was Kafka's controller | 159, 5,311, 4,479, 3,471, 2,447, 1,455, 509 | in about 5.5 s | 10 s |

These kills close the victim's connections, which is noticed sooner than a machine that falls silent.
The first run's imbalance was **2.06**: after a small loss the plan is kept, and one worker takes on the lost one's cell.

On Kafka, p50 was 118 ms. Apart from the first two seconds (1,887 and 1,047 ms) and the six after the kill, p99 was
123 to 307 ms in each second. With the kill it was 4,863 ms over the run. Skewproof used 11.6 cores. Kafka used
5 to 10 while its JVMs were new, and 3.5 at the end.

## Balance

The ten-minute runs above meet the targets for balance. No move of the hot job needs a migration: this feed's next hot job is one of the
busier ones, and the first plan spreads those already. The next table, and the older figures of the next section, are from a 32-core VM that
was **heavily shared, at a load average of 50 to 150**. Each is one run, and exact.

On 64 workers (`--workers 64 --feed FEED --rate 500000 --seconds 120 --dashboards 16 --send-every-ms 100 --seed 11`):

| feed | migrations of `peaks`, of `task_peaks` | target | p99 |
|---|---|---|---|
| `uniform` | 0, 0 | none | 1,079 ms, **8,319 ms** |
| `flapping` | 1, 1 | at most three | **9,983 ms**, 611 ms |

These ran just before f4f2ae5. In the two slow ones the host was starved, and the routers then took too long to reopen
their windows, which that commit corrects. They were not run again.

`deep` moves no state by itself. To force a large move, we called `skewproof.drain()` on 13 of 32 workers at about
second 10, at e921ffd on the quiet host. **2,369 MB moved in 6.4 s while input flowed**, out of 8.4 GB of state. The longest
pause between versions was 440 ms, against the 1 s allowed. The p99 was 465 ms, and the sampled answers were exact. One run.

    skewproof up --dir d --workers 32 --routers 4
    skewproof bench --cluster d/cluster.json --feed deep --view task_peaks --rate 1000000 --seconds 45 \
        --shift-every 14 --send-every-ms 100 --check-rows 50000 --seed 134

## Workers as the bottleneck

Each of 64 workers gets 2% of a core. At 10,000 events/s, one uses about 0.4%. The log is on a tmpfs, huge pages are off,
and there are 16 dashboards and five versions a second. [The journal](saturation.md) says why, and what was changed.

    benchmarks/saturation.py rates DIRECTORY --too-much 6000000 --seed 442

Runs last 32 s from a cold start, with a move every 8 s, so no rate here is shown to be sustained. Rates are thousands of events a second.
"Gets through" is what became visible from second 10 to second 30 when too much was offered.

At b71da1b, only the four `skew-aware` cases ran, side by side on the quiet VM. **We stopped the search for the highest fresh rate early**, so the last column has every step that finished.

| view | feed | gets through | quota used: mean, busiest | rate: p99 |
|---|---|---|---|---|
| `peaks` | `uniform` | 4,231 | 93%, 98% | 3,170: 1,351 ms |
| `peaks` | `corvane` | 4,276 (101%) | 94%, 98% | 3,210: 1,447 ms |
| `task_peaks` | `uniform` | 3,209 | 92%, 100% | 2,410: 907 ms |
| `task_peaks` | `corvane` | 2,362 (**74%: missed**) | 94%, 98% | 1,330: 859 ms; 1,770: **2,255 ms** |

The baselines were last run at f4f2ae5, with 3.5M offered and seed 11. Four to six clusters ran side by side on the shared VM, with priority over its other work.

| view | feed | partitioning | gets through | quota used: mean, busiest | highest rate with p99 under 2 s |
|---|---|---|---|---|---|
| `peaks` | `uniform` | `skew-aware` | 3,714 | 91%, 97% | 2,790 |
| `peaks` | `corvane` | `skew-aware` | 3,599 (97%) | 94%, 98% | 2,700 (**97%**) |
| `peaks` | `corvane` | `hash:machine_id` | 2,373 (64%) | 87%, 94% | not searched |
| `peaks` | `corvane` | `static` | 1,352 (36%) | 53%, 75% | not searched |
| `peaks` | `corvane` | `hash` | 134 (4%) | 23%, 98% | not searched |
| `task_peaks` | `uniform` | `skew-aware` | 3,317 | 92%, 97% | 2,490 |
| `task_peaks` | `corvane` | `skew-aware` | 2,227 (**67%: missed**) | 89%, 97% | **none of 1,670, 1,250 and 938** |
| `task_peaks` | `corvane` | `hash:machine_id` | 101 (3%) | 91%, 98% | not searched |
| `task_peaks` | `corvane` | `static` | 144 (4%) | 23%, 98% | not searched |
| `task_peaks` | `corvane` | `hash` | 128 (4%) | 23%, 100% | not searched |

**The target, 85% of the rate on `uniform`, is met for `peaks` and missed for `task_peaks`.** That view is balanced, and
does 15 times what any baseline does, but its workers spend a third more on each event, mostly to rank groups that span
cells. Its p99 was 3.6 to 3.9 s at all three rates, the first seconds included.

Read the older table with care:

- The first two rows exceed what was offered, because they were catching up. They had little to spare, as their quota shows.
- The host's speed wandered by a third between rounds: `peaks` on `uniform` later got only 2,514 through, and `corvane` beside it 2,295
  (91%). The four `skew-aware` cases shared each round. The baselines had their own, and `hash:machine_id` is within that
  wander. In an earlier round that they shared (18f09e0), it did 1,868 against our 2,215.
- A round without priority is left out. Its workers used 56 to 73% of their quota, so they were not the bottleneck.
- `uniform` never changed its plan, and `corvane` did once, in its first two seconds.

The awkward feeds then ran for 40 s, with a move every 10 s, at 70% of what got through of each. They ran again at that rate
with no quota, since a quota caps the ratio. Commit 28a6930; the first four feed `peaks`, and `task_peaks` was not run.

    benchmarks/saturation.py balance DIRECTORY --views peaks --seconds 40

| feed | events/s | busiest worker's CPU over the mean (target 2) | p99 | migrations | with no quota: the ratio | p99 |
|---|---|---|---|---|---|---|
| `narrow` | 761,000 | 1.33 | 3,311 ms | 4 | 1.39 | 915 ms |
| `one-task` | 2,485,000 | 1.14 | 1,679 ms | 1 | 1.27 | 1,503 ms |
| `roaming` | 2,110,000 | 1.14 | 1,255 ms | 1 | 1.29 | 1,279 ms |
| `many` | 2,031,000 | 1.16 | 3,695 ms | 2 | 1.17 | 1,335 ms |
| `many-to-many` | 834 | 1.33 | 1,011 ms | 5 | 1.28 | 297 ms |

All five meet the target. But moves under a quota are still dear:

- `narrow` needs every cell rebuilt at each move, which took 3.5 to 7.3 s. So it gets a third of the others' rate.
- `many-to-many` is limited by its moves too. Its one busy worker falls behind before the new plan takes over, and with 4,000
  events/s offered each move took 6 to 9 s. At 834 the workers' fixed costs are most of their time, which flatters the ratio.
  At 1,400 with a move every 15 s it was 1.91, with a p99 of 5.5 s, and 1.18 with no quota. One commit earlier, when a new
  hot item was noticed 2 s later, runs at 597 and 696 gave 1.19 and **2.37**.
