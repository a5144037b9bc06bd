# A controller's damaged snapshot stopped it for good, or was believed

**How it showed.** A controller whose snapshot was damaged, cut short or missing exited at every start, and so did one with a damaged
`partition.metadata` or `quorum-state`. Meanwhile its guard counted the snapshot's name as metadata that it held.

**The cause.** The guard checked the batches of the controller's log, and none of the files beside them.

**The fix.** Before Kafka reads the disk, `MetadataFiles.java` checks each snapshot's checksums, offsets and footer. It sets a bad one aside, and the
log too if no snapshot then leads up to it. That leaves an old or empty disk, which the gate already handles, and Kafka fetches the rest from the leader.

**The tests.** `a_controller_with_damaged_snapshots_takes_the_others_metadata` and `a_controller_starts_whatever_has_become_of_its_other_files`,
in `kafka_controllers.rs`.

**The cost.** Each start reads the snapshots once more. They are not checked while the node runs.

## Another cluster's snapshot

**How it showed.** A snapshot from another cluster took the name of the one at which a controller's log began. It was believed, and that node knew no topics.

**The cause.** A snapshot that does not name its disk was let pass in that one place, because the leader sends such a snapshot to a new disk.

**The fix.** That snapshot must now name another controller's disk, or another controller must hold the same bytes. The second covers three disks that are replaced in turn,
each of which is sent the snapshot that its predecessor was. Otherwise it is set aside with its log, and the node fetches the metadata again.

**The test.** `test_a_strange_snapshot_in_the_place_of_one_that_the_leader_sent_is_not_believed` in `tests/kafka_log/test_kafka_former_cluster.py`.

**The cost.** One more request between guards, `GET /snapshot/NAME`. If all three disks are replaced between two snapshots, a sound one may be set aside, and is fetched again.
