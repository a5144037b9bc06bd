# Moving state while input flows

**Decision.** A new cell takes live records at once, and loads its history alongside them, which is correct because inserts
commute. Input never pauses, and a failed move just drops the new cells. Stopping to move would have paused input for 0.5 to 8.5
s. A move sent 6 to 10 MB on average, where rebuilding from a checkpoint and the log would send about 1,100 MB.

## The problem

A new plan changes which rows each cell needs. Aggregates cannot be rewound or taken apart, versions must
keep coming, a reader may hold an old version for a minute, and any node may die halfway.

## The protocols considered

Only the last was built as a migration. The third is how recovery works, so it could be measured too.

| protocol | pause | bytes over the network | if a node dies halfway |
|---|---|---|---|
| Stop, move, resume | The whole move: 0.5 to 8.5 s in the runs below | What moves | Half-moved state must be put back. |
| Edit cells in place, a few keys at a time | Short | What moves | The same. Also, a maximum cannot be un-merged, and an old version would need rows that have left. |
| Rebuild from a checkpoint and the log | None | All of the view's state, and up to 10 s of input: about 600 MB and 500 MB, 40 s into the full feed | Drop the new cells. |
| Copy a snapshot, buffer frames, then catch up | None | What moves | Drop the new cells. The buffer has no bound if the copy is slow. |
| **Feed the new cell at once, and load its history alongside** | None | What moves: 6 MB on average for `peaks` and 10 MB for `task_peaks`, on 200 workers | Drop the new cells. |

The starting design was the fourth. The fifth follows from one observation: every insert commutes, so
history need not arrive before the present. There is then no buffer and no catching up, and backfill and
recovery are the same code with other sources. The simulator ran 251,019 migrations under faults with no
wrong answer ([simulator.md](simulator.md)).

A copied row must reach each new cell once. Every old cell works out, from the two plans alone, whether it
is the one to send it, and prefers the copy already on the same worker. Most of a rebuild is thus local.

## What it cost to rebuild every cell

All at 2M events/s unless it says otherwise, with 400 dashboards. "Worst second" is p99 staleness.

| where | view | a move takes | worst second | usual second |
|---|---|---|---|---|
| 200 workers on one 32-core host, exports unpaced (5b63b0b) | `peaks` | 0.5 s | 643 ms | 80–100 ms |
| the same, an 80 s run (3bf7d7d) | `peaks` | under 1 s | 550–820 ms, for 2 s | 80–130 ms |
| 16 workers on that host, 8M events/s (5b63b0b) | `peaks` | 1.3–2.3 s | 380–530 ms | 200–300 ms |
| 200 one-core VMs, exports paced (f9eaaf9) | `peaks` | 1.1 s | 240–370 ms | 170–250 ms |
| the same | `task_peaks` | 2.0–2.3 s | 1,215–1,639 ms | 250–330 ms |
| `deep` at 1M events/s, 32 workers drained to 19 on one host: 2,374 MB (616a45a) | `task_peaks` | 8.5 s | 1,255 ms | 135–960 ms |

**Our wrong guess was that the bytes moved would be the cost.** A 7 MB move made a 2 s bump, because every
cell is rebuilt, even one that gains a handful of rows. On one host all 200 did so at the same moment, so
exports are now spread over up to 1.2 s (d874c81). The rows before and after it differ in hardware too, and do
not isolate that change. For `task_peaks` each cell also copies all 150,000 machines, and subscriptions
must rescan the new cells at the switch ([serving.md](serving.md)); we have not separated the two.

Rebuilding also repeats the joining. On a many-to-many view that can take longer than the plan lasts, so the
planner prices a move by that work ([saturation.md](saturation.md)).

That led to [amendments](amendments.md): most cells only *gain* rows when a value turns hot, and now carry on in place.
