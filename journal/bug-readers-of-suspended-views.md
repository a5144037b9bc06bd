# The readers of a suspended view could keep it suspended, or fail with it

**How it showed.** A tester of the operator's tools took two of four workers away. A large view was suspended until their return, but was never resumed, because a small view read it.
For the same reason, a worker that held a cell of such a reader never finished draining. A tester of the engine found that one refused `RESUME` left the readers suspended after a later one had worked.

**The causes.** A reader is interrupted while its source is suspended, and the only build that it could start was a resync. So it kept two cells on one worker, and the source waited for that crowding to end.
A `RESUME` that lacked input failed the view, and with it every reader that could be built again.

**The fixes.** A grid below a suspended view [is evened out](../crates/cluster/coordinator/src/building/controller.rs) like any other, and stays interrupted. A refused `RESUME`
[suspends the view again](../crates/cluster/coordinator/src/building/builds.rs) if any reader has been built.

**The tests.** Two in [`test_kept_for_resuming.py`](../tests/isolation/test_kept_for_resuming.py).

**The cost.** Readers keep their cells after a refused `RESUME`. No format changed.
