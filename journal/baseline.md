# The baseline

**Decision.** Later builds are measured against the first whole system, 2e1a7bb. In 20 s runs on 200 workers at 2M events/s, its
p99 was 124 to 213 ms for `peaks` and 265 ms for `task_peaks`, and it did 104,000 to 137,000 events for each CPU-second.

Commit **2e1a7bb** is the first whole system. Later versions are measured against it.

    skewproof bench --workers N --view VIEW --seconds 20 --shift-every 5 --check-rows 100000 --seed SEED

These are short runs at 2M events/s on a quiet virtual machine with 32 AMD EPYC cores, with the embedded
log. All were exact on a sample of keys. The two on 16 workers ran side by side. Moves 5 s apart leave a
plan no time to settle, so the imbalance is not the settled one.

| workers | view | seed | p50, ms | p99, ms | worst 10 s, ms | imbalance | copies | events per CPU-second |
|---|---|---|---|---|---|---|---|---|
| 16 | `peaks` | 34 | 58 | 185 | 196 | 1.20 | 0.98 | 260,000 |
| 16 | `task_peaks` | 34 | 63 | 261 | 285 | 1.96 | 1.03 | 231,000 |
| 200 | `peaks` | 31 | 55 | 213 | 237 | 1.47 | 1.10 | 137,000 |
| 200 | `peaks` | 32 | 56 | 124 | 164 | 1.09 | 1.08 | 132,000 |
| 200 | `peaks` | 33 | 55 | 171 | 210 | 1.50 | 1.09 | 135,000 |
| 200 | `task_peaks` | 34 | 86 | 265 | 305 | 1.14 | 1.34 | 104,000 |

[Early results](early-results.md) has later figures.

## What measuring taught us

- **Migrations make the tail of `peaks`.** Seed 32 needed none after the start, and has the best p99. In
  an 80 s run of 3bf7d7d, each 7 MB migration cost two seconds at 560 to 820 ms, and p99 was 735 ms. Over ten
  minutes of 014d083 it was 173 ms, but moves were six times rarer, and two of four still passed 650 ms.
  That is not a like comparison, and the host took more CPU away during the first.
- **The gateway costs nearly as much as 200 workers:** 5 cores against 6. With a quarter of the requests
  (`--send-every-ms 100`), on 16 workers, gateways took five times the records on 3.9 cores.
- **Offering far too much is a poor way to find the highest rate.** We expected throughput to level off.
  Under a CPU quota it came in bursts, or stopped, and the table says more about overload than about skew.
- **`deep` moved nothing.** We expected each move of the hot job to shift gigabytes. `task_peaks` stayed
  balanced without a migration. A test of large moves must force one, by adding workers.
- **The benchmark failed its first run with a dead gateway,** because its last check dialled that one.
  Its readers now pass on to the next.
