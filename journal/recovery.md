# Getting a lost worker's cells back

## The problem

A worker holds its cells only in memory. When it dies, no version can be published until they exist again,
and that must take seconds however long the input is. No other cell may roll back.

## What a checkpoint holds

| option | size at the full feed | to restore one cell |
|---|---|---|
| Each cell as it is | For `task_peaks`, 200 copies of 150,000 machines: 30 million rows, beside some 4 million of tasks (by count) | Read that cell's pages. The plan must be the same. |
| **Each row once** | The 4 million, and the machines once | Read that cell's pages, and other cells' pages that hold shared rows. |

We chose the second. It uses the rule that a migration already has, as if handing all rows to a plan with one
cell. A checkpoint is then independent of the plan, so a crash just after a migration needs no special case.

Pages are copy-on-write and remember when they last changed, so a round writes only those that did, and every ninth
writes all, so that the log can be trimmed. Rounds come 10 s apart, which bounds the replay. Workers never talk to the
log: routers store and replay for them, which spares a thousand Kafka clients.

## Rebuilding, or a warm standby?

We did not build standby cells, so this compares a measurement with a bound. At 2M events/s on 200 workers,
in one run on a 32-core host ([performance](../docs/performance.md)):

| | worst staleness after a worker is killed | cost while healthy |
|---|---|---|
| Rebuild from the checkpoint and the log | 3.0 s | Checkpoints, which a full outage needs anyway |
| A standby copy of each cell | At least 1.5 s, the time to suspect the worker | Twice the frames, the inserts and the state |

With 1,000 workers and no data, replacing five cells took 0.55 s, so much of the other 1.5 s is fixed cost too. A
standby could save at most half of a pause that is already within the 5 s allowed, and would double the bytes on each
worker's link. We rebuild. That may change with very large cells: a lost cell goes whole to one survivor, and
**recovery has not been timed with gigabytes of state**.

## Afterwards

Our first version reshaped the grid for 199 workers, and again for 200 when the worker came back, moving most rows
twice. Now the lost cell shares a survivor for up to a minute, and moves alone to a worker that returns (841d8ee).
