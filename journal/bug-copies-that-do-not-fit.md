# Second copies were made again where they did not fit

**How it showed.** One tester saw it once, and another reproduced it. Five workers were 71% full of a view with `replicas = 2`. It came through one's death intact, but 2 s later lost all its cells and was built again.
On three workers it was suspended until the worker returned. Nothing was lost, and the answers were exact.

**The cause.** The lost copies were [made again](../crates/cluster/coordinator/src/building/twins.rs) by counting cells, and not bytes. A worker that overflows drops the view, and its good copies go too.

**The fix.** A second copy goes only to a worker that is [expected to stay under 95%](../crates/cluster/coordinator/src/building/space.rs) of its memory limit, counting the builds that have begun. Otherwise its cell does without, until there is room.
That holds too when the grid is reshaped for the survivors. If only a cell's own worker or machine has room, another cell's second copy moves there to make way.

**The tests.** [`test_full_replicas.py`](../tests/recovery/test_full_replicas.py), and a unit test beside the code for making way.

**The cost.** A cell that does without has one copy for longer, and recovers from its checkpoint if that is lost. Only `cells` in `skewproof.workers` shows this.
A cell's size is estimated as the mean of its view's copies on its worker, so one that is far larger than its neighbour can still overflow another worker. A view's first build has no size to go by, and gets all its copies.
