# A view whose second copies did not fit never came back from a suspension

**Found by** a tester (a model).

**How it showed.** A view with `replicas = 2` was live, with its copies waiting for room. After one brief suspension, `RESUME` and every retry failed as "large".

**Cause.** A view's size is known from its cells. Without any it counted as empty, so each attempt placed all the second copies, and overflowed.

**Fix.** A view that has lost all its cells gets no second copy on a worker with a limit. They are added once it has been measured.

**Test.** `a_view_that_has_lost_its_cells_is_not_taken_for_small` in [`space.rs`](../crates/cluster/coordinator/src/building/space.rs). It fails if such a view counts as empty.

**Cost.** Such a view has one copy for a little longer.

## A second cause

The view was then built with one copy, but `even_out` added the second copies in the same second, and they overflowed as before. It now waits until the workers have reported the new cells' sizes.
`second_copies_wait_until_the_first_have_been_measured` fails without that. The reproduction is a race, and has held in all four runs since.
