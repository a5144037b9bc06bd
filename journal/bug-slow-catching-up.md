# A view that had fallen behind a table did not catch up, and was suspended

**How it showed.** A tester of the core rewrote all 20,000 rows of a table 600 times in 10 s, and then stopped. A view of the table applied 24 of its 270 missing versions in the next 52 s, and was suspended. The host was busy.

**The cause.** A reader is given its source's changes one version at a time, and an old row is found by walking back from the newest. So if the same rows change in every version, catching up costs the square of the lag.
A resync would take a second, but comes only at 1,024 versions, and the limit of 60 s came first.

**The fix.** At that limit, a view that reads others is [built again](../crates/cluster/coordinator/src/lag.rs) from their newest version. It is suspended only if it reaches the limit again.

**The test.** In [`test_kept_for_resuming.py`](../tests/isolation/test_kept_for_resuming.py).

**The cost.** Such a view that really is too slow is suspended later, after a wasted build. With a limit of 6 s, a tester saw that take about 24 s more.

**What remains.** The view is stale for that minute, and a critical one until it catches up or is 1,024 versions behind. Building it again sooner would be wrong for a view whose build takes longer than catching up, and we cannot yet tell which that is.
The last test in [`test_known_issues_staleness.py`](../tests/known_issues/test_known_issues_staleness.py) shows it, and is expected to fail.
