# Sharing by structure: a design that is not built

## The problem

[Sharing](sharing.md) lifts only `column = constant`, so 32 of the benchmark's 400 varied views share anything. Of the rest, 59 joins of usage with jobs take 43% of the workers' time and 68% of the state.
Each filters only the jobs, and so stores all usage.

## The rule

Let a view have aggregates that merge: counts, sums, extremes and tallies. Let `p` be a condition that cannot fail, on columns `C` of one input. Then

    GROUP BY K over the rows that pass p  =  GROUP BY K over (GROUP BY K, C) where p(C)

since `p` is constant within each group of the inner view. Today's rule is the case in which `p` fixes `C`, so that the outer grouping merges nothing.
Lists, thresholds and `OR`s need only that merge. A range is such a condition too, on the step, for views whose steps divide one another.
So a view's *structure* is its inputs, join keys and `K`, and one shared view for each structure can have the union of its members' `C` and aggregates.

## What it needs

1. **A read that merges a member's groups.** A group whose parts lie in several cells is merged already, with sound bounds for a top-N. A member's group would have several parts in one cell too. Watches, margins and packed rows all take a part to be one entry, so each must learn this.
   Making each member a dependent view needs none of that. But it then pays for cells, a round of changes in each stride, and a copy of its result, which is most of what a small view costs now.
2. **A choice of what to lift.** Lifting `cpu > 0.9` would keep every reading as a group. A column is free to lift only if the join keys nearly determine it, as a job does its owner. That is known from rates and not from the text, so the leader must decide it and log it, as it does [narrowing](narrow-shared-views.md).
   A filter on the fact's own measures stays in the structure. Those views are cheap already, because the routers' sieve drops most records.
3. **Errors by condition.** A failed record is counted under the lifted values of its stream, and fails the readers who fix those. It would have to fail those whose `p` holds. A sum that overflows must do so only after the merge.
4. **Narrowing and the catalog**, which list constants, would list conditions. Which views share is a function of the control log, so this is a change of the stored format's rules.

Step 1 is the work, and nothing can land before it. By the profile above, lists and thresholds on the dimensions would save about 25% of the workers' time and 40% of the state. Halving the time needs the ranges too. Both figures are estimates.

## The main view beside 400 others

`peaks` misses its 250 ms there, and this was not fixed. A twelfth of that load on two workers, on a busy host, overloaded them, so its staleness says nothing. Its profile, sampled at 1 kHz, showed these:

| What | Measured |
|---|---|
| The longest unbroken stalls of the router's own thread, which also makes the critical view's frames, were the kernel clearing fresh pages. | 156, 61, 51, 48 and 39 ms of CPU time in a minute |
| The same on workers | Up to 32 ms |
| Compressing a checkpoint on a worker | Up to 39 ms |
| Asking, before each slice, whether any waiting read is due | About 6% of workers' time, with 400 views on two workers |

We guessed that the router's stalls came from decoding a whole stride on its own thread, and moved that to its crew. In one run that thread's CPU time fell from 42 to 38 s, but its longest stalls were still 96, 56 and 49 ms of the same kind.
So the guess was at best part of the cause, and the change was not kept.
