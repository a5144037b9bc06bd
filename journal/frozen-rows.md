# Rows that freeze

**Decision.** Single rows freeze, inputs and finished rows alike, into immutable segments of our own packing. A write thaws the rows that its join will touch, and a read thaws nothing.

## The problem

`task_peaks` on `lifecycle` takes about 200 bytes a task, and gains 140,000 tasks a second. A batch task gets no write after 80 s, so nearly all of that memory holds rows that will never change.
But any of them may: records come late, and old jobs turn hot again.

## What freezes

Only the last of these was built. The others were ruled out on paper.

| Unit | For | Against |
|---|---|---|
| Pages of rows, as virtual memory | Row numbers stay, so no reader or join changes. | The hash indexes alone take about 40 bytes a task. One machine's rows lie on 4,000 different pages. A table's popular keys keep every page hot. |
| A group, such as a job, which thaws by being joined again | A checkpoint needs only inputs and segments. | An old job has 20 million tasks, and its first new record would thaw them all. Not every view has such a key. |
| Layers that are merged on reading, as in an LSM tree | A write to one table reads nothing. | A join must read its other side anyway, and a maximum that can fall needs all its terms. Every read would pay for the merge. |
| **Single rows, each in one place** | The joins stay as they are. A late reading thaws three rows. | Readers know entries by number, and an entry that moves changes it. Each new key must be sought in every segment's filter. |

A move is shown to readers as an entry that vanishes and another that appears, in one version. Subscriptions already handled both. Views on views did not:
a router keeps the last part that it is told of, so the cell now pairs the two ids by key.

## The format

The rows are those of a million preloaded `lifecycle` tasks: `task_peaks`' two input tables, and its results sorted both by job and by machine. Parquet (with zstd) and RocksDB (with LZ4 and filters of 10 bits) were driven from Python,
in single runs on a busy host, with their files in memory. Times are of the CPU, and include Python's call.

| Format | Bytes a task | Writing a task | Reading one key's block |
|---|---|---|---|
| Parquet, groups of 256 rows | 81 | 3.6 µs | 130 µs |
| Parquet, groups of 4,096 | 51 | 0.75 µs | 270 µs |
| Parquet, one group | 32 | 0.28 µs | 14 ms |
| RocksDB | 95 | 15 µs | 5 to 7 µs |
| **Our own, blocks of 256** | 47 | not timed alone | not timed alone |

Parquet's figures leave out filters. Ours are from a cluster with 8 million tasks of a twentieth of the fleet, and include filters and rows that had thawed, so the comparison is rough.
Parquet is small only in groups too large to read for one key. RocksDB reads one key quickly but stores rows, and neither can run under the simulator's clock and disks without more work.
Our blocks are searched without being unpacked. Readings are stored as their decimal digits when every one comes back bit for bit.

The results are stored once for each key that is looked up. An index of positions would save about 12 bytes a task by estimate, but one machine's rows would then take a read each, and not one for each segment.

There is no merging of segments. It would change the id of every row, and every reader would have to look at them all. A segment that is half dead, or very small, is thawed and frozen again instead.
So a table has about one segment for each round, 70 to 90 at six times its memory, and a new key is tested against each. That is the largest cost in profiles: 27% of a worker's time at first. [A directory](frozen-rows-at-scale.md) has since replaced the filters.

## What went wrong

- **The planner moved frozen cells as if they were small.** It caps the price of relieving a hot key. A cell of 5 million tasks was rebuilt for a job that stayed hot for 6 s, and the move had not ended after a minute. Such a move now has its full price.
- **A row whose weights cancel is not idle.** Rows that are in no result expire unread. But one with a deletion that expires before its record comes to life by itself. The model test found that.
- **Removing rows in the middle of a version broke heavy keys.** The join takes a key with few rows for light. Every removal is now followed by the check that a seal made.
- **Freezing raised the memory that it was judged by.** A result's row, its place in the index and its text stay until old versions go. Counting those began more rounds, which thawed small segments, which took more memory, and a table refused input for up to 15 s at a time.
  They now count as spare, and a round may thaw only an eighth of its table.
- **`memcmp` of two empty slices** was the suspect for 9% of a worker's time in that function, which left the profile once they were compared by a loop.
- **A burst left memory behind.** A few hot rows kept each page, and the dictionary never shrank, so a table stayed at over twice its limit. Empty chunks of the dictionary are now given back, and a calm cell that holds too much freezes every row once.
  The first guard against repeating that, a third more memory than at the last time, let one run in three stay large. It now counts tasks.
- **A passing excess suspended views.** Four views that grow in one version each believe that the whole budget is theirs. The worker now gives them time to freeze.

## What is not known

Three large runs were cut off by their time limits: Zipf-drawn changes to a table of nine times its memory, a preload of 150 million tasks, and `peaks --tables --range 24h` at a thousandth of the fleet.
In the last, workers of 32 MiB suspended the view during its head start, which takes 4.6 GB without a limit. That was before the last two fixes, and the cause was not confirmed.
The speed of state that fits in memory was not timed against the build before this work.

## The first runs of whole clusters

These are single runs. Staleness with frozen rows at the full feed had not been measured then, and neither had a range's step.

| Run | Result |
|---|---|
| `benchmarks/large_table.py`: 30 million rows, 4 workers of 64 MiB, a quiet host of 32 cores | Loads at 0.53 million rows/s, against 2.3 million in memory. Takes 500 MB frozen and 375 MB in memory, against 2,358 MB. Later changes ran at under 0.7 million a second. |
| `task_peaks` on `lifecycle --shrink 24 --rate 83000 --preload 12000000`, one worker of 256 MiB, 400 dashboards, a busy host | 38 bytes a task on disk, and 52 in the store. The worker was resident at 491 MB. Reads kept it busy, and the p99 was 5 s. |
