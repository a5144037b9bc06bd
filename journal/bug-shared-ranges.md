# Views of a recent range were lost with their shared view

**How it showed.** Eight views kept the last 2 s of a stream with a retention of 3 s, and were read from one shared view. One record from the future was trimmed. Rows that none of them selected then had
the shared view suspended, and all eight were gone for good.

**The cause.** They were shared because their range lay within the retention, so that each could be built again. But a build is refused if any trimmed record may still be in the range.

**The fix.** No view of a stream that has a retention is [shared](../crates/cluster/control/src/sharing.rs).

**The test.** `test_views_of_a_recent_range_are_not_shared_if_their_stream_has_a_retention` in [`test_sharing.py`](../tests/views/test_sharing.py). The test there of one more view had used such a stream, and now uses one without a retention.

**The cost.** Copies of such a view each take their own memory and time. The stored format is 25.

**Since then.** Such views are [shared again](sharing-compiled-plans.md), and that test has been replaced.
