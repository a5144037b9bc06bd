# Backups under load

**Decision.** A backup is the control state at one entry, the blobs that it needs, and the input from the origin to its newest cut. A logged lease delays deleting those.
A restored cluster keeps the original's input offsets, by adding a constant to each partition's.

## The problem

The only backup was a copy of the files with everything stopped. A running cluster replaces its checkpoints within two intervals, so a copy of the log named blobs that were gone
before they could be copied.

## What to copy

One checkpoint alone is smaller, but it is not enough. A view that is new, lagging or suspended is missing from it, and new views need the archives and the retained input. Copying all that the
state needs costs a second checkpoint of each view, which shares its unchanged pages. In return a restore is the same as a start after a power loss, which is tested far more than any new path could be.

The lease holds back only the deleting. If it held the origin itself, a backup would change which new views are accepted, and when archives are written.
Nothing that is copied is trusted because of the lease: blobs have checksums, and the input's running checksum must arrive at the cut's.

## Offsets in a new log

A new Kafka partition starts at 0, and the state has offsets everywhere.

| option | against |
|---|---|
| Rewrite every offset | They are in cuts, checkpoints, trim points, eras, builds and the saved states of partitions. Missing one, now or in a later release, gives wrong answers. |
| Pad each partition with empty records | A month at 200 entries a second is 500 million records for each partition. |
| **Note where each partition starts, and add that in one wrapper of the log** | Every node has the wrapper, and reports of damage give the log's own offsets. |

## More input partitions

A producer's duplicates are found only within its partition, and a table without a version column ranks its records by their count in one partition.

| option | against |
|---|---|
| Split every retained entry by producer, and compute each saved state again | It rewrites every offset, and decodes the whole log. A suspended view reads "the last n records" of each partition's archive, so merged archives would be wrong for it. |
| Keep existing streams on the old partitions | The busy streams are the existing ones. |
| **Leave history where it is, and hand each producer's numbers to its new partition** | It cannot remove a partition. |

The handover is in the log, as requests that skip numbers, and not in the saved states. So a replay that starts with an empty filter discards the same records. The backup's cut is extended over those entries.
Otherwise a first version could show a producer in neither partition, and a copier would take its topic for unread. Fewer partitions need the first design, which was not built.

## What was measured

One run of a test build on a busy host, with folders on one disk: 6 million records, in a view whose checkpoint takes 97 MB, and about as much input.
The backup took 0.6 s, and a second one 0.06 s. The restore took 0.4 s, and the view could be read 2.3 s later.
A backup of 10.6 GB was later [timed beside the main job](figures-of-one-commit.md#runs-at-eb9b9139). One of 20 GB has not been.
