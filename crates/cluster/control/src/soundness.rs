//! Validates control states and layouts, so that later code can index into them without panicking.
//!
//! Both come from other nodes, so they are treated as untrusted input. One that fails a check is
//! rejected as a whole. The checks depend only on the log, so every node rejects the same
//! decisions.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_join::join_graph;

use crate::{Checkpoint, ControlState, Cut, Deployment, Grid, HistorySource, Layout};

/// A bound on every counter. Normal counting never reaches it, and counting on from it cannot
/// overflow.
const COUNTER_LIMIT: u64 = 1 << 62;

impl ControlState {
    /// Whether the state is consistent. Parts that it shares with `known`, an already validated
    /// state, are not checked again.
    pub fn is_sound(&self, known: &Self) -> bool {
        let partitions = self.layout.assignment.len();
        let mut steps = self.cuts.iter().zip(self.cuts.iter().skip(1));
        (self.cuts.iter())
            .all(|cut| cut.frontier.max(cut.applied) < cut.version && cut.version < COUNTER_LIMIT)
            && steps.all(|(earlier, later)| later.follows(earlier))
            && (self.checkpoints.all().iter()).all(|checkpoint| checkpoint.is_sound(partitions))
            && self.retention.all().all(|trim_point| {
                [trim_point.partitions.len(), trim_point.positions.len()] == [partitions; 2]
            })
            && self.mark.offset.max(self.last_id) < COUNTER_LIMIT
            && (Arc::ptr_eq(&self.catalog, &known.catalog) || self.catalog.is_sound(&known.catalog))
            && (Arc::ptr_eq(&self.sharing, &known.sharing) || self.sharing.is_sound(&self.layout))
            && (Arc::ptr_eq(&self.layout, &known.layout) || self.layout.is_sound(&known.layout))
    }
}

impl Checkpoint {
    fn is_sound(&self, partitions: usize) -> bool {
        (self.partitions.len(), self.positions.len()) == (partitions, partitions)
            && (self.views.values()).all(|view| view.plan.cells() == view.manifests.len())
    }
}

impl Cut {
    /// Whether this can be the cut after `earlier`.
    pub(crate) fn follows(&self, earlier: &Self) -> bool {
        let mut positions = self.positions.iter().zip(&earlier.positions);
        self.version.checked_sub(1) == Some(earlier.version)
            && self.frontier >= earlier.frontier
            && self.applied >= earlier.applied
            && self.delivered() >= earlier.delivered()
            && self.positions.len() == earlier.positions.len()
            && positions.all(|(new, old)| new == old || new.offset > old.offset)
    }
}

impl Layout {
    /// Whether the layout is consistent, and defines each view in the same way as `known`, an
    /// already validated layout.
    pub fn is_sound(&self, known: &Self) -> bool {
        let is_sound = |(id, deployment): (&u64, &Deployment)| {
            let view = &deployment.view;
            view.id == *id
                && (known.views.get(id)).map_or_else(
                    || view.is_sound(),
                    |old| old.view == *view || old.view.runs_like(view),
                )
                && deployment.has_sound_grids()
        };
        let changed = self.views.changed_since(&known.views);
        let changed = Vec::from_iter(
            changed
                .iter()
                .filter_map(|id| Some((id, self.views.get(id)?))),
        );
        fn cells((view, it): (&u64, &Deployment)) -> impl Iterator<Item = (u64, u64)> {
            let cells = it.all_grids().flat_map(Grid::copies);
            cells.map(move |(_, cell)| (cell.id, *view))
        }
        let owners = BTreeMap::from_iter(changed.iter().copied().flat_map(cells));
        let has_one_owner = |(cell, view)| owners.get(&cell).is_none_or(|it| *it == view);
        self.epoch < COUNTER_LIMIT
            && (owners.is_empty() || self.views.iter().flat_map(cells).all(has_one_owner))
            && (self.workers.values()).all(|member| member.joined < COUNTER_LIMIT)
            && changed.into_iter().all(is_sound)
    }
}

impl Deployment {
    fn has_sound_grids(&self) -> bool {
        let (graph, mut plans) = (join_graph(&self.view), BTreeMap::new());
        let serving_cells = self.serving().map_or(0, |grid| grid.cells.len());
        let mut sources = (self.lifecycle.build().into_iter()).flat_map(|build| &build.sources);
        self.lifecycle.allows(self.serving().is_some())
            && sources.all(|source| match source {
                HistorySource::Cell(cell) | HistorySource::Attach { cell, .. } => {
                    *cell < serving_cells
                }
                _ => true,
            })
            && self.all_grids().all(|grid| {
                grid.cells.len() == grid.plan.cells()
                    && grid.twins.keys().all(|index| *index < grid.cells.len())
                    && grid.plan.suits(&graph)
                    && **plans.entry(grid.plan_id).or_insert(&grid.plan) == grid.plan
            })
    }
}
