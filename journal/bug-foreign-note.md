# A note about another log halted an intact cluster for good

## How it showed
A gateway came back with the folder that it had in an earlier cluster, or a router was started by hand on a machine that had served one.
The healthy cluster halted, and stayed halted after every node's folder had been deleted.

## The cause
A note held only a length and a checksum, so a note about any other log looked like proof of a loss. The halt was logged, and only the
missing entries could end it.

## The fix
A note names its log by the cluster id, which is the checksum of the log's random first entry. A node that finds another log keeps its note, stays out
and says why (`follower/src/other_log.rs`).

A log in which nothing was ever defined cannot be told from one that was emptied or is not mounted. It is still halted, as a true loss must be,
but the halt ends 10 s after the last node that remembers another log has stopped saying so. A note about an unused log keeps no node out,
so one start without the log's volume leaves nothing behind.

A note from a copy of the same log, or from before a return to a backup, is no different from proof of a loss. That halt now has a number, and
`--lift-halt NUMBER` ends it.

## The test
In `tests/recovery/test_identity.py`: `test_a_node_with_another_clusters_disk_refuses_and_the_others_carry_on`,
`test_an_unused_log_is_halted_only_while_a_node_remembers_another`, `test_a_start_without_the_logs_volume_does_no_harm` and
`test_an_operator_lifts_a_halt_that_a_forgotten_disk_has_caused`.

## The cost
Notes have a new format, and the control log has a new kind of loss, which leaves the encoding of the others as it was. If a whole log is lost, and a
stream is created in the empty one before any witness is back, the witnesses refuse that log and no longer halt it.
