# A worker's memory crept up to the sum of its peaks

**Who found it.** CI, in the test of a range through migrations and a kill, in [`test_ranges.py`](../tests/views/test_ranges.py). That allows workers' peak memory to be 1.25 times as much in its last third as in its first. It was 1.12 to 1.254, so about one run in eight failed.

**Wrong guesses.** We blamed the kill, and in it the stacks on which reads [pause for the disk](freezing-without-waiting.md), and the larger batches of [a recovery](restarting-full-workers.md). But memory rose by 11% without any kill, and all of that was in mimalloc's arena, not in stacks. Having mimalloc purge at once did not help either.

**Cause.** A trial build counted one worker's live allocations by size, in that test's load without the kill.

| MiB | After 10 s | 40 s | 80 s |
|---|---|---|---|
| Allocated | 8.3 | 9.5 | 9.3 |
| The sum of each size's peak in the last 10 s | 15.2 | 17.1 | 17.0 |
| The sum of each size's peak ever | 15.2 | 19.1 | 21.2 |
| Resident | 22.2 | 29.5 | 32.7 |

So nothing leaks. mimalloc keeps blocks of 10 to 512 KiB in runs of one size, and gives a run back only when all of it is free. A table's pages, a checkpoint's copies and a read's buffers have those sizes, and each size stayed resident up to its highest peak.
A kill only brings one more peak, on every worker at once.

**Fix.** A worker keeps a few freed blocks of each such size on [a stack](../crates/skewproof/src/allocator/spare_blocks.rs), and gives back the memory of those that stay unused for 2 to 4 s.
A stack holds at most 32 blocks and 4 MiB. A process that has taken huge pages does without, since giving a block back would split one.

| Eight workers, on a busy host | MiB in the first third | In the last | Ratio | Their CPU time, s |
|---|---|---|---|---|
| Before | 266 | 314 | 1.18 | 30.2 |
| Before, without the kill | 277 | 307 | 1.11 | 32.1 |
| Before, purging at once | 268 | 309 | 1.16 | 30.6 |
| After, two runs | 211, 210 | 230, 230 | 1.09, 1.09 | 30.5, 30.5 |

**Options that were not built.** Giving each such block back as it is freed would fault in every page that a checkpoint copies. Sweeping mimalloc's own free blocks would not last, since it uses them all in turn.

**Tests.** `blocks_that_a_peak_has_left_stop_being_resident_while_their_neighbours_stay_in_use` asks the kernel. It was seen to fail if the sweep only frees. The test that found this is unchanged.

**What remains.** A peak of more blocks than a stack holds stays resident as before, so large workers gain little. The main job at full size was not timed with this.
