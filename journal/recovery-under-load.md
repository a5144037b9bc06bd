# Recovery under load

**Decision.** A fault may never set off open-ended work. A subscription's round now ends only when every worker has
answered or been evicted, it keeps its watches in the cells that survive, and nothing more is asked until the lost cells are back.
A worker shares its thread by weight among versions, recovery, reads and migrations, and drops reads that nobody waits for.

| | before | after |
|---|---|---|
| `tests/recovery/test_recovery.py`: two of five workers die under 16 costly dashboards | no answer in 120 s | passes |
| the simulator's `overload`, with the old behaviour planted again | 16 of 16 seeds stall | 600 of 600 pass |
| `peaks` on `lifecycle`, 2 of 16 workers killed: the longest pause between versions | 5.8 s | 2.2 s |
| the same run: p99 in the worst second after the kill, and requests refused | 6.9 s, and 10,393 | 3.8 s, and none |

The last two rows are one run each, side by side, of development builds at 300,000 events a second with a one-minute range and
2.2 GB of state. The 32-core host had a load average near 60, and p99 was over 1.5 s before the kill. They show a direction and no more.

## The problem

With 29 GB of state, losing a machine of 20 workers stopped all answers for 13 minutes, and the workers stayed at 100% CPU after every
client had gone. On one host, a loss that was never recovered from under 400 subscribers cost 3 s under one. Four things made a loop:

1. A round sent its requests to every surviving worker, and then failed at once because one worker was gone.
2. A failed round discarded its links, so the next one, 50 ms later, opened every search again with a scan of every cell.
3. A worker answered all its waiting reads, up to 4,096, before it looked at a version, a piece of history or a message.
4. So probes went unanswered, a router was evicted, and the recovery that it was replaying for began again.

Requests came 20 times a second whatever the workers did. Once opening the searches took a worker more than 50 ms, its queue could only
grow. That is why small states never showed it, and why the simulator, in which work took no time, could not.

## What was done, and what else was considered

**The round is a closed loop.** A worker that fails or is evicted gives *missing* responses, and the round goes on to hear the others.
A gateway therefore has at most two round trips open at a worker, whatever has failed. A longer pause between attempts would only have moved the
size at which the queue grows. The pause does double now, up to 400 ms, but nothing rests on that.

**Only the lost cells are opened again.** Trackers could already replace some of their cells after a migration. A link whose response
went missing is now marked as broken, and counts as replaced at the next version even if the same cell answers then. The survivors' reports
are changes, so they add up over the versions that were skipped. A search that had not yet settled is closed and opened again, since it finds
its first threshold within one version. The random tests of `serve` now silence one cell in a fifth of their advances.

**A worker schedules by order and by share.** Strict priority would let a backlog of versions starve reads. Taking one task of each kind in turn
would give a 300 ms scan three hundred times the share of a 1 ms version. So each kind is charged its time divided by its weight, and the most
urgent kind runs unless it is 5 ms ahead of another. History for a migration comes after reads, because the old cells are still answering and
staleness matters more. Among reads, the readers take turns. One task is still not interrupted: a version, or a scan of a view with
`COUNT(DISTINCT)`, which has no pages, holds the thread for as long as it takes.

**Reads are cancelled.** Dropping an unanswered call sends a cancellation. A gateway that dies sends none, so a read also lapses
5 s after its caller last asked about it. The first attempt counted that time in ticks of 125 ms. But a worker that is busy with 300 ms tasks ticks
once for each, so 5 s became 12 s exactly when it mattered. It now counts real time, but at most 500 ms for one task, in which no inquiry can be read.

**Routers are not blamed for busy workers.** Heartbeats carry a count of the worker thread's ticks. While most workers' counts stand still, unanswered
probes evict no router. The three workers that a router probes are also far apart now, and no longer neighbours on one machine. No scenario
isolates this rule.

**Starvation is told from failure by its pattern.** Learning patience from any long silence was rejected: one paused machine would then slow the
detection of the next real loss. Eight separate late heartbeats in 10 s, from three workers or more, stretch the limit to three times the longest of them, up to 6 s.
Without hysteresis, starved workers were evicted in 6 of the first 10 seeds, because lapses become fewer as they grow longer. The scenario itself was wrong at first too: it let a last,
lone pause begin many seconds after the others had ended, and that is rightly taken for a failure. Starvation that begins abruptly, with a silence of over a second, still evicts.

**A recovery outlives the loss of a bystander.** Any eviction in the grid used to abort it, although it needs nothing from the cells that it keeps.
It now finishes, and a second one follows. In its first second it is still widened instead, so that one machine costs one build. New cells
go to each machine in turn. Before, they went to the lowest worker ids, which may all be on one machine with one link.

## Pricing work in the simulator

Tokio's virtual clock cannot move inside a computation. So a worker tells its `Host` what it has done, in bytes inserted and rows scanned, and reads its
scheduling clock from the `Host`. The simulated thread runs ahead of the clock by the price of that work, is not polled until the clock has caught up, and
sends its messages late. Raising the prices lets 3,000 rows stand for gigabytes, and a seed of `overload` takes about a third of a second. At first a
reply and the answer to a later inquiry left at the same instant, the network swapped them, and callers took replies for lost. One TCP connection cannot do that, so a
busy thread now resumes a millisecond after its messages have left. Five planted bugs, one for each mechanism, are all caught within 16 seeds.

## Not done

**A recovery still starts again if it loses one of its own workers or a replaying router.** A source of history is one run of one process, because a cell
tells a repeated piece from a new one only by its number. The way forward is to make a source's pieces a function of the build alone: a checkpoint's pages already come in a fixed order,
and would need flush points that do not depend on the other destinations, while a replay would need pieces cut at fixed offsets. Any node could then take over a source, skip
what each cell has confirmed, and leave out cells whose workers are gone.

**A lost cell is still loaded by one survivor.** Splitting it among several for good needs a plan in which one position is divided further, which is the planner's hot-key split
applied to a whole cell. Short of that, other workers could fetch and decode its pages, but inserting them is probably the larger cost, and stays on one thread. Giving each worker several smaller cells
would split a loss with no new mechanism, at the price of more copies of replicated rows. None of these was measured.
