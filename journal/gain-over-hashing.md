# The gain over hashing

The README claimed that plain hashing falls behind under skew, but our only figures for that were from a model of the routing, and from an early build on a loaded host.

    benchmarks/plans.py DIRECTORY --views VIEW --seed SEED

This holds each of 32 workers to an eighth of a core, so that none can take a hot job alone. It sends 2 million events a second for 36 s, in which the hot job moves twice.
The runs are of commit 82c89c89 with the embedded log, on a virtual machine with 32 AMD EPYC cores. Its host took away 5 to 30% of the cores' time: most in the first run, and least in the last of `peaks`. Every run was exact.

| View, and its seeds | Plan | p99 of each run, ms | Worst second after the first five, ms | Imbalance |
|---|---|---|---|---|
| `peaks`: 24229, 24923, 17323 | Skew-aware | 1,011, 835, 222 | 939, 1,183, 293 | 1.05 to 1.07 |
| | Plain hypercube | 3,007, 507, 283 | 3,407, 603, 455 | 1.89 to 1.94 |
| | Hash | 36,863, 35,583, 37,119 | | 8.9 to 9.9 |
| `task_peaks`: 3593, 4911, 22975 | Skew-aware | 3,839, 1,519, 1,207 | 4,319, 1,815, 1,439 | 1.06 to 1.10 |
| | Plain hypercube | 34,815, 36,351, 35,071 | | 9.5 to 10.0 |
| | Hash | 36,095, 35,839, 35,327 | | 9.3 to 9.6 |

A p99 of 35 s is the length of the run: those plans never caught up.

Our target was that the skew-aware plan has no second over 500 ms, and is never the worse choice. **It missed the first in five runs of six, and the plain hypercube won one run of `peaks`.**
The stolen time may explain some of that, but these runs cannot say how much.

Hashing on the machine was not run. It suits `peaks` much better, and `task_peaks` no better, as [an earlier build showed](middle-results.md#one-host).
