# A rolling restart of full workers rebuilt their views

**Found by** a tester (a model), after [everything together](everything-together.md#a-rolling-restart-near-the-memory-limit) had shown minutes of lag.

**How it showed.** Four workers were 70% full, and were restarted in turn as the runbook says. A shared view was suspended. With frozen rows, tables were divided anew for three workers, and then for four.

**Cause.** A stop was treated as a drain, which goes ahead if the views would fit when spread evenly. But a stopping worker's cells move whole. Their new worker overflowed, and any refusal then cut short the wait before reshaping.

**Fix.** [`absences.rs`](../crates/cluster/coordinator/src/nodes/absences.rs) remembers the workers that were told to stop, by name, until they are back or a minute has passed. No grid is reshaped for them.
If the others cannot take the cells as they are, the worker exits at once, and builds wait up to 20 s for it. Its cells are then recovered onto it.

Room is judged once, as it begins to leave, because cells that are on their way count twice. Each other worker is charged an even share and one largest cell. Charging each with all the cells, as the eviction of a slow worker does, would have made a crash of every planned stop above half of the limit.

**Result.** Without freezing, no view was rebuilt or suspended, no input was refused, and workers peaked at 120 MiB.
With frozen rows, grids were at first still reshaped, once a hand-over had used up its minute. Since an expected worker outranks that wait, that case holds too. Each is one run.

**Tests.** [`absences_tests.rs`](../crates/cluster/coordinator/src/nodes/absences_tests.rs), and `refused_input_cuts_short_the_wait_for_lost_workers_but_not_for_stopped_ones`. They fail if all cells are handed over, and if a stopped worker counts as lost.

**Cost.** Such a stop makes the views lag as a crash does, and by 20 s more if the worker stays away. All builds wait meanwhile. A new leader knows of no worker that has already gone.

## What remains

Rows that could freeze still counted as free memory, and a worker that handed nothing over relied on a store that nobody had read. [Restarting full workers](restarting-full-workers.md) cured both.
