# A short pause of a worker ended a drain, or suspended the view that the drain waited for

CI found this on a very busy host, in `test_a_drain_waits_until_the_other_workers_have_room`.

**How it showed.** Two of four workers were draining, and had to wait because a view would not fit on the other two. In one run the view was
suspended. In another no worker was draining any more. Pausing random workers for 0.5 to 1.8 s showed each failure once in three runs.

**The cause.** A worker that is silent for about a second is evicted, and is admitted again when it speaks.

- It came back as a new member that was not draining. So a worker that had been reported as `drained` could be given cells again.
- Its cell overfilled a survivor, so the view was built again. Meanwhile the workers reported next to no memory for it, the drains went
  through, and the new cells were placed on two workers.

**The fix.** [`drains.rs`](../crates/cluster/coordinator/src/nodes/drains.rs) remembers which processes were told to drain, and admits them as draining.
A view that is not whole counts for the most that it has held since it last was.

An independent tester (a model) broke the first form of this twice. A worker that had only closed its connection was forgotten, and a standby
that took over knew no sizes. Both are mended, and only that tester's scripts check them.

**The test.** `test_a_drain_goes_on_waiting_after_a_worker_was_evicted_for_a_pause` in [`test_missing_workers.py`](../tests/recovery/test_missing_workers.py).
The test that CI failed passed three runs of three under the same pauses.

**The cost.** The control log has a new kind of change. Only coordinators remember an evicted worker's drain and a view's last size, so a
coordinator that starts during that very pause or build knows neither.

## Two more failures on the same host

**`test_random_views_equal_the_reference` got `40001`.** The same pauses reproduce it. An eviction ends the version that a read-only transaction
holds, as the manual says, and the test assumed that no worker is ever evicted. It now reads again, at most twice, if every node is alive and
a worker has been evicted for its silence since the transaction began. Any other `40001` still fails it.

**`skewproof bench` reported a figure as `null`.** The imbalance of a short run is taken from its second half, and was 0 divided by 0 if no counter
moved then. The whole run now counts in that case. A test in [`balance.rs`](../crates/testing/benchmark/src/bench/balance.rs) shows it.
Pausing the router for eight seconds reproduces the failure. The end-to-end test still fails on such a stall, and now says so.
