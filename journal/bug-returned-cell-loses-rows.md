# A cell that a recovery fell back on lost all its rows of another view

**Found by** a tester (a model), by reading and then on real processes.

**How it showed.** A `live` view that joins a stream to another view lacked an eighth of its rows for good, with no report.

**Trigger.** The view awaits a resync. One worker dies and another is paused, so one recovery replaces both cells. The second comes back, and the worker that was filling its new cell dies.

**Cause.** The recovery goes on, with the old cell put back at that index. The cell saw a `Resynced` grid that keeps it, so it subtracted all its derived rows in exchange for a snapshot. But the routers had sent that to the dead cell.
The code took the old cell for dead too, in which case the next recovery replaces it.

**Fix.** If a cell that is put back is on a member, the grid is marked as interrupted. The recovery keeps what it has loaded, and a resync follows. A flag in `Rules` leaves earlier logs' entries as they were.

**Test.** `a_living_cell_that_a_recovery_falls_back_on_is_not_taken_for_resynced` in [`replicas.rs`](../crates/cluster/control/src/replicas.rs). It fails with the flag off.

**Cost.** One more resync after those three faults, and a field in format 28.
