# The figures of one commit

This page has every run behind [the one-host figures](earlier-figures-and-targets.md#on-one-host), whose page has the commands, and the trials that came before them.
All ran on a quiet virtual machine with 32 AMD EPYC cores and 128 GiB.

There were 36 minutes for the runs of fa769754. Three full-length runs of each case would have taken hours. So the cheapest cases of the main job ran three times, and the rest once, all shortened.
The old views were measured for one minute with one move, though their target is for five of each. A short run has a younger and cheaper view, but gives its first second more weight in the p99.

## Runs at fa769754

All were exact, on samples of 8,765 to 271,804 rows. Times are in ms. Workers are 10 × 20, but for the team views and where a row names others. Refused requests are counted over the whole run, a head start included.

| Case | Seed | p50 | p99 | Worst second | Cores | Coordinator | Gateway | Log | Router | Worker | Imbalance | State, GB | Resident, GB | Refused |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `peaks` | 88100 | 74 | 127 | 156 | 4.52 | 0.11 | 1.30 | 0.31 | 0.71 | 2.10 | 1.12 | 1.28 | 4.38 | 0 |
| `peaks` | 88102 | 72 | 122 | 161 | 4.50 | 0.11 | 1.36 | 0.31 | 0.64 | 2.08 | 1.12 | 1.28 | 4.35 | 0 |
| `peaks` | 88104 | 71 | 117 | 157 | 4.18 | 0.10 | 1.25 | 0.28 | 0.60 | 1.95 | 1.09 | 1.28 | 4.25 | 0 |
| `task_peaks` | 88101 | 84 | 203 | 273 | 6.73 | 0.11 | 1.59 | 0.31 | 0.62 | 4.10 | 1.14 | 2.33 | 5.65 | 0 |
| `task_peaks` | 88103 | 85 | 229 | 309 | 6.92 | 0.11 | 1.64 | 0.32 | 0.65 | 4.20 | 1.12 | 2.33 | 5.64 | 0 |
| `task_peaks` | 88105 | 85 | 216 | 299 | 6.89 | 0.11 | 1.64 | 0.31 | 0.64 | 4.18 | 1.10 | 2.32 | 5.56 | 0 |
| `peaks`, 200 × 1 | 88106 | 73 | 120 | 164 | 7.15 | 0.17 | 1.58 | 0.31 | 1.01 | 4.07 | 1.13 | 1.26 | 6.29 | 0 |
| `peaks`, 200 × 1 | 88129 | 72 | 138 | 237 | 7.07 | 0.16 | 1.54 | 0.29 | 0.96 | 4.12 | 1.17 | 1.22 | 6.76 | 0 |
| `peaks`, 200 × 1 | 88131 | 73 | 120 | 159 | 6.92 | 0.16 | 1.49 | 0.29 | 0.97 | 4.01 | 1.15 | 1.27 | 6.45 | 0 |
| `task_peaks`, 200 × 1 | 88107 | 86 | 244 | 415 | 10.45 | 0.16 | 2.12 | 0.31 | 1.00 | 6.85 | 1.11 | 2.32 | 7.40 | 0 |
| `task_peaks`, 200 × 1 | 88130 | 85 | 303 | 489 | 10.34 | 0.16 | 2.10 | 0.31 | 0.98 | 6.80 | 1.11 | 2.32 | 7.45 | 0 |
| `peaks`, 8 × 1 | 88108 | 51 | 96 | 202 | 3.10 | 0.06 | 1.38 | 0.20 | 0.41 | 1.05 | 1.05 | 0.91 | 3.45 | 0 |
| `task_peaks`, 8 × 1 | 88109 | 56 | 158 | 226 | 3.93 | 0.06 | 1.62 | 0.23 | 0.41 | 1.61 | 1.07 | 1.21 | 3.52 | 0 |
| `peaks`, 50 × 20 | 88110 | 128 | 301 | 467 | 6.57 | 0.24 | 1.33 | 0.31 | 0.80 | 3.89 | 1.31 | 1.94 | 7.01 | 0 |
| `task_peaks`, 50 × 20 | 88111 | 166 | 751 | 831 | 11.45 | 0.26 | 1.77 | 0.32 | 0.90 | 8.20 | 1.15 | 4.89 | 13.66 | 0 |
| `peaks`, 1,000 × 1 | 88112 | 182 | 551 | 707 | 13.91 | 0.45 | 1.79 | 0.32 | 1.51 | 9.83 | 1.33 | 1.99 | 15.78 | 0 |
| `task_peaks`, 1,000 × 1 | 88113 | 655 | 7,583 | 8,383 | 22.87 | 0.46 | 2.48 | 0.30 | 1.57 | 18.05 | 1.97 | 4.83 | 24.97 | 28,494 |
| `peaks`, 15 minutes old | 88128 | 76 | 675 | 1,071 | 5.93 | 0.12 | 1.51 | 0.33 | 0.60 | 3.37 | 1.19 | 25.76 | 35.81 | 1,229 |
| `task_peaks`, 15 minutes old | 88114 | 158 | 623 | 1,335 | 15.05 | 0.11 | 2.84 | 0.36 | 0.63 | 11.11 | 1.14 | 37.15 | 49.97 | 1,294 |
| Tables and a range | 88126 | 99 | 687 | 895 | 9.46 | 0.18 | 1.37 | 0.32 | 0.98 | 6.60 | 1.16 | 18.14 | 33.05 | 1,650 |
| A new cluster | 88115 | 331 | 583 | 587 | 7.81 | 0.09 | 1.57 | 0.29 | 0.75 | 5.11 | 1.08 | 2.10 | 4.90 | 0 |
| A new cluster | 88116 | 345 | 619 | 619 | 7.77 | 0.09 | 1.56 | 0.29 | 0.75 | 5.08 | 1.09 | 2.09 | 4.99 | 0 |
| A new cluster | 88117 | 313 | 511 | 515 | 7.79 | 0.09 | 1.53 | 0.30 | 0.76 | 5.11 | 1.08 | 2.10 | 5.08 | 0 |
| 20 million a second | 88118 | 32,383 | 38,655 | 40,447 | 53.80 | 0.28 | 4.26 | 0.98 | 5.09 | 43.18 | 1.28 | 3.81 | 19.89 | 139,623 |
| 400 team views | 88122 | 90 | 607 | 995 | 23.27 | 0.46 | 2.16 | 0.31 | 3.87 | 16.46 | 1.07 | 13.35 | 21.63 | 0 |
| 4,000 team views | 88127 | 121 | 863 | 1,215 | 37.64 | 0.92 | 3.63 | 0.40 | 6.85 | 25.83 | 1.11 | 10.01 | 26.78 | 0 |
| 10,000 pollers | 88123 | 96 | 170 | 305 | 12.15 | 0.13 | 3.74 | 0.37 | 1.58 | 6.33 | 1.14 | 1.90 | 8.83 | 0 |
| 100,000 subscribers | 88124 | 1,071 | 4,031 | 4,607 | 7.10 | 0.11 | 2.43 | 0.29 | 0.59 | 3.67 | 1.13 | 1.37 | 8.65 | 0 |
| 1,000 sinks | 88125 | 73 | 123 | 170 | 4.90 | 0.13 | 1.44 | 0.32 | 0.69 | 2.33 | 1.12 | 1.29 | 4.85 | 0 |

- Two overloaded runs show more cores than the host has, probably because the time spent catching up is divided by the measured seconds alone. Take only the roles' shares from them.
- At 20 million a second, 24,576 of 1,060 million records had not shown when the run ended. They were never acknowledged, since a run fails unless all that were acknowledged show.
- The old `peaks` had one stall, of 1,071, 943 and 317 ms from second 10. Every other second was under 225 ms. Most seconds of the old `task_peaks` had 300 to 600 ms.
- With tables and a range, six seconds were over 400 ms. Four of the stalls came at seconds 8, 23, 38 and 53, which is the period of checkpoints.
- With 400 team views the first second was the worst, and 37 of the other 39 were under 370 ms.
- Among the 4,000 views, the longest `CREATE` took 27 s.
- The subscribers' row is for the crowd. The 400 dashboards' own p99 was not kept.

The runs of `losses.py` had seeds 88120 and 88121, and a p99 of 1,295 and 447 ms.

### State beyond memory

    skewproof bench --feed lifecycle --seed 88119 --sample-above 0 --check-rows 1000 --view task_peaks --critical --preload 150000000 --in-flight 256 --workers 2 --worker-threads 8 --seconds 48 --shift-every 12 --retention 20s -- --memory-limit-mib 300

This is easier than the target. It has a quarter of the tasks in 5 GB, not in a quarter of 12, and `--in-flight 256` makes the load less disordered.
At seconds 10, 20, 30 and 40, what was visible was 0.22, 0.20, 0.21 and 1.44 s behind what was due. All 407 million records showed, with 4.1 to 4.8 GB of state in memory.
I had allowed 230 s, which ran out before the answers were checked, so the run gave no p99 and no verdict.

## Runs at eb9b9139

These single runs came before the last tuning, to show what had never been measured. They had the same hardware, and `task_peaks` on 10 × 20 workers unless a row says otherwise. All that finished were exact.
A pause lasted 5 s.

| Run | Seed | Result |
|---|---|---|
| `bench --preload 600000000` on 4 × 6 workers of 400 MiB | 77410 | It was **still loading after 560 s**, on nine cores. [Another page](frozen-rows-under-load.md) has the causes. |
| `losses.py --preload 120000000 --seconds 46` on workers of 60 MiB | 77413 | It **had not finished after 220 s**. |
| `losses.py --seconds 58 --kill-at 31 --pause-at 41 --add-at 50`, ending with 3.9 GB | 77412 | The worst seconds were 1,455 ms for the kill, 1,807 for the pause and 323 for the added workers. A restart of every node took 2.5 s. The store had 5.3 writes a second. |
| `losses.py --seconds 24 --replicas 2 --kill-at 8 --pause-at 18` | 77412 | They were 599 and 731 ms. The restart took 2.1 s. |
| `losses.py --preload 150000000 --seconds 64 --kill-at 28 --pause-at 42 --add-at 54`, with 33 GB | 77416 | It began 9 s behind. The worst seconds were 4,639, 5,407 and 1,743 ms, against targets of 3, 3 and 1 s. No input was refused. The restart took 7.8 s. |
| `bench --view peaks --seconds 30 --sinks 4`, with no move | 77424 | A page's p99 was 151 ms, and the dashboards' 118. It took 4.58 cores. |
| The same with `--sinks 1000` | 77421000 | They were 128 and 116 ms, on 4.88 cores. |
| `backup.py` with `--head-start 3m --seconds 70` | 77415 | A backup of 10.6 GB took 31.9 s, and the run's worst second was 395 ms. The restore copied it in 12.4 s, and answered after 16.1 s. |

## Runs during the tuning

These single runs used c0420631 with the first of the changes for old views, frozen rows and critical views. They had 10 × 20 workers unless a row says otherwise. All that finished were exact.

| Run | Seed | Result |
|---|---|---|
| `peaks` for 30 s | 77525 | The p99 was 125 ms, on 4.45 cores. |
| `task_peaks` for 30 s | 77525 | The p99 was 211 ms, on 6.76 cores. |
| `task_peaks` with `--head-start 15m`, for 60 s | 77521 | The p99 was 2,735 ms, on 14.2 cores. It began 4.5 s behind, and later seconds had 439 to 1,879 ms. |
| `peaks` at 20 million events a second, with `--grow 10 --range 30s` | 77525 | The p99 was 36.6 s. Once the range was full, 8 to 14 million events showed each second. |
| `peaks` with `--pollers 10000`, for 30 s | 77526 | A panel's p99 was 1,575 ms, and the dashboards' 273. It took 12.5 cores. |
| 4,000 varied views at the full feed, on 4 × 4 workers | 77522 | The critical view was up to 3.4 s behind. The run was stopped after 50 s, unchecked. |
| `task_peaks` with `--preload 300000000`, on 4 × 6 workers of 400 MiB | 77523 | It was **still loading after 320 s**, at a million rows a second. |
