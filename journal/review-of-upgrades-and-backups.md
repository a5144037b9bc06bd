# A review of upgrades and backups

A model that wrote none of it read `upgrade`, `backup` and `restore` for ways to lose data, and forced each suspicion on real processes.
It found three faults in backups, and none in the upgrade. Each has a test in `test_backups.py` that failed without its fix.

## What was found

1. **A later backup reused damaged objects.** It asked only whether their names were listed. With the first backup's pages emptied, the second said
   `Backed up`, and its restore failed. So would every later one, for as long as a page stayed unchanged.
   A backup now reads all that it reuses, mends it from parity, and otherwise copies it again. That costs one read of the whole backup each time, which was not timed.
   Comparing sizes would be cheaper, but misses a flipped bit.
2. **A backup could lack a view, and succeed.** When a view's checkpoints are found damaged they are discarded, and its workers save it again.
   In between, the state needs no blob of the view, so there was nothing to fail on. The window looked too short to matter, which was a wrong guess:
   backups fail until the damage is noticed, so a script that retries succeeds exactly then. The first try of that restored a cluster whose view could not be read.
   A backup is now refused while a running view has neither a checkpoint nor its input, and the store has had trouble or losses.
3. **A cluster that had outlived a lost store could not be backed up.** Its state still names the origin's blobs until the origin moves, and a lost segment of an archive
   until that expires. Either may be never. Backups failed for two minutes, until the test gave up, while every view had healthy checkpoints.
   Such blobs are now left out, with a warning, if the store's marker proves them lost. A blob that was deleted after a lapsed lease looks the same, so the backup
   then reads the log again, to see that the cluster still needs them. A restore writes a marker, so that the new cluster knows them for lost too.

## What held

These clusters were written by 36e11a6, killed and upgraded, once each:

- In the middle of a replacement and a `COPY` of 40 MB, and in the middle of an archiving.
- With 38 views of numeric counts and sums, 20 of them shared, some with `(19` in their text. Each equalled a new view of the same text, also after replacements and a crash.
- With a suspended view that still had its checkpoint. It stayed suspended through trimming, a backup and a restore, and then resumed exactly.
- With a suspended view that the old release had already lost. It says why it cannot be built, and holds no input.
- Secured, and left a year ahead. A record of today entered its range, and it was then backed up and restored.
- With a view that a user owns, failed records, NaN and infinities. It then lost its store, was backed up and restored, and gave the same rows throughout.

A backup was also taken during a `COPY` and a replacement. Another, with topics and trimmed input, was restored beside its running original on the same brokers and store, and both stayed exact.
A restore into a directory whose nodes remember the original succeeds, and the nodes then refuse the log and say what to empty.

## Not forced

- An upgrade with a kept view that was seen to exist. An aggregate was read 40 times beforehand, and was right afterwards.
- A backup that outlasts its lease while the store also has losses.
- Two clones of one cluster's disks that back up to one place.
