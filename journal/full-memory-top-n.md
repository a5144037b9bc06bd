# Why the overall top 50 stops once memory is full

**The question**, for one quiet machine with 32 cores: with the full feed, 200 workers and 60 MiB each, the overall top 50 stops at about 272 s
until the feed ends. What is it waiting for? A model at a tenth of the feed does not show it, so it needs the full size.

Two runs answered it, on a virtual machine with 32 AMD EPYC cores, the embedded log and one disk. The build was 7deaab8c with the first cures for full workers, none of which touches reads.

    RUST_LOG=info,searches=trace,skewproof_serve=debug,skewproof_gateway::subscriptions=debug \
    skewproof bench --sample-above 0 --check-rows 1000 --shift-every 30 --feed lifecycle --retention 10s --view task_peaks \
        --workers 10 --worker-threads 20 --critical --seconds 330 -- --memory-limit-mib 60

| Run | p50, ms | p99, ms | Worst second, ms | p99 of the other dashboards, ms | Refused requests | Cores | Exact |
|---|---|---|---|---|---|---|---|
| 1 | 111 | 24,319 | 34,303 | 2,623 to 2,735 | 6,020 | 11.0 | yes |
| 2, with `perf` and a sampler of threads for 30 s | 375 | 57,087 | 67,071 | 9,151 to 14,399 | 10,071 | 11.5 | yes |

## What happens

The log's target `searches` has a line for each round that an overall top-N waits for. Only the one by `matches` stops. Those by `max_cpu` and `max_memory` go on in the shared lane. Times are from run 1.

| Time | What the log shows |
|---|---|
| 270 s | A new job becomes hot. Its move takes 130 ms, and is not the cause. |
| to 280 s | Its tasks' counts crowd the threshold. The search, a tally of precision 8, mirrors 21,000 groups. Rounds take 40 to 160 ms. |
| 280.5 s | The mirror has been too large or too busy, so the search starts a successor with precision 32, in the same lane. That scans all 200 cells. |
| 281 to 285 s | Each round now carries a page of that scan. The lane publishes 0.4, 0.8, 1.0, 1.7 and 2.2 s late. The shared lane, which scans nothing, goes from 0.2 to 0.9 s. |
| 292 s | "A cell no longer has this version." The lane drops its links, and opens **both** searches again from nothing. The one that was still serving its readers now waits for a scan too. |
| 298 s | The scan has found 130,000 suspects. A tracker tightens its threshold only after its scan, so that is still the one from 290 s, while the counts have risen. |
| 307 and 325 s | The version is lost again, and the scans start again. None ends while input flows. |

So there are four links, and each alone would be survived.

1. **A scan reads frozen blocks on the workers' own threads, from the disk.** `LocalCopy::read` is a plain `pread`, with no read-ahead, of pages that were dropped from the page cache when they were written.
   In run 2, 0.5 of the 40 worker threads were on average in `folio_wait_bit_common` before the scan, and 7.5 during it. Five workers share a thread, and a round waits for the slowest of 200. That is why all other dashboards are late too.
   The CPU is not the limit: a third of the machine was idle, and the scan's three hottest functions took 3% of it.
2. **A successor shares its rounds with the search that it is to replace.** It was meant to cost readers nothing, and with rows in memory it costs a second. Here every round of the lane waits for a page.
3. **A lane that is seconds behind pins an old version, and a full worker lets that go** (`limits::too_old`). A cell can say what has changed only since a version that it holds, so one such cell ends the round for all.
   That this is what released the version is inferred: the workers log nothing about it, and no cell was replaced.
4. **A lost version restarts every scan in every cell**, with a stale threshold. A scan takes longer than the 14 to 18 s between losses.

## What to change

These were the guesses then. [Another page](searches-that-go-on.md) says what was built.

| Link | Change |
|---|---|
| 1 | Have a scan ask for its next blocks ahead, and pause for absent bytes as it does for a segment in the store. No worker's thread then waits for a disk. |
| 2 | Open a successor in a lane of its own, or give its pages only rounds that nothing else waits for. |
| 3 and 4 | Treat a cell that has lost the version like one that was replaced, as `Tracker::replace_cells` does, so that the other 199 keep their watches and their progress. |
| 4 | Tighten the threshold during a scan, from the groups that were on top before. |

## Wrong guesses

- That the move at 270 s is slow over frozen rows. It is as quick as the five before it.
- That the scan is costly to compute. It mostly waits.
