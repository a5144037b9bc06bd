# The main job, old against new

The question was whether the work on cost made the main job cheaper, and what it did to staleness. Builds were timed in turns on a quiet
virtual machine with 32 AMD EPYC cores, at 2 million events a second with 400 dashboards. Every run was exact. Times are staleness in ms, and cores leave out the benchmark's own.

**On 200 processes with plain requests, the main job takes about a fifth fewer cores than at 36e11a6, and it is staler.** Its p50 is 20 ms higher.
Its p99 is about 30 ms higher for `peaks`, and 120 ms for `task_peaks`. Channels and several workers in a process save more cores, and the old builds have neither.

## Against 2e1a7bb and 36e11a6

2e1a7bb has no `lifecycle` feed, no channels and no processes with several workers. So all three builds ran the easier `corvane` feed on 200 processes, each with its own benchmark:

    skewproof bench --feed corvane --workers 200 --view VIEW --seed SEED --seconds 20 --shift-every 7 --check-rows 2000

The new build also had `--plain-requests --sample-above 0`. It was 79a1233f with early forms of the changes that landed up to 4eeb0778, and one to workers. So it is a little older than fa769754, and lacks the last work on frozen rows.

| View | Seed | Build | p50 | p99 | Worst second | Cores | Workers | Gateways | Routers | Log | Coordinators | Imbalance |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `peaks` | 77631 | 2e1a7bb | 54 | 603 | 715 | 14.37 | 6.62 | 4.64 | 1.96 | 1.02 | 0.14 | 1.54 |
| | | 36e11a6 | 57 | 109 | 235 | 10.63 | 4.82 | 3.34 | 1.44 | 0.69 | 0.33 | 1.08 |
| | | new | 76 | 142 | 215 | 8.26 | 3.83 | 2.79 | 1.06 | 0.41 | 0.17 | 1.11 |
| | 77632 | 2e1a7bb | 50 | 146 | 198 | 12.56 | 5.61 | 4.25 | 1.73 | 0.84 | 0.13 | 1.54 |
| | | 36e11a6 | 54 | 103 | 153 | 9.84 | 4.55 | 3.02 | 1.33 | 0.63 | 0.31 | 1.10 |
| | | new | 75 | 128 | 188 | 8.09 | 3.79 | 2.68 | 1.04 | 0.40 | 0.18 | 1.08 |
| | 77633 | 2e1a7bb | 50 | 110 | 183 | 12.25 | 5.46 | 4.15 | 1.69 | 0.82 | 0.13 | 1.49 |
| `task_peaks` | 77631 | 2e1a7bb | 66 | 245 | 347 | 17.86 | 9.59 | 5.41 | 1.86 | 0.88 | 0.13 | 1.15 |
| | | 36e11a6 | 65 | 248 | 407 | 13.45 | 6.99 | 3.99 | 1.46 | 0.68 | 0.33 | 1.06 |
| | | new | 87 | 377 | 501 | 10.18 | 5.59 | 3.04 | 1.01 | 0.39 | 0.16 | 1.05 |
| | 77632 | 2e1a7bb | 65 | 236 | 383 | 17.62 | 9.31 | 5.43 | 1.86 | 0.89 | 0.13 | 1.18 |
| | | 36e11a6 | 65 | 194 | 355 | 13.43 | 7.06 | 3.92 | 1.44 | 0.68 | 0.33 | 1.05 |
| | | new | 87 | 303 | 433 | 10.30 | 5.60 | 3.13 | 1.02 | 0.40 | 0.16 | 1.07 |

Three rounds were planned, and **only two were finished**. I guessed that five builds side by side would take 12 minutes, and they took 19.

The higher p50 fits [the longer time between cuts](cost-of-a-version.md), which buys some of the saving. These runs do not show why the tail of `task_peaks` grew by more than that.

## Two steps on the way

Both used `lifecycle`, with three rounds of 30 s and three moves:

    skewproof bench --feed lifecycle --view VIEW --seed SEED --seconds 30 --shift-every 8 --check-rows 20000

### 7078ad4 (old) against 22415ca5 (new)

"200" is `--workers 200`, "10x20" is `--workers 10 --worker-threads 20`, and "plain" is `--plain-requests`. The new build had `--sample-above 0`.

| view | setup | seed | p50 | p99 | worst second | p99, first 5 s | p99 after | cores | workers | gateways | routers | log | coordinators | bench | rows compared |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| peaks | old 200 | 861341 | 62 | 783 | 915 | 819 | 775 | 12.46 | 6.46 | 3.39 | 1.53 | 0.76 | 0.33 | 2.95 | 40056 |
| peaks | old 200 | 861342 | 58 | 108 | 206 | 159 | 93 | 11.55 | 5.41 | 3.56 | 1.53 | 0.71 | 0.35 | 2.93 | 33412 |
| peaks | old 200 | 861343 | 58 | 111 | 178 | 148 | 100 | 11.42 | 5.35 | 3.52 | 1.51 | 0.69 | 0.34 | 2.93 | 34964 |
| peaks | new 200 | 861341 | 76 | 132 | 179 | 157 | 123 | 7.73 | 4.35 | 1.79 | 1.10 | 0.33 | 0.17 | 1.96 | 36287 |
| peaks | new 200 | 861342 | 75 | 119 | 166 | 141 | 115 | 7.59 | 4.26 | 1.76 | 1.08 | 0.32 | 0.17 | 1.94 | 34834 |
| peaks | new 200 | 861343 | 75 | 130 | 180 | 144 | 125 | 7.57 | 4.27 | 1.75 | 1.07 | 0.31 | 0.17 | 1.93 | 34105 |
| peaks | new 10x20 | 861341 | 72 | 113 | 164 | 116 | 113 | 4.49 | 1.99 | 1.46 | 0.65 | 0.30 | 0.10 | 1.68 | 36276 |
| peaks | new 10x20 | 861342 | 73 | 118 | 188 | 139 | 115 | 4.70 | 2.05 | 1.55 | 0.69 | 0.31 | 0.11 | 1.78 | 33354 |
| peaks | new 10x20 | 861343 | 73 | 126 | 165 | 137 | 122 | 4.54 | 2.01 | 1.47 | 0.66 | 0.30 | 0.11 | 1.69 | 34216 |
| peaks | new 10x20 plain | 861341 | 77 | 130 | 198 | 168 | 123 | 6.31 | 2.20 | 2.81 | 0.77 | 0.41 | 0.12 | 2.62 | 36674 |
| task_peaks | old 200 | 861341 | 69 | 176 | 353 | 285 | 159 | 16.49 | 9.04 | 4.77 | 1.60 | 0.72 | 0.35 | 3.11 | 38511 |
| task_peaks | old 200 | 861342 | 66 | 201 | 381 | 321 | 135 | 15.44 | 8.54 | 4.40 | 1.49 | 0.68 | 0.33 | 2.90 | 34264 |
| task_peaks | old 200 | 861343 | 66 | 160 | 295 | 263 | 137 | 15.50 | 8.57 | 4.44 | 1.49 | 0.68 | 0.33 | 2.88 | 35553 |
| task_peaks | new 200 | 861341 | 88 | 265 | 439 | 393 | 175 | 11.04 | 7.19 | 2.32 | 1.06 | 0.32 | 0.16 | 1.90 | 33160 |
| task_peaks | new 200 | 861342 | 90 | 210 | 409 | 357 | 150 | 11.29 | 7.24 | 2.44 | 1.11 | 0.33 | 0.17 | 1.97 | 33914 |
| task_peaks | new 200 | 861343 | 91 | 271 | 451 | 405 | 184 | 11.59 | 7.47 | 2.49 | 1.12 | 0.34 | 0.17 | 2.02 | 35739 |
| task_peaks | new 10x20 | 861341 | 86 | 196 | 325 | 283 | 142 | 7.25 | 4.32 | 1.82 | 0.68 | 0.32 | 0.11 | 1.73 | 35885 |
| task_peaks | new 10x20 | 861342 | 87 | 205 | 293 | 265 | 166 | 7.30 | 4.31 | 1.84 | 0.71 | 0.33 | 0.11 | 1.79 | 35643 |
| task_peaks | new 10x20 | 861343 | 87 | 207 | 329 | 257 | 151 | 7.32 | 4.38 | 1.83 | 0.68 | 0.32 | 0.11 | 1.74 | 34342 |

By the medians, cores fell by 34% and 27% on 200 processes, and by 61% and 53% on ten. Channels alone saved 1.8 cores, in one pair of runs.
The p50 rose by 15 to 24 ms. The cause of the old build's one p99 of 783 ms was not looked for.

### 22415ca5 (old) against ab13bf87 (new)

Both had `--workers 10 --worker-threads 20 --sample-above 0`. "Early" and "late" are the p99 near each end of the run. No difference stands out from the spread between runs.

| view | seed | commit | p99 | early | late | worst second | cores | coordinator | gateway | log | router | worker | bench | exact | rows compared |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| peaks | 930117 | old | 135 | 125 | 122 | 167 | 5.10 | 0.11 | 1.59 | 0.33 | 0.81 | 2.27 | 1.85 | true | 36721 |
| peaks | 930117 | new | 123 | 120 | 111 | 165 | 4.76 | 0.11 | 1.49 | 0.33 | 0.69 | 2.14 | 1.90 | true | 37167 |
| peaks | 930118 | old | 123 | 125 | 117 | 168 | 4.73 | 0.11 | 1.53 | 0.31 | 0.69 | 2.10 | 1.76 | true | 32143 |
| peaks | 930118 | new | 132 | 126 | 139 | 170 | 5.13 | 0.12 | 1.60 | 0.36 | 0.75 | 2.31 | 2.07 | true | 36224 |
| peaks | 930119 | old | 121 | 115 | 116 | 170 | 4.80 | 0.11 | 1.58 | 0.31 | 0.71 | 2.09 | 1.76 | true | 36294 |
| peaks | 930119 | new | 117 | 127 | 111 | 155 | 4.49 | 0.11 | 1.36 | 0.30 | 0.65 | 2.07 | 1.74 | true | 37956 |
| task_peaks | 930117 | old | 210 | 147 | 127 | 313 | 7.07 | 0.11 | 1.80 | 0.31 | 0.69 | 4.17 | 1.72 | true | 35953 |
| task_peaks | 930117 | new | 212 | 167 | 127 | 301 | 7.26 | 0.11 | 1.73 | 0.33 | 0.69 | 4.39 | 1.87 | true | 34439 |
| task_peaks | 930118 | old | 247 | 180 | 129 | 355 | 7.83 | 0.12 | 2.03 | 0.34 | 0.75 | 4.59 | 1.96 | true | 32736 |
| task_peaks | 930118 | new | 225 | 172 | 136 | 379 | 7.80 | 0.13 | 1.89 | 0.37 | 0.75 | 4.67 | 2.07 | true | 33530 |
| task_peaks | 930119 | old | 182 | 148 | 129 | 367 | 6.96 | 0.11 | 1.84 | 0.31 | 0.68 | 4.02 | 1.77 | true | 37742 |
| task_peaks | 930119 | new | 191 | 139 | 126 | 305 | 7.09 | 0.12 | 1.74 | 0.33 | 0.69 | 4.21 | 1.88 | true | 37953 |

## What the work on input costs is not known

The new formats, the packaging and the console were to cost the main job at most 3%. The fair pair is 1267cb7a against its child 7bc4c34a, with the code of e8ec2340 and 094e6643 applied on top.
Both were built, but no time was left to run them. Runs of one build above differ by up to 14% in cores, so three rounds would hardly have shown 3%.
