# Splitting a hot key in place

## The problem

To move a megabyte of one job, a migration rebuilt every cell that had held the job, and every search was opened again in the new cells. So its cost grew with the view's age, and it [stalled dashboards](bug-periodic-stalls.md).

## Options

| design | why not |
|---|---|
| Leave the old rows where they are, and spread only new ones | Old and new rows of a key must still meet, so a cell's contents would no longer follow from the plan. |
| Send the rows again with negative weights | A relation that only grows keeps one maximum, and cannot take it back. |
| Copy the cell, and blank the key in the copy | It saves the join, but doubles the memory and opens every search again. |
| **Blank the key in every relation, and insert the cell's share again** | Chosen. It is exact only for a variable that is never summed away, which a group key is. |

[The cell's side](../crates/engine/join/src/shed/mod.rs) has the argument. No index leads to a key's rows, so the cell searches a few pages after each version of the migration, and the switch searches only those written since.
Frozen rows are found through their segments' filters.

A search keeps its state. The gateway forgets the groups that moved, and the cell shows what is left of them as changes. A view that reads this one still takes a shedding cell as two cells, since the cell changes which groups are whole.

Cells are still rebuilt if they are small, if the move is made to free memory, or if a cell would lose over a quarter of its rows and more than 262,144. Blank rows of a table that never removes any are not freed.

## Wrong guesses

- Blanking payloads seemed enough. A fact row also links to its output's row, which may be removed and given to another key. The random tests of reads found that within 30 seeds.
- An entry that stays seemed to need nothing. But its group may now span cells, and a tally's bounds for it assumed the old span.

## What was measured

The first try showed no gain. One pair of runs of `task_peaks` at a twentieth of the size, with 15 minutes' head start, was on an overloaded host, and its two builds also differed in other changes.
Both were exact. With splits in place the p99 was 1.9 s, workers used 0.89 cores and the gateway 1.23. Without, those were 3.0 s, 0.99 and 0.69, and some input was refused.
But the seconds just after a migration were worse with them: 2.1 to 2.5 s, against 0.7 to 1.1 s.

## When the workers are the bottleneck

These are the runs of `benchmarks/saturation.py`: 64 workers at 2% of a core each, with 2.5M events a second offered for 32 s, and a new hot job every 8 s.
Each figure is one exact run on a host with a load of 20 to 200, in thousands of events a second that got through.

| view and build | `lifecycle-uniform` | `lifecycle` | the same, plain hashing |
|---|---|---|---|
| `peaks`, [when cells were rebuilt](warm-values.md#when-the-workers-are-the-bottleneck), at 1% of a core | 1,376 | 469 (34%) | 77 |
| `peaks`, in place | 833 | 703 (84%) | 43 |
| `task_peaks`, with the first limits | 767, 964 | 126, 85 (16%, 9%) | 64 |
| `task_peaks`, with today's limits, in a debug build | 544 | 490 | |

With the first limits, `task_peaks` gave its split up, because a version would have waited for over 400 ms or a cell would have shed over 16,384 rows. The rebuild that followed took 16 to 18 s, on the very workers that were overloaded.
So the wait may now be longer by the age of the input's backlog, and sixteen times as many rows may be shed. We changed both at once.

The last row's run without skew was unusually slow, so it does not show that the target of 90% is met. Each split still took 5 to 7 s there, during which most workers waited for the hot job's four cells.
