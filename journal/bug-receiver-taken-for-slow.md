# A worker that took a stopping one's cell was evicted as slow

**Found by** a tester (a model), in three runs of four.

**How it showed.** Four workers had equal quotas of CPU time, a quarter above their use. During a rolling restart, one was evicted as "far later than others, with no more work".

**Cause.** Work is measured as CPU time, and a quota or a full core caps that below 1.5 times the peers'.

**Fix.** A process was not judged while it filled a cell, or one of its workers held two cells of a view. That [was too much](bug-slow-stand-in.md), and it is now judged by another rule.

**Test.** `a_worker_with_a_new_or_a_second_cell_is_burdened` in [`slow_workers.rs`](../crates/cluster/coordinator/src/detecting/slow_workers.rs). The reproduction, which is a race, held in its one run.
