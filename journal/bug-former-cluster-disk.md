# A disk from an earlier Kafka overwrote the healthy controllers' metadata

**How it showed.** Kafka was made anew on the same addresses, and one node later returned with the disk that it had before. That disk
had seen more elections, so its log counted as the furthest. The healthy controllers followed it, and every topic was gone.

**The cause.** The cluster id is a hash of hosts and ports, so that each machine can run `create` by itself. Both clusters had the same one.

**The fix.** A random id would have to be carried between machines, and would outlive `format`. Instead the guards agree on a random mark when
all three controllers first meet, and keep it beside the controller's log (`Lineage.java`). A disk without a mark takes the cluster's. One with
another mark is held before Kafka starts, and does not say how far its logs go. It is refused and not erased, since someone may want its records.

A single foreign segment carries no mark. So a controller also compares each segment's first batch with the other two, before it says how far
its log goes, and sets its log aside if they agree on other bytes for that epoch and offset (`MetadataFiles.compare`).

Two more have no mark: the disk of a cluster that ran unguarded or before the marks, and a snapshot that is copied alone. But formatting gives each disk a
random id, which its broker's registration puts in the metadata. So an unmarked disk is held if its metadata names itself and neither marked controller's
disk. A latest snapshot that does not name its disk is set aside, unless the log starts where it ends, as after the leader has sent one.
`tests/kafka_log/test_kafka_former_cluster.py` forces both, and each lost the records without this.

**The tests.** `a_disk_from_an_earlier_cluster_on_the_same_addresses_is_refused`, beside two serving nodes and after an outage, and
`a_longer_segment_from_another_cluster_does_not_replace_the_metadata`, in `kafka_controllers.rs`. The case that first showed the
foreign segment is in `tests/kafka_log/test_kafka_elections.py`.

**The cost.** One small file, `GET /lineage` and `GET /disk`. A node checks its disk only once another controller has answered. After an outage, the other two wait
until the foreign disk is replaced, or `recover` is run. An existing cluster gets its mark at its next start. An unmarked backup from before both other disks were replaced is held too.

A foreign snapshot under the very name of one that the leader sent is [found too](bug-controller-snapshots.md#another-clusters-snapshot).
