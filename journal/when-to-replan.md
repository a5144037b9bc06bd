# When to change the plan

**Decision.** The planner moves only for a gain of at least 8%, later lowered to 5%, and only once the gain has lasted long
enough to repay the move. Where `task_peaks` needed 12 changes of plan, that rule made 12, and moving for any gain made 19. With
a flapping key they made 2 and 8.

**The problem.** Every change of plan rebuilds cells. A hot job must be spread within a second or
two, while noise in the sample, or a key that flaps every 2 s, must cause almost no moves.

The price of a move, and what a move changes, were later [reworked under saturation](saturation.md).

## The rules compared

Changes of plan in two minutes on 200 workers, at 500,000 synthetic rows/s. In the first two columns
the hot job shifts 11 times, so 12 changes are needed. `examples/sweep.rs` in commit 3248dc7, with
the constants in `planner/` edited for each row.

| rule | `peaks` | `task_peaks` | flapping `peaks` | flapping `task_peaks` |
|---|---|---|---|---|
| move for any gain | 13 | 19 | 2 | 8 |
| move for a gain of 8% | 12 | 14 | 2 | 4 |
| **8%, once it has repaid the move** | **12** | **12** | **2** | **2** |
| 20%, once it has repaid the move | 12 | 12 | 2 | 2 |

The worst imbalance was the same within 0.03 in all rows. The least gain was later lowered to 5%,
with a lower bar for loans, which gave 12, 13, 2 and 2 (16e1111).

- **Repaying.** The planner adds up the rows that a better plan would have spared the busiest cell,
  and moves when that passes a price that grows with the state. A new hot job pays in about a
  second; a 10% gain must last for seconds, which noise does not. The price's constants are
  guesses, not measured on a cluster.
- **Flapping was the wrong worry.** The flapping key itself needs no timer: a four-second window
  spans its period, and a loan costs nothing while its value is cold. The needless moves came from
  the tail, where some value is always just crossing the bar.
- **Cooling never causes a move.** A cold value leaves `skewproof.heavy_hitters` within about ten
  seconds. Its loan is dropped by a later move that rebuilds most cells, after a minute at least, and not while its stored
  rows exceed one cell's fair part.

## The grid's shape

The shape comes from the streams' rates alone, so it stays put while hot keys move. Another shape
must promise 10% less load. That first left `peaks` on its guessed 20 x 10 grid for good, at 1.17
copies where 8 x 25 has 1.10. Now a view with little state takes the best shape if it has to move
anyway. Past input counts for a fifth of the rates, so that loading tables one after another does
not make the earlier ones look free to copy.

A grid may leave a few workers idle when their number is prime, if that is cheaper. But it never
has more cells than workers, so losing one worker of 200 forces a reshape that moves most rows.

## What it costs

In thread CPU time on a shared, overloaded 32-core Xeon (`examples/real.rs` in 16e1111), the median
call to `propose` took 0.1 to 0.9 ms: it routes the newest few thousand rows and sees nothing new.
A full study runs every 2 s, or sooner on alarm. The worst call of each run took 6 to 28 ms, and was
much the same for 64 workers as for 1,000, since the sample's size is fixed.
