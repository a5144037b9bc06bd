//! Relieves the nodes that have been told to stop.
//!
//! A worker is drained, and is evicted once it is empty, so that no version waits for it afterwards. If the
//! others are full, its cells are saved instead (`farewells.rs`). A router's partitions go to their standbys
//! (`routers.rs`). A leader falls quiet, and its heir claims the lead (`decider.rs`). The last node of a role
//! is not kept waiting.

use skewproof_control::{Change, ControlState, Deployment, Layout, Node, Role, Version, WorkerId};

use crate::detecting::liveness::Liveness;

/// A coordinator that has read this many versions fewer than another could not take over at once.
const HEIR_LEVEL_WITHIN: Version = 32;

/// The drains and evictions of the members that are leaving.
pub fn changes(layout: &Layout, liveness: &Liveness) -> Vec<Change> {
    let leaving = (layout.workers.iter()).filter(|(_, it)| liveness.is_leaving(&it.node));
    let change = |(id, member): (&WorkerId, &skewproof_control::Member)| {
        if !has_staying_worker(layout, liveness) {
            None
        } else if member.draining {
            (!has_cells(layout, *id)).then_some(Change::Evict(*id))
        } else {
            Some(Change::Drain(*id))
        }
    };
    leaving.filter_map(change).collect()
}

fn has_staying_worker(layout: &Layout, liveness: &Liveness) -> bool {
    let mut members = layout.workers.values();
    members.any(|it| !it.draining && !liveness.is_leaving(&it.node) && liveness.is_fit(&it.node))
}

/// Whether some version that may still be read, or some build, has a cell on `worker`.
fn has_cells(layout: &Layout, worker: WorkerId) -> bool {
    let mut grids = layout.views.values().flat_map(Deployment::all_grids);
    grids.any(|grid| grid.copies().any(|(_, copy)| copy.worker == worker))
}

/// Whether the process of `node` has a cell of a view that the store may be unable to bring back.
pub fn may_have_only_copy(state: &ControlState, node: &Node) -> bool {
    let layout = &state.layout;
    let unsaved = layout.views.values().filter(|it| it.may_be_only_copy());
    let mut cells = unsaved.flat_map(|it| it.serving()).flat_map(|it| &it.cells);
    cells.any(|cell| {
        (layout.workers.get(&cell.worker)).is_some_and(|it| it.node.process() == node.process())
    })
}

/// Whether a coordinator that is staying could take the lead now.
pub fn has_heir(state: &ControlState, liveness: &Liveness) -> bool {
    liveness.staying(Role::Coordinator).any(|node| {
        (liveness.report(node))
            .is_some_and(|it| it.version.saturating_add(HEIR_LEVEL_WITHIN) >= state.head())
    })
}

/// Whether the process of `node`, which is leaving, has work that others can and will take over.
pub fn has_work_to_hand_over(state: &ControlState, liveness: &Liveness, node: &Node) -> bool {
    let layout = &state.layout;
    match node.role {
        Role::Worker => {
            has_staying_worker(layout, liveness)
                && (layout.workers.values()).any(|it| it.node.process() == node.process())
        }
        Role::Router => {
            let owes_rows = (liveness.report(node)).is_some_and(|it| !it.deferred.is_empty());
            let mut sources = layout.builds().flat_map(|(_, build)| &build.sources);
            liveness.staying(Role::Router).next().is_some()
                && (!layout.partitions_of(node).is_empty()
                    || owes_rows
                    || sources.any(|it| it.router() == Some(node)))
        }
        Role::Coordinator => {
            (state.leader.as_ref()).is_some_and(|(leader, _)| leader == node)
                && has_heir(state, liveness)
        }
        Role::Gateway => false,
    }
}
