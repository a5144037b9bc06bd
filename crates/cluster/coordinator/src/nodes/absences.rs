//! The workers whose processes are ending or have ended, and that are expected back under the same names.
//!
//! **Invariant:** neither a planned stop nor a crash adds work to full workers before the missing one has had time
//! to return. If the others have no room for its cells as they are, those wait for it, and are recovered onto it.
//! A worker that only falls silent is not awaited, since its machine may be gone.
//!
//! `farewells.rs` decides when a worker that keeps its cells may stop.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{Change, ControlState, Member, Node, WorkerId, timing};

use crate::detecting::liveness::Liveness;
use crate::nodes::room::Room;

#[derive(Default)]
pub struct Absences {
    by_name: BTreeMap<Arc<str>, Absence>,
    are_awaited: bool,
    /// When the last of those that were awaited came back.
    back_at: Option<Duration>,
}

struct Absence {
    id: WorkerId,
    node: Node,
    /// When it was last a member, on the clock of [`Liveness`].
    seen_at: Duration,
    /// Whether it was told to stop.
    is_planned: bool,
    /// Decided as it begins to leave, since cells that are on their way count twice.
    has_room: bool,
}

impl Absences {
    /// Notes the workers that `changes` evict because their processes have ended.
    pub fn note_crashes(&mut self, state: &ControlState, liveness: &Liveness, changes: &[Change]) {
        let evicted = changes.iter().filter_map(|change| match change {
            Change::Evict(id) => state.layout.workers.get_key_value(id),
            _ => None,
        });
        let crashed = evicted.filter(|(_, it)| !it.draining && liveness.has_ended(&it.node));
        self.note(state, liveness, crashed);
    }

    fn note<'a>(
        &mut self,
        state: &ControlState,
        liveness: &Liveness,
        members: impl Iterator<Item = (&'a WorkerId, &'a Member)>,
    ) {
        let judge = || {
            let all = state.layout.workers.values().filter(|it| !it.draining);
            let staying = (all.map(|it| &it.node))
                .filter(|it| !liveness.is_leaving(it) && !liveness.is_dead(it));
            let staying = BTreeSet::from_iter(staying);
            Room::new(state, liveness).takes_over(&staying)
        };
        let mut has_room = None;
        for (id, Member { node, .. }) in members {
            self.by_name
                .retain(|name, it| *name != node.name || it.id == *id);
            let absence = (self.by_name.entry(node.name.clone())).or_insert_with(|| Absence {
                id: *id,
                node: node.clone(),
                seen_at: liveness.now,
                is_planned: liveness.is_leaving(node),
                has_room: *has_room.get_or_insert_with(judge),
            });
            absence.seen_at = liveness.now;
        }
    }

    pub fn review(&mut self, state: &ControlState, liveness: &Liveness) {
        let (layout, now) = (&state.layout, liveness.now);
        let living = (layout.workers.iter()).filter(|(_, it)| !liveness.is_dead(&it.node));
        let (leaving, staying): (Vec<_>, Vec<_>) =
            living.partition(|(_, it)| liveness.is_leaving(&it.node));
        for (_, member) in staying {
            self.by_name.remove(&member.node.name);
        }
        (self.by_name).retain(|_, it| now < it.seen_at + timing::WAIT_FOR_LOST_WORKERS);
        // One that an operator has drained may be meant to go for good, but has no cells by then.
        self.note(state, liveness, leaving.into_iter());
        if self.are_awaited
            && self
                .by_name
                .values()
                .all(|it| layout.workers.contains_key(&it.id))
        {
            self.back_at = Some(now);
        }
        self.are_awaited = self.by_name.values().any(|it| {
            let patience = match it.is_planned {
                true => timing::STOPPED_WORKER_AWAITED_FOR,
                false => timing::CRASHED_WORKER_AWAITED_FOR,
            };
            // One that crashes while it takes its cells back leaves none, and so is not awaited again.
            !it.has_room
                && now < it.seen_at + patience
                && !layout.workers.contains_key(&it.id)
                && layout.has_cell_on(it.id)
        });
    }

    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    /// How many of them were told to stop. No grid is reshaped for those.
    pub fn planned(&self) -> usize {
        self.by_name.values().filter(|it| it.is_planned).count()
    }

    /// Whether `node` is leaving, and the others have no room for its cells.
    pub fn keeps_cells(&self, node: &Node) -> bool {
        (self.by_name.get(&node.name)).is_some_and(|it| it.node == *node && !it.has_room)
    }

    /// Whether builds wait for one of them to return.
    pub fn are_awaited(&self) -> bool {
        self.are_awaited
    }

    /// Whether the latest admission was of the last of those, so that no more need be waited for.
    pub fn are_just_back(&self, now: Duration) -> bool {
        (self.back_at).is_some_and(|at| now < at + timing::STABLE_BEFORE_BUILDING)
    }
}

#[cfg(test)]
#[path = "absences_tests.rs"]
mod tests;
