//! Keeps drains in force through faults, and tells which of them must wait for room.
//!
//! A drain waits while the views would not fit on the other workers however they were spread, since
//! moving its cells would only have a view suspended. A view that is being recovered or built again
//! reports only a part of its size. So it counts for what it held when it was last whole, and the
//! workers that held it then may be given its cells again.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_control::{Change, ControlState, Deployment, Layout, Node, ViewId, WorkerId};
use skewproof_query::Replicas;

use crate::detecting::liveness::Liveness;
use crate::nodes::absences::Absences;
use crate::nodes::farewells::Farewells;
use crate::nodes::room::{Room, USABLE};

/// The memory that one view needs, and the workers that hold it.
#[derive(Default)]
struct Footprint {
    bytes: f64,
    holders: BTreeSet<Node>,
}

#[derive(Default)]
pub struct Drains {
    /// The workers that have been told to drain, whether or not they are members now.
    asked: BTreeSet<Node>,
    /// The most that each view has reported since it was last seen whole.
    footprints: BTreeMap<ViewId, Footprint>,
    /// The draining workers that the views cannot do without.
    waiting: BTreeSet<Node>,
    pub absences: Absences,
    pub farewells: Farewells,
}

impl Drains {
    pub fn adopt(&mut self, layout: &Layout) {
        for member in layout.workers.values() {
            // A restart ends a drain.
            (self.asked).retain(|it| it.name != member.node.name);
            (self.asked).extend(member.draining.then(|| member.node.clone()));
        }
    }

    /// Lets the workers that `changes` admit go on draining, if they were only evicted for a while.
    pub fn resume(&self, changes: &mut [Change]) {
        for change in changes {
            if let Change::Admit(node) = change
                && self.asked.contains(node)
            {
                *change = Change::AdmitDraining(node.clone());
            }
        }
    }

    /// Whether `node` is draining, and the views cannot do without it.
    pub fn needs(&self, node: &Node) -> bool {
        self.lacks_room_for(node) && !self.farewells.is_stranded(node)
    }

    fn lacks_room_for(&self, node: &Node) -> bool {
        self.waiting.contains(node) || self.absences.keeps_cells(node)
    }

    /// What must be logged for the members that stop with their cells.
    pub fn see_off(&mut self, state: &ControlState, liveness: &Liveness) -> Vec<Change> {
        let members = state.layout.workers.iter().filter(|(_, it)| it.draining);
        let keeping = (members.map(|(id, it)| (*id, &it.node)))
            .filter(|(_, node)| liveness.is_leaving(node) && self.lacks_room_for(node));
        let keeping = Vec::from_iter(keeping);
        (self.farewells).review(state, liveness.now, keeping.into_iter())
    }

    /// The members of which that is so.
    pub fn needed(&self, layout: &Layout) -> BTreeSet<WorkerId> {
        let needed = layout.workers.iter().filter(|(_, it)| self.needs(&it.node));
        needed.map(|(id, _)| *id).collect()
    }

    /// Whether any member is draining, or was at the last review.
    pub fn are_under_way(&self, layout: &Layout) -> bool {
        !self.waiting.is_empty()
            || !self.absences.is_empty()
            || layout.workers.values().any(|it| it.draining)
    }

    /// Takes in the newest reports, and decides again which drains wait.
    pub fn review(&mut self, state: &ControlState, liveness: &Liveness) {
        let layout = &state.layout;
        self.absences.review(state, liveness);
        self.measure(state, liveness);
        let has_cells = |node: &&Node| {
            let mut work = liveness.report(node).into_iter().flat_map(|it| &it.views);
            work.any(|it| it.cells > 0)
                || self.footprints.values().any(|it| it.holders.contains(node))
        };
        self.waiting = match self.would_fit(layout, liveness) {
            true => BTreeSet::new(),
            false => self.asked.iter().filter(has_cells).cloned().collect(),
        };
    }

    fn measure(&mut self, state: &ControlState, liveness: &Liveness) {
        let layout = &state.layout;
        let are_current = layout.workers.values().all(|member| {
            (liveness.report(&member.node)).is_some_and(|it| it.views_epoch >= layout.epoch)
        });
        let shows_its_size = |view: &Deployment| match view.lifecycle.is_active() {
            true => {
                are_current
                    && view.lifecycle.build().is_none()
                    && view.serving().is_some_and(|grid| layout.is_whole(grid))
            }
            // It holds up only the drains that were already waiting when it was suspended.
            false => view.suspension().is_none() || self.waiting.is_empty(),
        };
        let work = liveness.all().flat_map(|(_, heard)| &heard.report.views);
        let dropped = BTreeSet::from_iter(work.filter_map(|it| it.setback.map(|_| it.view)));
        self.footprints.retain(|id, _| {
            (layout.views.get(id)).is_some_and(|it| dropped.contains(id) || !shows_its_size(it))
        });
        for (view, sizes) in Room::new(state, liveness).sizes() {
            let footprint = self.footprints.entry(view).or_default();
            footprint.bytes = footprint.bytes.max(sizes.values().sum());
            footprint.holders.extend(sizes.into_keys().cloned());
        }
    }

    /// Whether the workers that are not draining have the memory for all views.
    fn would_fit(&self, layout: &Layout, liveness: &Liveness) -> bool {
        let staying = layout.workers.values().filter(|it| !it.draining);
        // A lone process holds no second copies. A plan may copy fewer rows on fewer workers too, but a
        // drain that waits harms nothing.
        let is_last = BTreeSet::from_iter(staying.clone().map(|it| it.node.process())).len() == 1;
        let least = |(view, footprint): (&ViewId, &Footprint)| {
            let has_twins =
                (layout.views.get(view)).is_some_and(|it| it.options.replicas == Replicas::Two);
            footprint.bytes / if is_last && has_twins { 2.0 } else { 1.0 }
        };
        let held: f64 = self.footprints.iter().map(least).sum();
        let limits = staying.map(|it| Some(liveness.report(&it.node)?.memory_limit? as f64));
        (limits.sum::<Option<f64>>()).is_none_or(|limit| held <= limit * USABLE)
    }
}
