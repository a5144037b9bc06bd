//! The workers that have been told to stop, and are expected back under the same names.
//!
//! A planned stop never adds work to full workers. No grid is reshaped for it. If the others have no room
//! for its cells as they are, it hands nothing over, and no build starts until it has had time to return.
//! Its cells are then recovered onto it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{ControlState, Node, timing};

use crate::detecting::liveness::Liveness;
use crate::nodes::room::Room;

#[derive(Default)]
pub struct Absences(BTreeMap<Arc<str>, Absence>);

struct Absence {
    node: Node,
    /// When it was last a member, on the clock of [`Liveness`].
    seen_at: Duration,
    /// Decided as it begins to leave, since cells that are on their way count twice.
    has_room: bool,
}

impl Absences {
    pub fn review(&mut self, state: &ControlState, liveness: &Liveness) {
        let members = state.layout.workers.values();
        let (leaving, staying): (Vec<_>, Vec<_>) =
            members.partition(|it| liveness.is_leaving(&it.node));
        for member in &staying {
            self.0.remove(&member.node.name);
        }
        (self.0).retain(|_, it| liveness.now < it.seen_at + timing::WAIT_FOR_LOST_WORKERS);
        let staying = staying.iter().filter(|it| !it.draining);
        let staying = BTreeSet::from_iter(staying.map(|it| &it.node));
        let mut has_room = None;
        // One that an operator has drained may be meant to go for good, but has no cells by then.
        for member in leaving.iter().filter(|it| !liveness.is_dead(&it.node)) {
            let judge = || Room::new(state, liveness).takes_over(&staying);
            let absence = (self.0.entry(member.node.name.clone())).or_insert_with(|| Absence {
                node: member.node.clone(),
                seen_at: liveness.now,
                has_room: *has_room.get_or_insert_with(judge),
            });
            absence.seen_at = liveness.now;
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether `node` is leaving, and the others have no room for its cells.
    pub fn keeps_cells(&self, node: &Node) -> bool {
        (self.0.get(&node.name)).is_some_and(|it| it.node == *node && !it.has_room)
    }

    /// Whether builds wait for such a worker.
    pub fn are_awaited(&self, now: Duration) -> bool {
        let is_awaited = |it: &Absence| now < it.seen_at + timing::STOPPED_WORKER_AWAITED_FOR;
        self.0.values().any(|it| !it.has_room && is_awaited(it))
    }
}

#[cfg(test)]
#[path = "absences_tests.rs"]
mod tests;
