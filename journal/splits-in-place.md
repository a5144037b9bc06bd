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

Cells are still rebuilt if they are small, if the move is made to free memory, or if a cell would lose over a quarter of its rows. Blank rows of a table that never removes any are not freed.

## Wrong guesses

- Blanking payloads seemed enough. A fact row also links to its output's row, which may be removed and given to another key. The random tests of reads found that within 30 seeds.
- An entry that stays seemed to need nothing. But its group may now span cells, and a tally's bounds for it assumed the old span.

## What was measured

Its gain has not been shown. One pair of runs of `task_peaks` at a twentieth of the size, with 15 minutes' head start, was on an overloaded host, and its two builds also differed in other changes.
Both were exact. With splits in place the p99 was 1.9 s, workers used 0.89 cores and the gateway 1.23. Without, those were 3.0 s, 0.99 and 0.69, and some input was refused.
But the seconds just after a migration were worse with them: 2.1 to 2.5 s, against 0.7 to 1.1 s.
