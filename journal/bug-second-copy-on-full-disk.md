# A second copy on a full disk had its view's input refused for good

**Found by** a tester (a model), with three workers of 64 MiB, one of which had a disk of 8 MB. A critical view with `replicas = 2` took no more input once it had 250,000 rows. With one copy it went on.

**Cause.** A segment leaves memory only for the disk or a checkpoint, and only first copies are saved. So the second copy's segments filled the worker.

**Fix.** A worker's heartbeats say when its disk refuses segments. Once such a worker has input refused, [its second copies of views with frozen rows](../crates/cluster/coordinator/src/detecting/full_disks.rs) are made elsewhere, or done without.
It gets none until its disk has taken segments for five minutes, since there may be room only because they have gone.

**Test.** `a_second_copy_leaves_a_full_disk_once_input_is_refused_and_stays_away_for_a_while` in [`decider_full_tests.rs`](../crates/cluster/coordinator/src/decider_full_tests.rs), which was seen to fail without the fix. The tester's script failed without it, and took all 700,000 rows with it.

**Cost.** Input is still refused while the new copy is built. With a disk that has room for the first copies but not for both, that can recur every five minutes.
