# The whole cluster stalls for a second or more, several times a minute

**There are now fewer such stalls, but each is as long as before.** We had put it down to checkpoints. At reduced sizes **the stalls come from migrations, and remain with checkpoints turned off**.
Most of those migrations promise only a 1.1 to 1.3-fold gain. That the same holds at full size is likely, but not shown.

**How it shows.** [At full size on half of a busy host](one-busy-host.md), all dashboards of `task_peaks` stalled about every 13 s, and at the end for 1 to 3 s.
That takes [the top 50](bug-top-drifts.md) past 2 s. Checkpoints come at that rhythm, but [so can reliefs](ten-machines.md#losing-a-machine), which began every 10 to 20 s on ten machines.

## What was measured

These are single runs of a build with assertions, on a 32-core host whose load average was mostly 80 to 200. The benchmark's `--json` has `migrations` and `p99_ms_by_second`,
and its `footprint` shows when checkpoints were written.

    skewproof bench --feed lifecycle --view task_peaks --retention 1m --seed 110 --producers 32 FLAGS

- **A tenth of the size** is `--workers 20 --rate 200000 --shrink 10 --dashboards 40 --seconds 900`. Its p99 was 2,207 ms, and 2,863 ms in the last minute, much as at full size.
- **Short of CPU time** is `--workers 120 --routers 2 --rate 100000 --shrink 20 --dashboards 16 --seconds 110`, with a version every 200 ms, and the log and the store in memory.
  The workers use about 1.2 cores. They were stopped and continued so that together they got 1.4.

The table has the worst second's p99 in the four seconds around each event. Checkpoints within 6 s of a migration are left out, and so is each view's first plan.

| run | at a migration | at a checkpoint | between checkpoints |
|---|---|---|---|
| a tenth of the size | **1,195 ms**, the median of 14 | 470 ms, of 54 | 499 ms, of 55 |
| short of CPU time | **1,239 to 2,303 ms**, 4 times | 387 to 743 ms, 4 times | 313 to 579 ms |
| the same, with no checkpoints | **1,855, 3,631 and 3,167 ms** | | under 1,000 ms, but for 5 s after a migration |

Ten of those 14 migrations promised a 1.1 or 1.2-fold gain, and the seven in the other runs 1.2 or 1.3. In the long run, 40 seconds were over 2 s. Twelve came with a migration, and four a few seconds after one.
Six came while an unrelated file's fsync took up to 2 s, because tests of the disk and other work were using it. We did not trace the other 18, which were in the thirteenth minute and just before, when the crowd forms at full size.

## The cause

A [relief](../crates/engine/hypercube/src/planner/relief.rs) rebuilds up to a tenth of the cells, each with all its rows, and every top-N then scans the new cells. In the long run that about doubled the workers' CPU time
for two seconds, and took about 500 MB of fresh memory, although only 1 to 3 MB moved between nodes. Every version waits for the slowest worker.

The planner took every relief for background work, whose [price](../crates/engine/hypercube/src/planner/move_cost.rs) stops growing at 50,000 rows in a cell, so that a hot key never waits.
Values that were only warm got the same price. So the real cost grew with the view while the price did not, and without spare cores it was paid in staleness.

## What checkpoints cost

- **Trimming and deleting hold up nothing.** No lock that an append or a read needs is held while a file is removed or synced. On four workers, we made each removal of a segment take 5 s, each removal of
  an object 2 s, and each fsync in the store 1 s. The worst second's p99 was 501 ms.
- **Their writes alone did not stall the disk.** A tenth of the size writes 60 to 90 MB each time, and up to 254 MB after a migration. We imitated 200 workers that write 800 and 1,500 MB, beside a file that is appended to and
  synced. Its slowest fsync took 6 and 57 ms. In one later try, with less to write each second, it took 2 s. So a shared disk can stall the log, but we could not make it do so at will.
- **Their CPU time does show on many workers.** At a tenth of the size one takes about a core-second, within 3 s. Even a small one takes about 20 ms of each worker, mostly for fresh huge pages in the store's threads, and for creating files in one folder.
  On 120 and 200 workers that often raised the p99 from about 0.5 s to between 0.9 and 1.2 s, and less when the host was calmer. Keeping freed memory for a minute did not help, and took 2 GB more.

## The fix so far

A relief that promises less than a 1.5-fold gain now has [its real price](../crates/engine/hypercube/src/planner/mod.rs), so in a large view the gain must first last long enough to repay it.
One for a value whose rows are costly keeps the low price. Without that exception, a job whose tasks begin to move was no longer spread in time, as one of the planner's tests showed.

**The test.** `a_job_that_is_only_warm_does_not_get_large_cells_rebuilt_at_once`, in [`planner.rs`](../crates/engine/hypercube/tests/planner.rs).

**The cost.** A large view's busiest cell can stay up to half again as loaded as it need be, for longer. No format changed.
[A short run at full size](checking-the-list-a-fifth-time.md#what-the-fixes-cost) showed neither a cost nor a gain, since it has only two migrations.

## What is left

The moves that remain stall as before. The four for a new hot job reached 0.4, 0.9, 1.1 and 4.3 s, the last of them 5 s after another migration.
[The full-size test](../tests/known_issues/test_known_issues_full_size.py) is still expected to fail.
