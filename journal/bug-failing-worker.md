# A worker that kept dying stopped all checkpoints

**How it showed.** A fifth worker died 1.4 s after each start, and was started again, as systemd would. The other four were well, yet no checkpoint completed in 45 s, and so no input was trimmed.

**The cause.** Evicting any worker gave up the running attempt, and an attempt spreads its writing over a third of the interval.

**The fix.** The attempt is given up only if the worker had a cell when it began, or has one by now. No other worker has a part in it.
The other workers, which stopped saving at any eviction, now do so only when it has lost a cell.

**The test.** [`test_failing_worker.py`](../tests/recovery/test_failing_worker.py), which then also recovers a cell. Before, no checkpoint completed in two minutes.

**The cost.** None in speed or formats. A worker that lives just long enough to be given cells each time, and [a router that keeps dying](bug-failing-router.md), can still cancel every attempt.
