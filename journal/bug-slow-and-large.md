# The test of a slow view raced its backlog against its size

**How it showed.** In a full run of the tests, `test_a_view_that_is_too_slow_by_itself_is_not_excused_by_a_suspended_source` failed. Its view was suspended, but for being large, and not for being slow.

**The cause.** The test was wrong. Every record had a text of its own, of a kilobyte, so the view outgrew its two workers after about 125 batches. It is suspended for slowness only at its second backlog, and is built again in between.
How long that takes varies, and we saw from 41 to 204 batches. The release before these fixes came within 2 MiB of the limit too. Either reason was true.

**The fix.** A thousand texts of the same length now recur, so the view was never seen above 21 MiB. The records' number and size, the join, the limits and the assertion are as they were.

**The test** is in [`test_kept_for_resuming.py`](../tests/isolation/test_kept_for_resuming.py). It passed 40 times of 40. A reviewer put back the bug that it guards against, and saw it fail.

**The cost.** None. The engine did not change.
