//! The one gate that every build passes, with a budget on each worker.
//!
//! A build holds buffers on the workers that it fills, which no limit counts: what it has read ahead, and the loads
//! that wait. They grow with the cell, up to a bound. So a build is charged that much on each of those workers.
//!
//! **Invariant:** no large build starts while those of its own class have spent some worker's budget. A class never waits
//! for another, so neither a long backfill nor an ordinary view holds up a repair or a critical view.

use std::collections::BTreeMap;

use skewproof_control::{ControlState, Deployment, Lifecycle, Subject, WorkerId};

use crate::detecting::liveness::Liveness;

/// About the most that filling one cell takes beside the cell itself.
const MOST_CHARGED_BYTES: u64 = 64 << 20;
/// A budget is one part in this many of the worker's memory limit, but no less than one such charge.
const BUDGET_DIVISOR: u64 = 8;
/// A view with smaller cells never waits.
const SMALL_CELL_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Class {
    /// Whether the view waits for the build.
    is_repair: bool,
    is_urgent: bool,
}

pub struct Gate<'a> {
    state: &'a ControlState,
    liveness: &'a Liveness,
    charged: BTreeMap<(Class, WorkerId), u64>,
    closed: Vec<Class>,
}

impl<'a> Gate<'a> {
    /// Charges the running builds.
    pub fn new(state: &'a ControlState, liveness: &'a Liveness) -> Self {
        let mut gate = Self {
            state,
            liveness,
            charged: BTreeMap::new(),
            closed: Vec::new(),
        };
        for (view, build) in state.layout.builds() {
            let is_repair = matches!(view.lifecycle, Lifecycle::Recovering(_));
            let copies = build.grid.copies().map(|(_, copy)| copy);
            let filled = copies.filter(|it| build.is_new(it)).map(|it| it.worker);
            gate.charge(view, is_repair, filled);
        }
        gate
    }

    pub fn admits(&self, view: &Deployment, is_repair: bool) -> bool {
        self.closed.is_empty()
            || !self.closed.contains(&self.class(view, is_repair))
            || self.cell_bytes(view) < SMALL_CELL_BYTES
    }

    /// Charges a build for one new cell on each of these `workers`.
    pub fn charge(
        &mut self,
        view: &Deployment,
        is_repair: bool,
        workers: impl Iterator<Item = WorkerId>,
    ) {
        let class = self.class(view, is_repair);
        let each = MOST_CHARGED_BYTES.min(self.cell_bytes(view));
        for worker in workers {
            let member = self.state.layout.workers.get(&worker);
            let limit = member.and_then(|it| self.liveness.report(&it.node)?.memory_limit);
            let budget = limit.map(|it| MOST_CHARGED_BYTES.max(it / BUDGET_DIVISOR));
            let charged = self.charged.entry((class, worker)).or_default();
            *charged += each;
            if budget.is_some_and(|it| *charged >= it) && !self.closed.contains(&class) {
                self.closed.push(class);
            }
        }
    }

    /// Their mean size in the newest checkpoint. A view that has never been saved passes for small.
    fn cell_bytes(&self, view: &Deployment) -> u64 {
        let saved = self.state.checkpoints.newest(Subject::View(view.view.id));
        let saved = saved.map(|it| &it.views[&view.view.id]);
        saved.map_or(0, |it| it.bytes / it.manifests.len().max(1) as u64)
    }

    fn class(&self, view: &Deployment, is_repair: bool) -> Class {
        Class {
            is_repair,
            is_urgent: self.state.layout.is_urgent(view),
        }
    }
}
