# A view that was suspended as it left a shared view could not be resumed

**How it showed.** A tester of the core gave a shared view's member a `memory_limit` that was too low. It stayed `live`, `RESUME` did nothing, and no view could be created on it.

**The cause.** Such a view is built cells of its own, and those were suspended. [`RESUME`](../crates/cluster/control/src/state.rs) looked only at the shared view that still answers for it.

**The fix.** It restarts the view's own cells too. A `RESUME` in an old log keeps its meaning. The view is still listed as `live` meanwhile, since it answers exactly, and the error of a view that needs its cells says that it is suspended.

**The test.** The last in [`test_kept_for_resuming.py`](../tests/isolation/test_kept_for_resuming.py).

**The cost.** None.
