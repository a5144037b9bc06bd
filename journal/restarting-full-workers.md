# Restarting full workers

**Decision.** Cells that do not fit on the other workers wait for their own, after a planned stop and briefly after a crash. A planned stop first has them saved.

## The problem

With full memory, a rolling restart under the full feed stopped dashboards for minutes, and input fell to a fraction. Rows that could freeze counted as free memory, so a stopping worker's cells went to full ones.
Each taker froze half its rows in one wave, and had all input refused meanwhile. The cells were then moved back, five at a time.

## The options

| Option | For | Against |
|---|---|---|
| Hand over, with the takers freezing beforehand | No gap. | Each cell is built twice, and each taker freezes and thaws half its memory. A full cluster has no time for that. |
| Keep the old process until the new one has its cells | No gap. | It needs two processes' memory on the machine, and no supervisor restarts a node that way. |
| Have the new process use the old one's segments on the disk | Nothing is copied from the store. | Attaching reads no segment anyway, and the copy is off the critical path. A disk that is trusted needs names and checks of its own. It was not built. |
| **Let the cells wait, and attach them where they were** | The others do nothing. | The view stands still for as long as a restart and a recovery take. |

## What a stop does

[`farewells.rs`](../crates/cluster/coordinator/src/nodes/farewells.rs) has the steps: [read back](bug-stop-trusts-unread-store.md), wait for builds, save, evict. The worker serves throughout, and hot keys are still split meanwhile.
Waiting for builds matters most. An operator goes on once a worker is `up`, which is before its cells are back.

A crash is told from a lost machine by the closed connection. Only the first is awaited, for 5 s, since a supervisor restarts a process sooner than full workers can take its cells. If none does, the 5 s are lost.

## Figures

Each column is one run on a quiet machine with 32 cores: 200 workers of 36 MiB in ten processes, 2M events/s, and 400 dashboards. Rows freeze from about 90 s. One process is killed at 115 s, and then all are restarted in turn.

| | Cells wait | And history goes in batches |
|---|---|---|
| The recovery after the kill, which replays 120 MB | 7.4 s | 1.9 s |
| A recovery after a stop, which moves 40 to 80 MB | 1.2 to 3.5 s | 0.74 to 0.86 s |
| The worst second's p99, at the kill and during the restarts | Not measured. | 3.3 s and 3.0 s |
| Requests refused, and records never shown | Not measured. | None |

The second run also had reads of frozen blocks that do not block the thread, so the gain is not the batches' alone. It was exact. Its ten restarts had worst seconds of 1.7 to 3.0 s.

With workers of 60 MiB, which had been full for two minutes, one run of ten restarts had a p99 of 2.7 s, and worst seconds of 3.5 to 4.8 s. It was exact, refused nothing, and was under 1 s again 4 s after the last. A kill was not run at that size.

**The batches.** History was inserted in steps that halved whenever one took over 10 ms. By reading, an attached cell's steps wait for frozen rows in the store, so they shrank, and then waited once for each row.
Its history is only its latest input, so it now takes 256 KB at a time, as it would a version. Routers also no longer wait for the cell to be attached before they read on: their part fell from 1.4 s to 0.13 s.

## Where a restart's time goes

| From the eviction until | After, s |
|---|---|
| The old process is told that it may stop | 0.03 |
| The new one starts. `up` pauses for 0.1 s of this. | 0.27 |
| It is admitted, and the recovery starts | 0.33 |
| Its cells are attached, with about 27 MiB of hot rows each | 0.6 to 0.7 |
| Most of their history is in | 0.85 |
| The rest is in, and the view is live | 1.13 |
| The last dashboards are fresh | about 2.3 |

**The aim of 2 s is missed, by 1 s here, and by 2.8 s with 60 MiB.** Half of the gap comes after the recovery, presumably while 400 subscriptions open their searches in 20 cells whose segments are not yet on the disk. That was not traced.
Attaching grows with a cell's hot rows, at about 90 MiB a second. So a worker with gigabytes in one cell stands still for far longer, and needs second copies or spare memory.

## What went wrong

- **Each thread of a process had a stop of its own,** since threads' incarnations differ. Two workers of twenty were evicted, their cells waited 20 s for a process that had not exited, and were then recovered on full workers in 13 s. The simulation had one worker in each process.
- **A worker that had just frozen a wave looked half empty,** and was given a cell. One with frozen rows now counts as three quarters full.
- **Damage in an old checkpoint's partition states passed for a failing store,** and had cells handed over for nothing.

## The gate

[`gate.rs`](../crates/cluster/coordinator/src/building/gate.rs) charges each build for its buffers on the workers that it fills, and starts no large one while its class has spent a worker's budget.
Repairs and critical views have budgets of their own, so that a long backfill holds up neither a recovery nor a hot key's split. What one source reads ahead was nine whole segments, and is now 24 MiB or one segment.

In `recoveries_kill_each_other`, four workers were killed for memory before this work, and none after it. Each is one run, and the peak was only 14 MiB under the ceiling.

## Tests

The simulator's [`full`](../crates/testing/simulator/src/full.rs) gives workers a memory limit. It was seen to fail if rows that could freeze count as free, and if a crashed worker is not awaited. [`absences_tests.rs`](../crates/cluster/coordinator/src/nodes/absences_tests.rs) and [`decider_tests.rs`](../crates/cluster/coordinator/src/decider_tests.rs) have the decisions by themselves, and fail likewise, and without the gate.
