# A test's paused broker went on copying

**Found by** a full run of the tests, with about seven runnable threads for each core.

**How it showed.** `test_older_entries_are_committed_only_once_a_second_disk_shows_the_epoch` found all 16 entries committed, where three should not have been.

**Cause.** The set-up failed, and the guard did nothing wrong. The follower's disk had the three entries that were meant for the leader alone, so they were rightly committed in their own epoch.
The set-up appends them straight after it sends `SIGSTOP`, which takes effect only once a thread has been scheduled to receive it.

**Fix.** `Brokers.paused` waits until every thread has stopped.

**Not ruled out.** The disks would look the same if the leader had answered one waiting fetch only after all three appends. Neither order was forced.
