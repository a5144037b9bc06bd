# Spreading a cold hot key in a large view

**Decision.** In a large view the planner first looks for a *relief*: a plan that only adds splits, for values in overloaded
cells, and whose price stops growing with state. On `lifecycle` at full size every move had rebuilt all 200 cells, so a new hot job
in `task_peaks` waited 8 s or more, and each move left the dashboards 3 to 9 s stale. In the planner's model a new hot job now
rebuilds 1 cell of `task_peaks` or 8 of `peaks`, and is usually proposed at the first report. **The change has not been measured at full size.**

## What we saw

One 32-core EPYC host, 200 workers, 2M events/s, 400 dashboards and `--feed lifecycle --retention 2m`. One run each, of the code at
"Name the limit when a view's sum passes 38 digits". The build also logged the planner's studies, and skipped the reference check to
save time, so **these answers were not checked**.

| | `task_peaks`, 280 s, a move every 40 s | `task_peaks`, `--preload 100000000`, 72 s, every 18 s | `peaks`, 72 s, every 18 s |
|---|---|---|---|
| state at the end | 10.6 GB | 23.6 GB | 2.5 GB |
| p99; in the worst 10 s | 6,431; 8,575 ms | 8,383; 9,087 ms | 289; 535 ms |
| the first three seconds' p99 | 1,455, 719, 159 ms | 923, 191, 188 ms | 166, 81, 98 ms |
| imbalance once settled | 15.2 | 17.1 | 1.22 |
| seconds to rebalance | 6, never, 6, 0, 12, 37 | never, never, 14 | 2, 0, 2 |
| the busiest worker's CPU time; state | 6.9; 1.43 | 2.6; 1.31 | 1.10; 1.06 |
| a move took | 1.6 to 3.5 s | 8.3 and 5.0 s | 0.7 and 1.2 s |
| requests refused | 0 | 14,377 | 0 |

- **Every move disturbed every cell**, although [in-place repartition](amendments.md) should rebuild only a new hot job's home.
  This feed has hundreds of warm jobs, so the first plan fills the table of 512 splits. A new split then needs an old one to be
  ended, and ending a split that covers the axis disturbs all of it.
- **So the dearest cell set the price.** The cells of the crashing job had the highest time for a row, and were put at 6 to 9 s to
  rebuild. A job with 40 times the mean load waited 8 s for that.
- **The warm jobs drift.** Jobs of a fifth of a cell's load are born all the time, and a few land together. Imbalance crept from 1.3
  to 1.8 within a minute of each move, while the planner waited 100 to 160 s for a whole rebuild to be repaid.
- **Output skew bought two whole rebuilds**, at 150 s and 275 s, for promised gains of 6 and 12.6.
- The plan changed once in the first seconds, at 0.2 s, and not several times.
- The first run was also 3 to 9 s stale between 10 s and 30 s, with no move under way. It was the first on a fresh virtual machine,
  whose processors waited 20 s for their host. We did not find the cause.

**A wrong guess.** We had blamed the wait. A trial of `peaks` with the preload, which waited at most 0.5 s for any gain of two, still took 5 and 6 s to
rebalance, and its worst 10 s had a p99 of 4,479 ms. Rebuilding everything sooner is no cure.

## What we changed

- **A relief keeps every split.** An axis may grow to 4,096 splits that way. A hot value is always included. Values that are only warm are
  added for the busiest cells first, until a tenth of the cells would be rebuilt.
- **Its price counts at most 50,000 rows of a cell.** Rows that are costly to join still make it slow, so many-to-many keys that take turns
  [still cause no moves](saturation.md).
- **Rows come before output skew.** A relief that cuts the busiest cell's rows 1.5-fold is taken without looking at busy times, so a costly cell
  elsewhere changes neither its gain nor its price.
- **Blame is given up.** A cell that is still busy after two rebuilds is not blamed again until it calms down. Its costly value may be rare or
  already split, and the planner was splitting its innocent neighbours one after another.

## How eagerly to follow warm jobs

The planner's model of the feed: `task_peaks`, 200 cells of 1.5 million rows, two minutes, and a new hot job every 40 s. Moves take no time in the model.
Imbalance was measured at 24 instants.

| the wait for a relief | cells in a move, at most | moves | imbalance: median, worst |
|---|---|---|---|
| **as priced** | **20** | **9** | **1.30, 1.51** |
| at most 2 s | 20 | 20 | 1.26, 1.47 |
| at most 0.5 s | 20 | 22 | 1.27, 1.46 |
| as priced, with a lower bar for a cell | 40 | 10 | 1.31, 1.47 |
| at most 2 s, with the lower bar | 40 | 17 | 1.25, 1.42 |

Twice the moves buy 0.04, and a move under way keeps the next hot key waiting, so we kept the price. **That does not meet a limit of 1.3 in every window.**
`peaks`, whose grid has two axes, stayed between 1.10 and 1.29.

On real processes, 16 workers with `--view both --feed lifecycle --rate 200000 --shrink 4 --preload 2000000 --seconds 40 --shift-every 10` were exact, through eight
moves. Each move added two to four splits. The host's load average was about 100, so its times mean nothing.

## What is left

- **A hot key's home is still rebuilt whole**, so the move takes longer as the state grows. Deleting the key's rows would need
  [cells that can lose rows](amendments.md). A cheaper way may serve when the hot variable is a group key, as it is here: leave its old rows in
  place, hide its groups from reads, and split it over the *other* coordinates. `Transfer` already sends no row that the plan places elsewhere. That needs a mask in
  reads and rankings, and still scans the cell. We did not build it.
- **Spreading only new records** does not work as it stands. They must meet the key's old rows, so those must be copied, and the copies would then meet each other in two cells.
- **A grid of job 50 by task 4** would thin the warm jobs with no moves at all, but every group would span four cells. We did not try it.
- **A whole rebuild still happens** for a new shape, for a split that must change, and to make room. Warm values stop getting splits at 3,584, and the rest are kept
  for hot ones. At the model's two new splits a second, that is after about half an hour, and the imbalance then drifts until it repays a whole rebuild. Ending a split whose value has few rows should not need one.
- Each relief restarts the wait for a new shape, so a view with frequent reliefs may keep a worse shape for long.
