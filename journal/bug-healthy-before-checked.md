# `skewproof.checkpoints` showed no error while a view had no saved copy

**Who found it.** A run of [`test_suspension_after_lost_store.py`](../tests/storage/test_suspension_after_lost_store.py) on a busy host.

**How it showed.** The store came back empty. The test waited until `skewproof.checkpoints` had no error, as the manual tells operators to, and killed a worker. A view of trimmed input was lost.

**The cause.** The first checkpoint after the outage reused the pages of its base, and its completion cleared the error. The leader found those pages missing 96 ms later. With a large store that gap is longer.

**The fix.** After a failed checkpoint, the error stays until the leader has verified a later one. The leader's own decisions already waited for that.

**The test.** `a_store_that_has_failed_is_trusted_only_once_a_later_checkpoint_is_verified`, in [`checkpoints.rs`](../crates/cluster/control/src/checkpoints.rs). It was seen to fail without the fix.
