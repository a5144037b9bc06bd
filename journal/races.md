# Races against other engines

This page has every round of the races of the join alone. [Their README](../benchmarks/README.md) has the commands and the method.

Run R is the latest, with the join as it is at b71da1b. It ran on a **quiet** virtual machine with 32 AMD EPYC cores, where only the two views'
races ran, side by side (`peaks --only skewproof,by-hand,differential`, and the same for `task_peaks`). Run Q was the same at a4cdb62.

| target, in run R | `peaks` | `task_peaks` | |
|---|---|---|---|
| a third of a hand-written program's speed | 0.65 to 0.71 | 0.62 to 0.63 | met |
| 8 times differential-dataflow, MAX in its differences | 8.9 to 10.4 | 7.4 to 7.8 | `peaks` met; **`task_peaks` missed** |
| at most 200 bytes a task | 151 | 180 | met |

Run D is from commit 4d27ec1. It has eight rounds, on a virtual machine with 32 Xeon cores that was
**shared, at a load average of 100 to 150**. The code from before that round of work (a43579d) ran beside it.

| target | `peaks` | before | `task_peaks` | before | |
|---|---|---|---|---|---|
| a third of a hand-written program's speed | 0.66 to 0.92 | 0.47 to 0.98 | 0.65 to 1.11 | 0.59 to 0.93 | met |
| 8 times differential-dataflow, MAX in its differences | 6.1 to 11.3, median 8.2 | median 7.1 | 6.6 to 9.9, median 8.6 | median 6.2 | met by the medians, but **in only four rounds of eight, and six** |
| at most 200 bytes a task | 151 | 149 | 180 | 179 | met |

What fresh pages cost on that host varies severalfold, and [decides a round](join-speed.md#a-third-round-what-a-miss-costs).
With MAX by `reduce`, differential-dataflow was 19 to 41 times slower than the older code of run A.

Against differential-dataflow on one core, triangles are 25 to 38 times as fast and TPC-H Q3 is
1.1 to 1.9 times. **Q5 is only a little ahead**, at 1.2 to 1.3 times.

Runs A and B are from commit 8a65b39 and run C from 6dca5b6, on a virtual machine with 32 Xeon cores
at 2.3 GHz and 128 GiB. **It was shared, with a load average of 25 to 95.** Times are CPU time, and
the same code still varied by a factor of two. Every round of these runs is shown.

## The feed

Figures are million events per CPU-second, in rounds of three or five. There are 20M events of 2,059,219 tasks.

`peaks` has 418,563 rows. Skewproof keeps 311 MB (307 before run D), and the hand-written program 320.

| run | skewproof | the cell alone | by-hand | skewproof over it | differential | skewproof over it |
|---|---|---|---|---|---|---|
| A | 6.76, 4.82, 5.95 | 9.52, 6.09, 7.74 | 9.18, 9.07, 11.04 | 0.74, 0.53, 0.54 | 0.90, 0.82, 0.97 | 7.54, 5.85, 6.15 |
| B | 8.23, 6.69, 5.56 | 11.40, 8.75, 7.13 | 13.46, 8.89, 7.83 | 0.61, 0.75, 0.71 | 0.79, 0.80, 0.77 | 10.47, 8.39, 7.18 |
| C | 6.64, 8.14, 5.30 | 9.58, 10.58, 6.87 | 10.26, 12.28, 12.28 | 0.65, 0.66, 0.43 | 0.91, 0.89, 0.76 | 7.32, 9.14, 7.01 |
| Q | 9.10, 8.71, 8.21 | 11.57, 10.96, 10.35 | 15.48, 15.52, 14.96 | 0.59, 0.56, 0.55 | 1.06, 1.07, 1.05 | 8.56, 8.13, 7.81 |
| R | 11.02, 10.93, 9.18 | 12.37, 12.22, 10.41 | 15.63, 15.40, 14.04 | 0.70, 0.71, 0.65 | 1.07, 1.06, 1.04 | 10.30, 10.35, 8.85 |
| D | 5.04, 6.06, 8.00 | 5.99, 7.11, 9.43 | 6.96, 6.57, 9.79 | 0.72, 0.92, 0.82 | 0.83, 0.80, 0.91 | 6.10, 7.53, 8.77 |
| D | 5.77, 7.49, 7.24, 6.16, 7.39 | 6.91, 8.91, 8.45, 7.18, 8.61 | 8.69, 8.38, 9.03, 8.54, 9.10 | 0.66, 0.89, 0.80, 0.72, 0.81 | 0.76, 0.85, 0.65, 0.81, 0.65 | 7.57, 8.79, 11.07, 7.62, 11.28 |
| D, before | 5.32, 6.78, 6.29 | 7.43, 9.00, 8.08 | 7.74, 8.20, 10.19 | 0.69, 0.83, 0.62 | 0.74, 0.83, 0.90 | 7.15, 8.15, 7.02 |
| D, before | 5.91, 5.16, 5.08, 4.74, 6.08 | 8.08, 6.57, 6.55, 6.10, 7.71 | 6.04, 9.50, 7.05, 8.61, 12.87 | 0.98, 0.54, 0.72, 0.55, 0.47 | 0.77, 0.81, 0.75, 0.78, 0.75 | 7.63, 6.35, 6.74, 6.08, 8.09 |

In run A, differential-reduce did 0.178, 0.20 and 0.178. Skewproof was 38, 24 and 34 times as fast.

`task_peaks` has 418,594 rows. Skewproof keeps 372 MB (368 before run D), and the hand-written program 320.

| run | skewproof | the cell alone | by-hand | skewproof over it | differential | skewproof over it |
|---|---|---|---|---|---|---|
| A | 4.76, 3.83, 7.33 | 6.35, 4.69, 8.96 | 9.51, 10.82, 10.85 | 0.50, 0.35, 0.68 | 0.98, 0.93, 1.03 | 4.88, 4.12, 7.09 |
| B | 5.25, 5.73, 4.22 | 6.53, 7.03, 5.45 | 6.53, 11.53, 9.99 | 0.80, 0.50, 0.42 | 0.99, 0.91, 0.91 | 5.32, 6.30, 4.64 |
| C | 3.79, 6.82, 4.63 | 5.05, 8.34, 5.84 | 7.86, 10.26, 6.47 | 0.48, 0.66, 0.71 | 0.76, 0.81, 0.94 | 4.98, 8.39, 4.92 |
| Q | 7.57, 7.70, 7.34 | 9.08, 9.18, 8.76 | 13.38, 13.38, 12.93 | 0.57, 0.58, 0.57 | 1.12, 1.10, 1.10 | 6.78, 7.01, 6.66 |
| R | 8.27, 8.42, 8.17 | 9.08, 9.18, 8.95 | 13.42, 13.30, 13.19 | 0.62, 0.63, 0.62 | 1.12, 1.09, 1.07 | 7.40, 7.76, 7.62 |
| D | 7.75, 6.61, 6.08 | 8.78, 7.42, 6.88 | 7.70, 6.46, 7.11 | 1.01, 1.02, 0.85 | 0.90, 0.76, 0.91 | 8.66, 8.70, 6.64 |
| D | 5.73, 6.69, 6.77, 7.45, 5.91 | 6.55, 7.59, 7.62, 8.46, 6.64 | 6.31, 6.89, 6.10, 7.78, 9.12 | 0.91, 0.97, 1.11, 0.96, 0.65 | 0.72, 0.83, 0.69, 0.79, 0.69 | 7.94, 8.08, 9.86, 9.48, 8.51 |
| D, before | 5.59, 6.05, 3.78 | 7.52, 7.62, 4.57 | 7.45, 6.54, 5.96 | 0.75, 0.93, 0.63 | 0.96, 0.82, 0.91 | 5.85, 7.34, 4.16 |
| D, before | 4.72, 4.71, 4.39, 4.93, 4.99 | 6.11, 5.72, 5.37, 6.03, 6.06 | 6.85, 7.29, 7.00, 7.06, 8.50 | 0.69, 0.65, 0.63, 0.70, 0.59 | 0.73, 0.89, 0.68, 0.84, 0.70 | 6.46, 5.26, 6.44, 5.89, 7.13 |

In run A, differential-reduce did 0.188, 0.200 and 0.180. Skewproof was 25, 19 and 41 times as fast.

## With deletions and replacements

With `--signed all`, a sixth of each stream's changes are deletions and a sixth are replacements. The record that leaves is drawn evenly from all
that are there. With `--signed tables`, that holds for machines, jobs and tasks, and readings only arrive. A replacement counts as one change. The peer is
differential-reduce, whose `reduce` reads all of a key's values when one changes.

These three rounds used `--scale 0.5`, which gives 15.0M changes, or 11.5M with `tables`. They ran on a virtual machine with 32 AMD EPYC cores that was **shared, at a load
average above 100**, and both contestants were built at optimisation level 2. Figures are million changes per CPU-second.

| view | signed | skewproof | MB | differential-reduce | skewproof over it |
|---|---|---|---|---|---|
| `peaks` | all | 2.39, 2.04, 2.82 | 986 | 0.29, 0.34, 0.36 | 8.16, 5.95, 7.84 |
| `task_peaks` | all | 2.15, 2.66, 2.56 | 978 | 0.26, 0.32, 0.34 | 8.28, 8.36, 7.63 |
| `peaks` | tables | 6.77, 6.01, 9.72 | 292 | 0.28, 0.28, 0.26 | 24.51, 21.32, 37.77 |
| `task_peaks` | tables | 4.84, 5.29, 7.55 | 328 | 0.28, 0.29, 0.30 | 17.13, 18.49, 24.99 |

The target was 5 times. [The journal](signed-rows.md) has the design, and what views without deletions pay for it.

## Triangles

Directed triangles through each vertex, in 2M edges with a tenth of their ends at 16 hubs. The peer
is a worst-case-optimal delta query built from `differential-dogs3`, which needs release 0.25. It
was not tuned for hubs, and it intersects their neighbours again at each repeated edge.

| run | skewproof | the cell alone | MB | differential | skewproof over it |
|---|---|---|---|---|---|
| A | 0.54, 0.50, 0.63 | 0.63, 0.54, 0.69 | 448 | 0.016, 0.015, 0.017 | 33.57, 33.40, 38.23 |
| D | 0.43, 0.62 | 0.45, 0.64 | 449 | 0.017, 0.016 | 25.04, 38.09 |

The gap grows with the graph. At 3bf7d7d it was 21 to 30 times here, and 11 to 17 times on 800,000
edges (`--scale 0.4`).

## TPC-H

Scale factor 1 from the `tpchgen` crate, about 7.7M records, with every table arriving at once in
the generator's order. The peer's join order was chosen by hand. Q3 has 11,620 rows:

| run | skewproof | the cell alone | MB | differential | skewproof over it |
|---|---|---|---|---|---|
| B | 17.49, 15.94, 12.97 | 40.52, 35.82, 27.96 | 134 | 9.13, 9.21, 6.87 | 1.92, 1.73, 1.89 |
| C | 15.29, 13.45, 14.02 | 32.24, 23.21, 25.38 | 128 | 12.27, 9.91, 6.89 | 1.25, 1.36, 2.03 |
| D | 20.96, 13.44, 18.67 | 39.88, 21.50, 32.06 | 127 | 11.11, 11.95, 10.23 | 1.89, 1.13, 1.82 |
| D, before | 8.95, 14.79, 7.33 | 16.65, 30.96, 13.50 | 128 | 9.98, 7.72, 11.40 | 0.90, 1.92, 0.64 |

Q5 has 5:

| run | skewproof | the cell alone | MB | differential | skewproof over it |
|---|---|---|---|---|---|
| B | 4.58, 3.69, 3.96 | 5.98, 5.01, 5.33 | 602 | 3.69, 4.52, 4.14 | 1.24, 0.82, 0.96 |
| C | 2.95, 3.01, 4.02 | 3.63, 3.67, 5.06 | 554 | 2.58, 3.46, 3.52 | 1.15, 0.87, 1.14 |
| D | 3.87, 4.68, 5.16 | 4.47, 5.42, 5.94 | 554 | 3.28, 3.97, 4.03 | 1.18, 1.18, 1.28 |
| D, before | 3.68, 2.61, 3.65 | 4.73, 3.53, 4.52 | 554 | 2.53, 2.86, 3.82 | 1.45, 0.91, 0.96 |

## As routers and workers run it

    cargo run --release -p skewproof-join --example one_core -- peaks --cells 200 --routers 8 --seconds 8

This adds routing and the wire, and has many cells take turns, so that frames are small and caches
cold. The old code (7b2c86c) and the new (3ad21bd) ran at the same time on one core, three times,
with no snapshot held. Figures are nanoseconds an event; inserting includes sealing.

| | code | project | encode | decode | insert | MB |
|---|---|---|---|---|---|---|
| `peaks`, 200 cells, 8 routers | old | 40, 32, 50 | 47, 42, 45 | 69, 62, 65 | 233, 222, 230 | 365 |
| | new | 34, 28, 38 | 37, 33, 36 | 32, 29, 31 | 155, 140, 153 | 418 |
| `task_peaks`, 200 cells, 8 routers | old | 34, 38, 33 | 45, 51, 50 | 60, 69, 67 | 366, 408, 370 | 631 |
| | new | 29, 29, 28 | 35, 41, 40 | 31, 35, 33 | 210, 235, 220 | 702 |
| `peaks`, 16 cells, 4 routers | old | 32, 31, 53 | 22, 22, 35 | 22, 23, 36 | 144, 142, 220 | 280 |
| | new | 27, 25, 42 | 16, 16, 28 | 16, 15, 23 | 108, 106, 164 | 320 |

Decoding is now part of inserting. [The journal](join-speed.md#a-third-round-what-a-miss-costs) has later figures, which are 10 to 24% lower for the two together.

Spread over 200 cells, a task takes more than 200 bytes: about 207 for `peaks` and 350 for
`task_peaks`, whose static plan here copies usage. Machines and jobs are copied too, and each table
has a partly filled page.

## Apache Flink SQL

Flink 2.3.0 on Java 17, as a streaming job on a local cluster: parallelism 8, state on a 16 GB heap,
no checkpoints, mini-batches on. It gets the first 10M events of the same feed. Its changelog is
summed to the same digest, and every run that finished matched. Figures are thousands of events
per CPU-second of the JVM, from the job's submission to its end.

| view | as written | pushed down by hand | pushed down, no mini-batches | Skewproof on those 10M |
|---|---|---|---|---|
| `peaks` | 42, 41, 40 | 24, 29, 26 | 32 | 2,760 |
| `task_peaks` | 45, 47, 48 | 28, 33, did not finish | 37 | 3,360 |

The run that did not finish hit the limit of 240 s while the host's load rose to 285. The last two
columns are single runs, and the last is from 2e560d2, before the join was tuned.

This is not like for like. Flink also parses CSV, moves rows between threads, compiles its hot code
as it runs, and emits each change to the view. And five seconds of the feed is kind to the query as
written, whose matches multiply as events accumulate.

[journal/join-speed.md](join-speed.md) tells what was found and changed along the way.
