# A worker that took a stopping one's cell was evicted as slow

**Found by** a tester (a model), in three runs of four.

**How it showed.** Four workers had equal quotas of CPU time, a quarter above their use. During a rolling restart, one was evicted as "far later than others, with no more work".

**Cause.** Work is measured as CPU time, and a quota or a full core caps that below 1.5 times the peers'.

**Fix.** A process is not judged while it fills a cell, or one of its workers holds two cells of a view.

**Test.** `a_worker_with_a_new_or_a_second_cell_is_not_judged` in [`slow_workers.rs`](../crates/cluster/coordinator/src/detecting/slow_workers.rs). The reproduction, which is a race, held in its one run.

**Cost.** A worker that is really sick is replaced only after its build, and not at all while it stands in for a lost one.
