# A read waited a minute for a lost second copy

An independent tester (a model) found this.

**How it showed.** A read that began while both copies of a cell were gone hung for 60 s.

**The cause.** Only the call to the first copy ended when its worker was evicted.

**The fix.** The call to the other copy ends then too.

**The test.** `test_a_read_that_begins_while_both_copies_are_gone_ends_with_their_eviction`. The tester's script holds with killed workers.

**The cost.** A hedged call watches the control state.
