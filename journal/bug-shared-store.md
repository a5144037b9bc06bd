# A copy of the log deleted the original's checkpoints

## How it showed
A cluster on a copy of the log was given the original's checkpoint store. Within seconds the original found its objects missing. With trimmed
input, that loses views and tables. The original did the same to the copy.

## The cause
Both have one id, and so one folder, where each one's objects are garbage to the other. A copy whose original is down has the very entries of a
cluster that has been restarted, and that must delete its old checkpoints.

## The fix
The entries cannot tell the two apart, but the log's *place* can. For the embedded log, that is when its label's file was created, which no copy of a file keeps.
For Kafka, it is the addresses and the prefix.

- Each leader keeps a [reservation](../crates/cluster/coordinator/src/storage/reservations.rs) in the store, named after its log's place. It lists the blobs that the cluster needs, and the nodes that write for it.
  A janitor spares what any other reservation covers. Reservations never expire, so it does not matter who is down, or for how long. A restart replaces its own, and the store shrinks as before.
- A leader may find a reservation under its own name that its history cannot explain: it is for a later version, or it replaces the leader's own. It then keeps that under another name.
- An earlier build reserves nothing. So a leader that finds blobs for new versions from nodes that it has never heard also keeps all such nodes' blobs,
  until ten minutes have passed without another (`coordinator/src/storage/writers.rs`).

## What remains
[Later, every cold start was taken for a possible clone.](cold-starts.md)

A clone of a whole disk keeps the place too, as does a clone of Kafka that is reached by the same addresses in another network. If the original has stopped, and has
made no checkpoint since it was cloned, then the log, the place and the store are exactly what the original would find at a restart. No rule can keep the
checkpoints in one case and delete them in the other. The same holds for an original that comes back and finds such a clone stopped, at an earlier version than its own.

Nor can an original know of a copy that has never run. It deletes the checkpoints from before that copy was made, so a backup must include them.

## The test
`tests/storage/test_shared_store.py`. For the last rule, the unit test in `writers.rs`.

## The cost
One more object is written after each checkpoint, and read in each pass. The embedded log has a new request. A log that is moved to another disk or restored from a backup, or a new
value of `--kafka`, leaves one set of checkpoints in the store until an operator deletes the reservation that the coordinator's warning names.
