# A burst does not choose a view's shape

**Decision.** A burst of one stream that lasts about a second counts only at the rate that follows it. A new view whose first rows look like one keeps its guessed plan until that can be told.

## The problem

With `--announce-at 0`, 150,000 machines send an event in a new cluster's first half second. That is 75 times their usual rate.
The planner took it for the usual mix, and forgot it by degrees. `task_peaks` changed its shape at 0.4, 4.5 and 10.7 s, and the last two changes each stalled dashboards for 0.5 to 0.8 s.

## Options

| option | outcome |
|---|---|
| Take the median of the window's reports | Not built. At 0.4 s every report is of the burst. A stream that is loaded in large batches would also have a median of zero, and seem free to copy. |
| Always wait two seconds before the first plan | Not built. Every new view would have its hot key in one cell for that long. |
| Guess a shape that copies nothing far | Not built. It copies the readings instead, and so every ordinary start would pay. |
| **Level a burst once it has ended, and wait only after a surprise** | Built, in [`bursts.rs`](../crates/engine/hypercube/src/planner/bursts.rs). The view waits if its guess makes four times the copies that it assumed, and only while its cells are small. |

A second burst within 30 s counts in full, so a stream that always comes in bursts is not mistaken for a small one.

## What it costs

If the guess really is wrong, it is now replaced after up to 1.75 s instead of 0.4 s. The machines are still copied to all 200 cells, which is 30 million rows in the first second, and once more for the first plan.

## What we missed at first

We left the burst out of the mix, but not out of the sample. Its copies raised every cell's load, so only 10 jobs seemed hot instead of 700, and the splits were fitted again twice.
The sample now begins where the burst ends.

## It did not meet its target

The planner's model now keeps one shape. In one exact run of 7eb196d on a quiet host, the first plan came at 1.2 s, and the whole view was rebuilt once more at 7.6 s. That is one rebuild fewer than before.
But the first second's p99 was 555 ms and the ninth's **907 ms**, against a worst of 819 before and a target of 400.
By the code, the wait ended once a cell had 225,000 rows, and the burst's own copies are 150,000 of those. So it now ends early only if a cell would be slow to rebuild.

That is not enough on a starved host, with a load of 125. In one run there with the change and one without, the first plan came at 1.9 s, and had an axis of machines.
We think that routers then take longer over the burst than the 1.25 s that the planner allows. Counting its length in rows might cure that, and was not built.
