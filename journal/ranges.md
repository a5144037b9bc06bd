# Recent ranges, and trimming the log

[Expiry inside the cells](expiry.md) has since replaced the copying that this entry describes. What it says of trimming still holds.

**Decision.** Cells still never delete. At each step of a range they are copied without the rows that leave, by the same
mechanism as a migration. The alternatives were rejected by argument. At 100,000 records a second on a loaded host, a range took
p99 staleness from 76 to 163 ms, and the workers' CPU time from 18.4 to 31.7 s. A step needs room for two copies of the state.

## The problem

Cells never delete, and everything rests on that: inserts commute, so history can arrive in any order.
But an all-time view grows without end, and so does its log. A view must be able to keep only the last
hour, and still be the exact SQL answer at every version.

## Expiry is one more kind of build

| option | verdict |
|---|---|
| Retract expired rows from cells | A maximum cannot be retracted without keeping what is under it at every node of the tree, and views without a range would pay for the generality. Not built. |
| A set of cells for each step, merged on reading | A record joins records of other steps, so four streams of twelve steps make 12⁴ parts. Not built. |
| **Copy the cells at each step, without the rows that leave** | No change to the join. It is the migration that we already test hardest. Chosen. |

Only the last was built, so the first two were rejected by argument and not by measurement.

The compiler gives each record one more variable, the start of its step. A grid has a *span* of time,
and whatever feeds it drops the rows that are out of range then. That variable is hidden from the
planner, since all live records share one value of it. The next grid is started ahead of the step, by
1.5 times the last build's length plus 250 ms. A new plan that is due then shares the same build.

The control state, not the coordinator, sets a cut's time: the latest for which every view has a grid.
A waiting grid takes over at the very cut that enters its span. So no race between a decision, a new
view and a change of leader can give a version the wrong records. If the grid is late, cuts go on with
their time held 1 µs short of the step: expiry is late, but new records are not.

**A wrong guess.** After an outage, views skip steps, so time must jump in all of them at once. I had
each new build aim at the earliest *start* among the spans being built. But a span can start well before
the time that it was built for, and a view that aimed there missed the others' spans: time stopped for
good. The simulator found it in 9 of its first 356 seeds. Builds now log the time that they aim at.

**And another**, at seed 3,371, after the first 1,000 had passed. Views whose steps fall at different
moments kept following each other's builds, one step at a time, and so never skipped the hour that a
clock had jumped. A late view now waits while another is building for a time that it can already serve.

## Trimming

A reader needs the duplicate filter as it was at its starting point, so the log can start only where a
checkpoint was taken. Keeping an hour-old filter would have kept an hour of cells' pages behind it in
the same partition. Filters now have a checkpoint partition to themselves.

Which new views may be built from a trimmed log? Comparing the range with the retention is the obvious
test, and it is wrong: a record logged two hours ago may be stamped with tomorrow. So each lane keeps
the greatest value of each column, and a view is accepted only if its range has left even that behind.
Streams without a retention pay nothing for this.

A router that was paused may wake to find its next entry gone, which used to mean a lost log and a halt.
It now reads the control log to its end first, and starts anew if the entry was given up on purpose.

The simulator also showed `CREATE ... IF NOT EXISTS` succeeding on a view that had just been refused,
when the first attempt's gateway had died. It now waits for the view that it finds.

## Figures

All from `dev` builds on a shared 32-core host whose load average was 60 to
135, with 8 workers, one router and the embedded log. `peaks` keeps 6 s of all four streams in 2 s
steps, at 100,000 records/s; every key is replaced within 10 s. Staleness runs from when a batch was
due until a subscriber to the top 50 has it. Nothing was measured at 2M records/s or with an hour's state.

Side by side for 84 s, without faults:

| view | staleness p50 | p99 | worst | router CPU s | workers' CPU s |
|---|---|---|---|---|---|
| all time | 39 ms | 76 ms | 161 ms | 4.1 | 18.4 |
| range | 50 ms | 163 ms | 248 ms | 10.3 | 31.7 |

Most of the router's extra work is not the steps. In a 30 s run it took 1.5 s with no range, 3.9 s with
a range that never stepped, and 4.1 s with steps: `to_timestamp(ts / 1e6)` is decimal arithmetic, a row
at a time. I blamed the trip through text from decimal to double, and removed it. That took the extra
only from 0.87 to 0.74 µs a record, between runs under different load.

`tests/views/test_ranges.py` runs 84 s, with hot-key migrations and a killed worker. Peaks in MiB, for each
third of the time after the first 20 s:

| run | cells' state | workers' memory | input log | checkpoints | p99 within 0.3 s of a step |
|---|---|---|---|---|---|
| first (load about 115) | 267, 293, 144 | 602, 701, 568 | 53, 67, 69 | 119, 146, 136 | **5.5 s: failed** |
| after that change (load about 75) | 139, 186, 173 | 546, 574, 543 | 47, 48, 48 | 136, 145, 139 | 0.25 s |
| again, on later code (load 80 to 130) | 146, 188, 171 | 550, 586, 566 | 49, 50, 50 | 137, 145, 139 | 0.23 s |

All equalled DuckDB at seven versions. I do not credit the change with the difference, and the first
run's 5.5 s is not explained for certain. In a traced run at load 100, staleness was at most 0.4 s for
the first 40 s. It then reached 5.3 s at the kill and 2.9 s nine seconds later, while even saving a
batch, which no step touches, took up to 1.4 s. That points at the host. It needs a quiet machine to settle.

That test at first sampled the sizes once a second, and failed on a quiet host with 149, 160 and 198 MiB
of state. Nothing had grown. The state is one copy (65 MiB), two around a step, and three for half a second
when a migration meets a step, so the peak depended on when the samples fell: 134 to 202 MiB within the
same four runs. Sampled ten times a second, all twelve of their peaks were 193 to 202 MiB. The test now
samples at every heartbeat, with the same limits. It also failed once at a load of 86, with 49, 67 and
80 MiB of input. Input cannot be trimmed past a lost worker until its cells are back and saved, which is
the likely cause; traced runs on one and two busy cores kept trimming.

That was not the whole of it. In nine more runs, three of the 27 peaks were 158 to 161 MiB and the rest 185 to 203: sometimes no
migration meets a step in a whole third. One run had 160 early and 198 late, against a limit of 200, with nothing growing. So the
test now takes for its base what every step reaches, the 90th percentile, which was 151 to 153 MiB in the four runs that we traced. The late one may be 1.15 times
the early one, and the late peak 1.5 times: three copies against two. That is a lower ceiling than 1.25 times a peak of three copies.
A later run had peaks of 167, 205 and 213 MiB over a level 161, 162 and 163, which the old limit would have failed.

It is still no test for a swamped host. At a load of 240 on 32 cores, one run went from 160 to 192 MiB, with a peak of 264 against 210,
which fails both the old limit and the new. A migration then took 1.3 s instead of 0.2. A second cluster on that host swelled too, to 257 MiB.
We suppose that steps were late too, which lengthens the range.

We later tried to make it fail. With the whole cluster and the test on one core, it passed (p99 0.83 s; 50, 50 and 49 MiB of
input). With 65 ms added to each fsync for only 20 s, it failed. Each of its producers has one request in flight and must
be answered within a tick of 100 ms, and an answer can wait for two fsyncs. So on a slow disk the test's own feed falls
behind, and staleness counts from when a record was due. That fits the run in which saving took 1.4 s. A feed that then
catches up puts more input inside the retention, which would explain the 80 MiB, but we did not reproduce that figure:
our runs failed earlier, on too few rows in range. We found no fault in the engine, and left the test as it is.

The simulator's `expiry` scenario passes 2,000 seeds (957,000 reads checked). Input was trimmed in 921;
117 views were built from a trimmed log and 501 refused. In 60 runs, damaged checkpoints and trimmed
input together left nothing to recover from, and the cluster said so. A planted bug that accepts any
view with a range survived over 3,000 seeds at first: `constant + column` was not known to rise with the
column, so the simulator's views were being refused for that alone. It is now caught at seed 10.

## What it costs, and what is left

- A step needs room for two copies of the state, and rewrites the view's next checkpoint in full.
- Time is one for all views, so a long backfill of a view with a range delays the others' expiry.
- One stream without a retention keeps the whole log, because streams share partitions.
- A coordinator whose clock jumps ahead expires records and input early, and that cannot be undone.
