# A change of plan could gather a large, quiet key on one worker

**How it showed.** A job was hot, its rows were spread evenly, and it had ended. Adding workers a minute later turned 11, 11, 11 and 11 MB into 44 MB on one worker. If that was over the
memory limit, input was refused for good, and still more workers did not help. Adding three workers to three that were full likewise left one of the six over its limit.
A shift in traffic could do the same without new workers.

**The cause.** The [planner](../crates/engine/hypercube/src/planner/mod.rs) saw recent traffic, and not the rows that are stored. It knew nothing of the size of a value that the present grid spread
by another variable, and its [estimate](../crates/engine/hypercube/src/planner/split_history.rs) for a value that was split did not keep that split. Once input was refused, there was no traffic from which to plan again.

**The fix.**

- Workers [sample](../crates/cluster/worker/src/sampling.rs) each cell of 256 KiB or more, and send the sample to every coordinator, with the memory that the cell takes and may take.
  They repeat it, so nothing depends on what one coordinator remembers. A coordinator [waits for the samples](../crates/cluster/coordinator/src/building/stored.rs) of a large view before it plans.
- The planner [routes the samples through every candidate](../crates/engine/hypercube/src/planner/storage.rs), and adds splits for the values that would crowd a cell.
  It does not propose a plan that is predicted to make the fullest cell half as large again, or to take it past 80% of its room. A cell that is past that already may not grow by over 5%.
  Cells of under 50,000 rows, and reliefs of hot keys, are held only to the rule about room. For ten minutes after a move for memory, no plan may make the fullest cell over 5% fuller,
  except a relief that leaves it under 60% of its room. A plan for fewer workers is always made, and is the emptiest that was found if the usual one is crowded.
- While a full worker has a view's input refused, the planner looks for an emptier plan from the stored rows alone. A [narrow view](../crates/cluster/coordinator/src/building/width.rs) is widened for it,
  and no view is narrowed to fewer workers than have memory for it.
- A new view's first plan is a guess, which could put a quiet key of its history on one worker. Its cells are now sampled once they take a quarter of the limit. If they fill a worker, the backfill
  starts again under an emptier plan. If the view is suspended, `RESUME` builds it under a plan that suits the samples.
- A worker at twice its limit took no history at all, so no migration could have relieved it. The cells that a migration replaces [no longer count](../crates/cluster/worker/src/limits.rs) for that rule.

**The tests.** [`test_stored_rows.py`](../tests/operations/test_stored_rows.py) adds workers beside a quiet key, adds them to a full worker under new coordinators, has a new view take one worker to twice its limit,
and resumes a view that such a key had suspended.
The planner's [own tests](../crates/engine/hypercube/tests/stored.rs) also count the moves, and check that a hot key is still spread near the limit, and soon after a move for memory.

**The cost.** The format of messages is now 16; nothing stored has changed. Each sampled cell sends every coordinator 128 to about 1,000 rows of fingerprints every 4 s, or twice a second while it grows fast.
A sample hashes each long value once, and has fewer rows if they would hold over 16 MiB of text.
A coordinator that has just started makes no plan for a large view for up to 4 s, or 10 s if samples are lost. A shape that suits the traffic is now refused if it would copy too many stored rows,
so such a view may copy more of its traffic than before.

## An ordinary view was suspended although a plan would have fitted

**How it showed.** A new view whose history had a quiet key too large for one worker was suspended at once, or its `CREATE` failed. Created as critical, it was spread.

**The cause.** A worker at its limit drops the cells of a view that can be suspended, and the leader always suspended that view. Only `RESUME` used the samples.

**The fix.** The leader [asks the planner first](../crates/cluster/coordinator/src/remedies/overflows.rs). If the samples show a plan, on all the workers, that fits and makes the fullest cell a fifth smaller, the view is detached and built again under it.
That holds for old views too, and at most three times in ten minutes. A cell cannot be sampled during a task. So a worker that is under 32 MiB over its limit waits up to a second for a cell's first sample,
and the leader waits as long for it to arrive.

**The tests.** [`test_overfull_workers.py`](../tests/isolation/test_overfull_workers.py) has such a view, and one that fits under no plan.

**The cost.** A view that is too large may be built up to four times before it is suspended, and the suspension may come 2 s later. While a view that has been live is built again, it is lagging,
so its streams' input is refused if they have no other view. No format has changed.

## A view that had only just been spread was suspended

**How it showed.** One large request on a hot key started a migration, and also took the old cell past its worker's limit just as the new cells took over. The view was suspended, although it needed a third of each worker. That happened in about one run in fifteen.

**The cause.** The leader compared other plans with the one in force. That was already the good one, so none was emptier.

**The fix.** If the leader hears of the overflow within 5 s of a hand-over, it is enough that the workers together have room for the sampled rows. The view is then built again, which counts among its three attempts.
A new leader cannot know when the last hand-over was, so it counts the 5 s from when it began to lead.

**The test.** The race cannot be forced on real processes, so the test in [`overflows.rs`](../crates/cluster/coordinator/src/remedies/overflows.rs) covers the decision alone.
`a_new_leader_allows_for_a_hand_over_that_it_did_not_see` is in [`decider_tests.rs`](../crates/cluster/coordinator/src/decider_tests.rs).

**The cost.** Rows that no plan can divide may be built once more before their view is suspended.

## What remains

No plan can divide rows that agree on every variable of the join. A view whose history has many large keys, one after another, may use up its three attempts, and then needs `RESUME` or another `CREATE`.
A value that is split for its stored rows alone is listed for a few seconds as a heavy hitter named `(unknown)`.
