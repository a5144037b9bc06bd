# A recovery from a slow store evicted healthy workers

**Found by** an independent tester (a model), with a mock of S3 that answers after 30 to 100 ms.

**How it showed.** Three workers of 64 MiB held `peaks` with fifteen million frozen tasks. After all three were killed, eight healthy workers were evicted in 90 s, and the view did not recover.
Separately, one request that the store never answered held up a recovery for its whole timeout of 20 s.

**Cause.** A worker that needed bytes of an attached segment waited for them on its own thread, for up to 100 ms, and rested only after a wait in vain. A store that always answers just in time so held the thread for seconds.
The worker answered no ping, and was evicted. Segments were also copied to the disk one at a time, from 5 s on and with pauses.

**Fix.** The thread never waits: a reader that finds bytes absent starts again when they have come. Segments are copied at once, eight at a time. A read that is silent for a tenth of its timeout is sent again, and the first answer counts.

**Result.** No healthy worker was evicted in seven runs on an overloaded host. The view was fresh within 15 s in the one run with one worker killed, and in five of six with all killed. Four of those were timed: it was live after 5.0 to 7.6 s.
The sixth was late afterwards too, with a worst lag of 5.1 s. Its cause was not found. One more run gave no verdict: with up to 25 times more work than cores, its set-up found no machines in the view. The silent request now costs 2.7 s.

**Tests.** [`doubt.rs`](../crates/storage/checkpoint/tests/doubt.rs) has the silent read. The evictions need minutes of a heavy feed, and have no test in the suite. The code that could wait is gone.

**Cost.** On a quick store, a search that meets absent bytes starts again where it used to wait for a millisecond. Eight segments are in memory while they are copied.
