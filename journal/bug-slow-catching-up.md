# A view that had fallen behind a table did not catch up, and was suspended

**How it showed.** A tester of the core rewrote all 20,000 rows of a table 600 times in 10 s, and then stopped. A view of the table applied 24 of its 270 missing versions in the next 52 s, and was suspended. The host was busy.

**The cause.** A reader is given its source's changes one version at a time, and an old row is found by walking back from the newest. So if the same rows change in every version, catching up costs the square of the lag.
A resync would take a second, but comes only at 1,024 versions, and the limit of 60 s came first.

**The fix.** At that limit, a view that reads others is [built again](../crates/cluster/coordinator/src/remedies/lag.rs) from their newest version. It is suspended only if it reaches the limit again.

**The test.** In [`test_kept_for_resuming.py`](../tests/isolation/test_kept_for_resuming.py).

**The cost.** Such a view that really is too slow is suspended later, after a wasted build. With a limit of 6 s, a tester saw that take about 24 s more.

**The second fix.** That left the view stale for a minute. Building it again sooner seemed wrong for a view whose build takes longer than catching up, and we could not tell which that is.
We need not know. Workers count the rows that they compare for a view, and the leader [has it resynced](../crates/cluster/coordinator/src/remedies/catching_up.rs) once those pass twice what a snapshot would read.
A rule in seconds was rejected, because it would misjudge both costly expressions and busy hosts. Merging several versions into one step was rejected too: two routers may work out the same slice, and would have to agree on the steps.

In [`test_catching_up.py`](../tests/isolation/test_catching_up.py) the resync came 3.7 s into the burst and took 231 ms. Walking back to an old row still costs as many steps as it has changed since.
