# Why large runs with frozen rows did not finish

**Decision.** A key is sought only in the segments whose span of keys has it. A new machine's frozen rows are read only where some subscription could want them.
Memory that only a pinned version or a free slot holds no longer counts as rows.

On a quiet host of 32 cores, runs with 120 and 600 million tasks were cut off after 220 and 560 s. Each cause below was in the engine, and none in the benchmark's check.
They were found in small models, by logging what a cell's memory held after each round of freezing. Unless it says otherwise, a figure is a single run on a host with a load average of 90 to 480.
So trust the bytes more than the times. Every run that finished was exact.

The first model is `task_peaks` at a fiftieth of 600 million tasks in 12 GB:

    skewproof bench --feed lifecycle --view task_peaks --critical --preload 12000000 --shrink 50 --rate 40000 --producers 5 --in-flight 40 \
        --dashboards 40 --workers 1 --worker-threads 4 --seconds 48 --shift-every 12 -- --memory-limit-mib 56

## Directories filled the memory

A refused request is sent again later, so a bulk load arrives out of order. An old job's new task then falls among the tasks of the newest segments, and not in the one *gap* above them all.
It was sought in every segment that had the job, which is all of them. So nearly every segment earned a listing of its whole keys, and kept it. That left less room for rows, rounds made smaller segments, and those overlapped more.

| Option | Verdict |
|---|---|
| Let a gap leave out the few segments that enclose the key | On paper only. Every new segment ends all gaps, and it is not clear how many segments to leave out. |
| **Keep each segment's least and greatest task for the job** | Built, in place of gaps. It takes at most two blocks of a segment, once. It does not help if a job has two distant sequences of keys in every segment, where a gap served one of them. |

| One cell, with 7.5 million frozen rows | Segments of a table | Of those, with whole keys listed in the two input tables | Memory that cannot freeze, of an allowance of 44 MB | Segments' size |
|---|---|---|---|---|
| Gaps | 97 | 81 and 93 | 39 MB | 125 MB |
| Spans | 67 | 11 and 12 | 21 MB | 110 MB |

The second line also has the smaller changes that are listed below. Later runs ended at 20 to 31 MB.

**It was not enough at the full fleet.** On the quiet host, with spans, 300 million tasks were still loading into 24 workers of 400 MiB after 320 s.
Once memory was full they took 1 million rows a second, at 9 µs a row, and each row added 36 bytes to the segments where the model's adds 19.
The suspect is the default of 2,048 requests in flight, which holds 16 million rows, so that a task's usage comes after its event has frozen. That was not confirmed.

## Each new machine read every segment

No machine has sent an event when the preload ends. Each machine's first event then brings its rows to life, and every subscription was shown all of them.
A machine has a row or two in each segment of each cell. At full size that would be about six million blocks a second.

Such rows now get the test that a scan gives them. A subscription to one machine names that machine. One to a job names the segments that have the job. A top-N gives its threshold.
A group that spans cells and is followed must be shown whatever it scores, so a cell that may freeze keeps such a group's key beside its hash.
Each segment also has bounds of its own, which are tested before any of its blocks is sought.

The model's p99 fell from 13 s to 487 ms, and its worst second from 13.5 s to 815 ms. The host was less busy in the second run, and the two changes were not timed apart.
What is left in the profile is mostly the reading of rows that are delivered. A top-N by a sum whose groups span cells may still read most segments, since its floor is far below its threshold.

In that run a read of an old key took 20 ms at the median and 180 ms at worst, against an aim of 50.
A task took 41 bytes on disk and 55 in the store, against an aim of 40. The store also holds parity and the hot rows.
Results take about 30 bytes a row, since they are stored in two orders and ids are scattered 64-bit values. A dictionary of machines would save about 10 bytes a task, but changes the format.
The workers were resident at 593 MB, which is 2.5 times their limits.

## A table and its reader waited for each other

The second model is `peaks --tables --range 1h --head-start 65m --shrink 1000 --rate 2000`, on workers of 16 MiB. It stopped in its head start, with every process idle.

1. Each row that freezes leaves a copy for recent versions. The coordinator took those copies for a full worker, blamed the view that reads the table, and dropped it.
2. Building the view again pinned a version of the table. The rows that froze meanwhile could not be removed, and still counted as hot.
3. So the worker seemed to be at five times its limit, and took no history. The build could not end, and only its end would release the pin.

The copies now have the slack of 256 MiB that the worker already gave them, and rows that wait for a pin count as spare. The second change was tried first, and the run then ended: p99 273 ms, and no second above 441 ms.
It had 26 MB in memory and 17 MB frozen.

With no memory limit, `peaks --tables --range 10m --head-start 11m --shrink 100 --rate 20000` ran through a step with a p99 of 121 ms. Its worst second was 377 ms.

## A view that thrashed

At 100,000 events a second, the rows that `peaks` keeps writing do not fit in three workers of 20 MiB. From its twentieth second it was 3 to 5 s behind, and input was refused.
The first guess was that state which cannot freeze had reached the limit. That state was only 11 MB. But it left the rows so little that a round ended every 100 ms.
These were changed together:

- A column that is nearly a key within one small segment was listed beside the whole key, and took 2.9 MB for nothing. It is now listed only if rows are sought by it.
- Rows get at least a quarter of the allowance, where they had an eighth.
- Free slots of panes, terms and chains counted as rows. After a burst, a table with 1,274 hot rows seemed to hold 4.3 MB, and froze them all at every version.
- A frozen deletion kept its 16 bytes in the queue of deletions. One that thaws in order to be forgotten is now also removed at once.
- A lookup in a directory corrects its first guess twice. Walking from that guess had been 15% of a worker's time in a bulk load.

The view then took its feed for 60 s with no refusal, on a less busy host. Three more workers were given cells, with refusals in six of the next 21 seconds and none in the 34 after.

## A table of ten times its memory

This is `benchmarks/large_table.py --rows 4300000 --changes 2000000` on one worker, with its files in memory.

| | Load | Zipf | Uniform |
|---|---|---|---|
| No limit, records a second | 1,917,000 | 2,248,000 | 2,144,000 |
| 32 MiB | 784,000 | 150,000 | 83,000 |
| The worker's µs a record, without and with the limit | 0.24, 1.0 | 0.23, 6.0 | 0.40, 11.4 |

**The aim of a quarter is missed on one worker, which reaches 7%.** The directory of random keys takes 15 of the 24 MiB, so few popular rows stay hot, and a row that is not costs a block and a second freezing.
The client sends at most 2.3 million records a second, so more workers would raise the ratio without making a record cheaper.

The load also ended with 380 MB in memory. A cell freezes only at the end of a version, and a worker that is behind gets versions of a million rows. Freezing within a version would bound that, and was not built.

## Losses

| Run | A kill's worst second | A pause's | After every node is killed and every disk emptied |
|---|---|---|---|
| Quiet host, full feed, 10 processes of 20 workers, under 4 GB, nothing frozen | 1.5 s | 1.8 s | 2.5 s |
| The same with 33 GB | 4.6 s | 5.4 s | 7.8 s |
| The same with under 5 GB in two copies | 599 ms | 731 ms | 2.1 s |
| A twentieth of the fleet, 8 million tasks frozen, one of 4 workers of 96 MiB | 1.5 s | 1.2 s | 1.4 s |

The first three were measured before these changes. The last had 160 refused requests, whose cause was not sought.

**The aim of 3 s is missed at 33 GB**, because cells that have frozen nothing are joined again. That took 2.5 s. Adding a tenth more workers there had a worst second of 1.8 s, against an aim of 1 s.
**Two copies miss 500 ms**, as [was foreseen](replicas.md#why-searches-are-still-open-in-one-copy-only): a subscription waits 300 ms before its twin begins to scan.

## What is not known

No run with 600 million tasks has finished. A day's range at a hundredth of the fleet, a month at a thousandth, and `--tables --range 10m` at the full feed were not run after these changes.
