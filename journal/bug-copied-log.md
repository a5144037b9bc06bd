# A copy of the log made the original answer wrongly

## How it showed
A snapshot of a cluster's folder was started beside it. The original's next view lacked half its records, for good.

## The cause
The copy has the original's id, and its log lists the original's workers. They took its layouts, and then dropped the rows for cells that those
lacked, in silence. They would have taken its routers' frames too.

## The fix
- A worker takes layouts only from its own coordinators: those that it was given, and those that have answered its heartbeat.
- It takes frames, derived and deferred rows and history only from nodes that its layouts have named (`worker/src/senders.rs`).
- Rows for an unknown cell, routed under the worker's own layout, stop the worker with an error. Its cells are then rebuilt.
- A leader cuts no version while a member has never been heard, or has a version that the log lacks, and it evicts the latter
  (`coordinator/src/nodes/histories.rs`). So the copy reads nothing from the original's workers, and workers that outlive a return to a backup are not believed.

## The test
`crates/cluster/worker/tests/strangers.rs`, and in `tests/recovery/test_identity.py`, `test_a_copy_that_runs_beside_its_original_disturbs_neither` and
`test_workers_that_outlive_a_return_to_a_backup_are_not_believed`.

## The cost
One more small message when a coordinator first hears a worker, or sends it a layout again. After a full outage, the first cut waits until the old
workers have been evicted. No format has changed.
