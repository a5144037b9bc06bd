# Five ways in which a backup failed its owner

A tester (a model) found each. The tests are in [`test_damaged_backups.py`](../tests/operations/test_damaged_backups.py) and [`test_paused_restore.py`](../tests/operations/test_paused_restore.py).

| How it showed | The cause | The fix | The cost |
|---|---|---|---|
| The new release's `backup` stopped a running cluster of the old one for good. | It relied on the log being refused as another format. But a release reads its predecessors' logs, so the lease was appended in the new format, at which the old nodes stop. | It appends only to a log that already has an entry in its own format. The newest entry would not do, since an old `backup` may just have added one to a new cluster. | An old cluster needs the old program. |
| One wrong bit in `backup-VERSION` lost that backup. One in `backup-VERSION-begun` failed every later one. | They were the only objects without parity. | Each is written twice. Where no `-begun` can be read, the index says whose backups these are. | Two small objects. |
| A backup succeeded without a word, and lacked a stream's archive. | The store misread the archive's index once, which was taken for an empty one. The copy then read it well, so nothing counted as lost. | An unread index counts as lost, and what seems lost is sought again until two rounds agree. | A backup that lacks something reads the manifests twice. |
| `backup --cluster` copied another cluster. | It read the coordinator's command under its own `SKEWPROOF_KAFKA`, which `up` hides from nodes. | It ignores the variables that `up` hides. | None. |
| After a reboot, a restore onto Kafka could not go on. | Its lock was in the temporary directory. | The lock is among the user's state. | It must be the same user. |

Finding the index among the blobs would have helped the backups of format 27 too. But a blob's name gives neither its length nor its checksum, so that would have had to guess.
Their one copy has a checksum, though, and a few dozen bytes. So [every change of one byte is tried](../crates/storage/checkpoint/src/store/copying.rs), and the index's own checksum confirms the result. The test was seen to fail without that. Wider damage to that file still loses such a backup.
