# A worker's death suspended a view that the others had room for

**How it showed.** A view took a little over half of each of five workers' `--memory-limit-mib`. One worker died, and the view was suspended, although it needed under 70% of each of the other four.

**The cause.** A recovery puts a lost cell on one worker, whole, and that worker passed its limit. The leader then judged from the cells' samples whether another plan would fit.
But a sample gives the room that its cell has beside the worker's other cells, and the recovered cell had used that up.

**The fix.** If a view overflows while it lacks a cell, has more cells than there are workers, or has two on the full worker, the [leader](../crates/cluster/coordinator/src/building/controller.rs) has it built again
under a plan for the workers that are left. That counts among its [three attempts](bug-collapsed-key.md).

**The test.** [`test_full_recovery.py`](../tests/recovery/test_full_recovery.py).

**The cost.** The view cannot be read until all its cells have been built again. One that is too large for the workers that are left is built once more before it is suspended. No format or message changes.
