# A panic in taking a read's request ended the worker

**How it showed.** A debugger made `Responder::begin` panic, and the worker ended, with every view's cells. No input is known that causes such a panic.

**The cause.** Only the slices that answer a read were contained, and not the call that takes its request.

**The fix.** [That call](../crates/cluster/worker/src/cells.rs) is contained too. The worker refuses the read and drops the reader's cache, which is all that the call can have changed.

**The test.** `a_panic_in_taking_a_request_costs_only_that_read` in [`reads.rs`](../crates/cluster/worker/src/reads.rs).

**The cost.** None.
