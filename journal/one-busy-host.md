# The main job at full size, on half of a busy host

**Result.** `peaks` stayed under 2 s for ten minutes, and recovered from the loss of a tenth of its workers. Dashboards that poll did no harm.
**`task_peaks` missed 2 s**, by less than before [its drift](bug-top-drifts.md) was worked on. Every answer that was checked was exact.

These are single runs of release builds. The cluster and the benchmark shared 16 cores of a 32-core EPYC virtual machine, at a raised priority. Builds and tests kept the other
cores full and shared the only disk, and the load average was 120 to 360. So the figures are worse than a quiet host's, by an amount that we do not know.
The builds had a local change that printed the figures before the checks, put the last check first, and logged each round.

## Two million events a second

    skewproof bench --workers 200 --feed lifecycle --retention 2m --seed 110 --check-rows 1000000 FLAGS

| flags | commit | p50 | p99 | the last minute's | the worst second's | refused | answers |
|---|---|---|---|---|---|---|---|
| `--view peaks --seconds 600` | 8d8b42f | 112 ms | 1,471 ms | 715 ms | 3,583 ms | 0 | exact |
| `--view peaks --range 5m --seconds 120 --kill-at 30` | 8d8b42f | 200 ms | 2,223 ms | | 2,959 ms | 0 | exact |
| `--view task_peaks --seconds 900` | 8d8b42f | 283 ms | **3,551 ms** | **5,247 ms** | 6,399 ms | 2,048 | not checked |
| the same | b267618 | 289 ms | **2,399 ms** | **2,879 ms** | 4,767 ms | 0 | exact |

The checks compared 350 subscribers and samples of rows, at three versions during the run and at the end, where the sample was a million rows.

- **`peaks`** used 12.7 cores, counting the benchmark. Five seconds had a p99 over 2 s, and they came when the host was waiting most for its disk.
- **The loss of 20 workers**, from 15 GB of state, was rebuilt in 1.9 s. The p99 was over 2 s for two seconds. It was so for three more, from 10 s after the loss, when the disk was busy again, and then never.
- **`task_peaks`** kept its 16 cores nearly full. In the second run, six of the first 600 seconds had a p99 over 2 s. Five of them came as all dashboards reconnected, and the worst was 4.6 s.
  So ten minutes of it are **not shown** to be under 2 s in every minute. In the last two minutes, 45 seconds were over 2 s, against 110 in the first run.
- **All dashboards of `task_peaks` stalled about every 13 s**, for longer as the view grew, and at the end for 1 to 3 s. That is the rhythm of checkpoints, which took the spare cores in the run of `peaks`.
  We did not check that they were the cause. [At reduced sizes, such stalls came from migrations](bug-periodic-stalls.md).

## Dashboards that poll

At b267618, four workers took 500,000 events a second into `peaks`, which had 3 to 4 million rows. 400 dashboards polled six panels every 5 s, through 100 connections, for a minute with each of three mixes.
The hardest had the overall top 20, a top 20 of jobs by their maximum, and `COUNT(*)`.

All 86,400 polls were answered, and no panel's p99 was over 28 ms. A subscriber's p99 was 0.14 s, as it was with no polls. No input was refused, and no node ended.
Twelve kinds of panel were compared with the whole view at one version, and were right. That was before the dashboards began, and their own answers were not compared.

## Not measured

A quiet host, `task_peaks` with a range or with a loss, and dashboards that poll at two million events a second.
