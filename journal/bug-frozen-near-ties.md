# A top-N missed a leader whose small parts were frozen

An independent tester (a model) found this.

**How it showed.** A subscription or kept read went on showing the old leader after a near tie had overtaken it.

**The cause.** A group with a margin has no floor, but a side's growth passed over frozen blocks under the floor. Their ceilings stayed too low.

**The fix.** The pass also visits the frozen entries that may belong to groups with margins.

**The test.** `a_near_tie_takes_the_lead_by_small_parts_that_are_frozen` forces the order, and failed before the fix. The tester's script held in one run.

**The cost.** More frozen blocks are read while there are margins. That was not measured.
