# Frozen rows at scale

**Decision.** One sorted directory for each table says which segments may have a key, in place of a Bloom filter for each segment. A hot key with many frozen rows is not split while its worker keeps up.
A range's step still thaws the results that it ends, but frees each at once.

Unless it says otherwise, a figure here is a single run on a host with a load average of 60 to 110, in CPU time. Compare it only with its neighbours.

## Finding a key

At ten to fifteen times its memory a table has 50 to 150 segments. Each new key was tested against every segment's filter, and each filter let one key in 800 through to a read. So one new key in ten read a block.
The filters also took 6 of the 41 to 47 bytes that a task had on disk.

| Option | For | Against |
|---|---|---|
| One more filter over all segments | One test for a new key. | It doubles the filters' memory, and an old key still tests them all. |
| A cuckoo table for each 15 segments | 2.2 bytes a key. | Its cost still grows with the segments. Merging tables needs the memory of both. |
| Merging segments, as an LSM tree does | Fewer of everything. | Every id changes, and every reader must look at them all. |
| **Sorted hashes, each with its segment** | One lookup. 3 bytes a key, with no room to spare. One false hit in 800 at five million keys. | Adding a segment copies the directory. |

Only the last was built. Three bytes for every row would still be a third of a worker's memory, so a directory of whole keys is the last resort:

- A column with few values, such as the job, is always listed. That turns away the tasks of new jobs.
- An old job is in every segment, but its new tasks have new numbers. The gap around one absent key answers for the rest. [Spans](frozen-rows-under-load.md#directories-filled-the-memory) have since replaced gaps.
- A segment's whole keys are listed only once searches in vain have cost as much as that does. They can be read from its blocks, so most segments store no such list.

These are `one_core task_peaks --feed lifecycle --preload 10000000 --hot-mib 128 --seconds 0`, at sixteen times the memory.

| Build | Further options | µs a task | Segments | Bytes a task |
|---|---|---|---|---|
| The first directory | | 11.1 | 486 | 36 |
| The same | `--shrink 32` | 7.0 | 714 | 42 |
| Newest segments first, common hashes apart, searches by runs, larger rounds | `--shrink 32` | 6.5 | 492 | 41 |
| Gaps tested before the directory, and found sooner | `--shrink 32 --rate 62500` | 3.3 | 169 | 27 |

The changes within a line were not timed apart. In the profiles, lookups fell from 23% to 6% once a hash that many segments have became one set of bits, and in the last line they take 2%.

- **A key that keeps thawing is dead in many segments**, and each cost a read. Only the newest can have it live, so a search of whole keys goes newest first and stops.
- **The small model was unfair.** Much of the last line's gain is its option. At the full rate, sixty large jobs launch at once, and span 40 million tasks. That is a few segments of a real cell, and all the segments of this one.
- **Directories squeezed the rows.** Rounds aimed at shares of the whole allowance, so as directories and side factors grew they would have frozen every row, again and again. Those are now taken off first.

## The top by a product

With 12 million tasks on two workers, the overall top 50 was 30 s stale. `matches` is a row's own count times its machine's and its job's, and a block's bound used the greatest count of any job.
A few live jobs have thousands of events, and an ended one has three. So no block was passed over, and each machine's event read one in every segment.

Each segment of results now has its own bound for each side. The directory says which segments a job's event must raise. A bound for each block would be tighter, but a job's rows lie in every block of the copy that is sorted by machine.

On one worker with the same tasks, the top's p99 was then 4 s, where it had been 54 s on two. But that worker was still saturated, now mostly by the subscribers to single machines.
A reminder names a frozen row by its id, and the cell had forgotten where in the machine's copy that lay. So each of 3,000 rows cost a block of the other copy.
A place now takes 12 bytes instead of 40, and a machine's forgotten rows are found again together. That change has not been timed. Its first form had one slot for each row, and a test that counts reads failed.

## An old job that turns hot

A split in place thawed all the key's frozen rows in one version, and an old job has 20 million tasks.

| Option | Why not |
|---|---|
| Rebuild the cell, which freezes as it goes | It joins 25 million tasks again, and outlasts the job's turn of two minutes. |
| Build the gained rows in a side cell, and attach its segments | One worker still exports 40 million rows. |
| Share the segments, each cell with its own live bits | A result sums tasks that would now lie in different cells, so it could no longer shrink. |

None is needed at the full feed, where a job with 30% of it takes under half a core. So the cell estimates the key's frozen rows from 24 blocks, and the coordinator drops the move if they are too many.
The planner remembers the value, splits others without it, and rebuilds for it only after its worker has long been busy. At ten times the feed that rebuild would happen, and would be slow.

A split of 55,000 frozen rows at first went through regardless, since its build ended in 65 ms, before the worker's next report. The estimate now goes with the report that ends the export.
It still went through in one run of six. The suspect is the sample's fixed stride, which has been changed since.

## A range's step

Rows that are in no result were already dropped unread, and now go 64 at a time. Under `--tables` that is nearly all of them.

A result that ends at a step was thawed, emptied and kept until old versions went, so a step of a day's range held a twelfth of the frozen state in memory. No version has seen such a row, so it is now removed at once.
The rows that have left a segment are kept as bits, where each took 40 bytes.

Dropping those results unread was designed and not built. A result may thaw without its terms, so each needs a way back to them, which only a result of one term can afford.
On `lifecycle` about a quarter of the tasks would be left, and the step would still take seconds.

For rows in memory, a step of `peaks --tables --range 10m` at a fortieth of the fleet took about 70 ms of CPU in all, and 40 ms more over later versions. That is about 15 ms for each of 200 workers at the full feed.
Preparing it ahead would put a test on every write to save that, so it was not built.

## Side factors stay in memory

They take under 2 bytes a task on `lifecycle`. One machine's thousand rows belong to nearly as many jobs, so with frozen jobs that read would take a thousand more blocks.

## Bulk loads

Two limits were set for views that fit in memory, and both misfired.

- A view whose waiting input passed a quarter of the memory limit was dropped and built again, before the 3 s after which its input is refused. `peaks --tables` was suspended 5 s into its head start. A view that freezes now gets the full 256 MiB.
- A table's input was refused for the copies that recent versions keep of rows that have frozen. Versions then come slowly, so refusing kept those copies for longer. They no longer count, up to 256 MiB.

## What is not known

No run at full size has finished. A preload of 600 million tasks and a ten-minute range were both started with six and twenty times too many workers, since `--workers` counts processes.
A table of 70 million rows did not load into 8 workers of 64 MiB within a minute, before the two changes above. In memory it took 2.3 million rows a second, which is all that its client sends.
