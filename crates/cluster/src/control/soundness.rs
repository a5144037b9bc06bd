//! What must be true of a control state and a layout, so that nodes can index and count without fear.
//!
//! Both come from other nodes, so they are input. One that fails these checks is refused whole. The
//! checks are a function of the log, so every node refuses the same decisions.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{ControlState, Cut, Deployment, Layout, Source};
use crate::checkpoint::Checkpoint;
use crate::join_graph;

/// No counter gets here by counting, and none overflows by counting on from here.
const COUNTER_LIMIT: u64 = 1 << 62;

impl ControlState {
    /// Whether the state is consistent. What it shares with `known`, which is, is not checked again.
    pub(super) fn is_sound(&self, known: &Self) -> bool {
        let lanes = self.layout.lanes.len();
        let mut steps = self.cuts.iter().zip(self.cuts.iter().skip(1));
        (self.cuts.iter()).all(|cut| cut.floor < cut.version && cut.version < COUNTER_LIMIT)
            && steps.all(|(earlier, later)| later.follows(earlier))
            && (self.checkpoints.iter()).all(|checkpoint| checkpoint.is_sound(lanes))
            && self
                .retention
                .all()
                .all(|landmark| landmark.lanes.len() == lanes)
            && self.mark.offset.max(self.last_id) < COUNTER_LIMIT
            && (Arc::ptr_eq(&self.catalog, &known.catalog) || self.catalog.is_genuine())
            && (Arc::ptr_eq(&self.layout, &known.layout) || self.layout.is_sound(&known.layout))
    }
}

impl Checkpoint {
    fn is_sound(&self, lanes: usize) -> bool {
        (self.lanes.len(), self.positions.len()) == (lanes, lanes)
            && (self.views.values()).all(|(plan, manifests)| plan.cells() == manifests.len())
    }
}

impl Cut {
    /// Whether this can be the cut after `earlier`.
    pub(super) fn follows(&self, earlier: &Self) -> bool {
        let mut positions = self.positions.iter().zip(&earlier.positions);
        self.version.checked_sub(1) == Some(earlier.version)
            && self.floor >= earlier.floor
            && self.positions.len() == earlier.positions.len()
            && positions.all(|(new, old)| new == old || new.offset > old.offset)
    }
}

impl Layout {
    /// Whether the layout is consistent, and means the same by each view as `known`, which is.
    pub fn is_sound(&self, known: &Self) -> bool {
        let is_sound = |(id, deployment): (&u64, &Deployment)| {
            let view = &deployment.view;
            view.id == *id
                && (known.views.get(id)).map_or_else(|| view.is_genuine(), |old| old.view == *view)
                && deployment.has_sound_grids()
        };
        let mut owners = BTreeMap::new();
        let mut cells = self.views.iter().flat_map(|(view, deployment)| {
            let cells = deployment.all_grids().flat_map(|grid| &grid.cells);
            cells.map(move |cell| (cell.id, view))
        });
        self.epoch < COUNTER_LIMIT
            && cells.all(|(cell, view)| *owners.entry(cell).or_insert(view) == view)
            && (self.workers.values()).all(|member| member.joined < COUNTER_LIMIT)
            && self.views.iter().all(is_sound)
    }
}

impl Deployment {
    fn has_sound_grids(&self) -> bool {
        let (graph, mut plans) = (join_graph(&self.view), BTreeMap::new());
        let serving_cells = self.serving().map_or(0, |grid| grid.cells.len());
        let mut sources = self.build.iter().flat_map(|build| &build.sources);
        sources.all(|source| !matches!(source, Source::Cell(cell) if *cell >= serving_cells))
            && self.all_grids().all(|grid| {
                grid.cells.len() == grid.plan.cells()
                    && grid.plan.suits(&graph)
                    && **plans.entry(grid.plan_id).or_insert(&grid.plan) == grid.plan
            })
    }
}
