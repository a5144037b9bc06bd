# A recovery that had attached a damaged segment never ended

**Who found it.** A run of [`test_attached_recovery.py`](../tests/storage/test_attached_recovery.py) on a busy host. It is rare: 48 further runs passed.

**How it showed.** The worker logged that the store had lost a segment, and that the view would be built again. The view was still lagging two minutes later.

**The cause**, from the logs and the code. A loss that is found while the cell's source runs fails that source. A later one is reported for the cell, but the leader looked only among the cells that already served. This cell needed the segment in order to catch up, so it never got that far.

**The fix.** The leader gives up a build whose new cell reports a damaged segment, and passes over the checkpoints that have it. The view's other cells stay.

**The test.** `a_recovery_is_given_up_if_its_cell_lacks_a_segment_after_its_source_has_ended`, in [`decider_tests.rs`](../crates/cluster/coordinator/src/decider_tests.rs). It was seen to fail without the fix.
