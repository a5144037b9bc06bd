# Space was never freed at the limit on frozen rows

An independent tester (a model) found this.

**How it showed.** A table stayed full after most of its rows were deleted.

**The cause.** Sparse segments were rewritten only in a round of freezing, and none begins at the limit.

**The fix.** A cell that may not freeze thaws what is left of its sparsest segment, one at a time.

**The test.** `a_cell_that_may_freeze_no_more_still_frees_its_sparse_segments`, which was not run without the fix. The tester's script holds.

**The cost.** Each such segment adds up to an eighth to a table's rows in memory.
