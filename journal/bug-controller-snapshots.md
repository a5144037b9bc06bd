# A controller's damaged snapshot stopped it for good, or was believed

**How it showed.** A controller whose snapshot was damaged, cut short or missing exited at every start, and so did one with a damaged
`partition.metadata` or `quorum-state`. Meanwhile its guard counted the snapshot's name as metadata that it held.

**The cause.** The guard checked the batches of the controller's log, and none of the files beside them.

**The fix.** Before Kafka reads the disk, `MetadataFiles.java` checks each snapshot's checksums, offsets and footer. It sets a bad one aside, and the
log too if no snapshot then leads up to it. That leaves an old or empty disk, which the gate already handles, and Kafka fetches the rest from the leader.

**The tests.** `a_controller_with_damaged_snapshots_takes_the_others_metadata` and `a_controller_starts_whatever_has_become_of_its_other_files`,
in `kafka_controllers.rs`.

**The cost.** Each start reads the snapshots once more. They are not checked while the node runs.
