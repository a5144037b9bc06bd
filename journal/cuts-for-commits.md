# Cutting sooner for a commit

**Decision.** On a small cluster, the cut that completes a commit need not wait for the usual 20 ms.

## The problem

[Announced commits](announced-commits.md#cost) take two cuts: one that holds the stage, and one that holds its end. So a lone `INSERT` took 43 ms instead of 21. Readers of its relation wait for the second.

## Options

| option | against |
|---|---|
| Decide without waiting for the first cut | Readers would wait for longer, since a commit would be decided for nearly all of its life. Backups would know commits whose stages they lack, and a commit that now fails cleanly while there is no leader would get `08007`. |
| Let a reader pass a commit whose client is still waiting | It must ask that commit's gateway, and a copy of a renamed table must wait all the same. |
| Always cut as soon as a commit has ended | Steady writers would make four times the versions, and many limits count versions. |
| **The same, but at most two cuts in 20 ms** | It helps only where versions are cheap. |

The early cut still waits for [the time that a version costs the workers](cost-of-a-version.md), which is 5 ms for two. From 33 workers on that is over 20 ms, and nothing changes. Nor does it with `--cut-interval-ms`.

## What it gains

Medians in ms, on two workers with the embedded log. These are single runs on a host with twice as many running threads as cores.

| | 7deaab8c | two cuts | an early cut |
|---|---|---|---|
| `INSERT` into a stream | 21 | 43 | 28 |
| `UPDATE` | 22 | 43 | 33 |
| reads, one after another, of a table that four sessions keep writing | 0.9 | 18 | 7 |
| the same at random moments | 2.7 | 13 | 13 |

## The cut after an early one

That form counted the next 20 ms from the early cut, so a session's next statement waited for all of them. The next cut now keeps its usual time, which is still at most two in 20 ms.
These are three runs of each in turn, of 100 statements, on a host with five times as many running threads as cores.

| medians in ms | 7deaab8c | counted from the early cut | now |
|---|---|---|---|
| `INSERT` into a stream | 21.5, 22.2, 21.7 | 32.0, 33.4, 34.8 | 23.3, 22.1, 24.8 |
| `UPDATE` | 22.7, 22.0, 22.9 | 32.2, 32.5, 33.7 | 24.2, 22.7, 27.8 |
| versions a second, during the `INSERT`s | 44 to 47 | 58 to 62 | 77 to 85 |

So one statement after another takes nearly what it did, for almost twice the versions. A read still waits for every commit to its relations that has been announced.
