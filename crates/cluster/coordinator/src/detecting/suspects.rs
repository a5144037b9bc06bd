//! The workers that have been silent briefly, but not for long enough to be evicted.
//!
//! Evicting a live worker stops its views until its cells have been rebuilt, so eviction requires a
//! long silence. Its cells can be rebuilt elsewhere while it goes on serving, so that starts as soon
//! as it is suspect. The build is aborted if the worker's heartbeats resume. If the build
//! finishes first, the worker is no longer needed and is evicted at once.
//!
//! A worker that is heard but [sick](crate::detecting::slow_workers) is replaced in the same way.
//!
//! When a machine fails, all its workers fail together, and a view needs all of their cells. So
//! once one worker is suspect or lost, a shorter silence makes the others suspect too, and one
//! build replaces them all.

use std::collections::BTreeSet;

use skewproof_control::{Deployment, Grid, Layout, Member, Version, WorkerId};
use skewproof_hypercube::CellIndex;

use crate::detecting::liveness::Liveness;

/// The workers whose cells are to be rebuilt. If any worker is suspect or lost, these are all that
/// are [overdue](Liveness::is_overdue). Otherwise they are only the sick ones.
pub struct Suspects(BTreeSet<WorkerId>);

impl Suspects {
    pub fn new(layout: &Layout, liveness: &Liveness) -> Self {
        let is_sick = |member: &Member| liveness.slow_workers.is_sick(&member.node);
        if !(layout.workers.values()).any(|it| liveness.is_overdue(&it.node) || is_sick(it)) {
            return Self(BTreeSet::new());
        }
        let mut serving = layout.views.values().filter_map(Deployment::serving);
        let is_alarmed = (layout.workers.values()).any(|member| liveness.is_suspect(&member.node))
            || serving.any(|grid| !layout.is_whole(grid));
        let silent = (layout.workers.iter()).filter(|(_, member)| {
            is_sick(member) || (is_alarmed && liveness.is_overdue(&member.node))
        });
        Self(silent.map(|(id, _)| *id).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `worker` is one of them.
    pub fn include(&self, worker: WorkerId) -> bool {
        self.0.contains(&worker)
    }

    /// Whether they hold every copy of the cell at `index`.
    pub fn hold_all_copies(&self, grid: &Grid, index: CellIndex) -> bool {
        grid.copies_at(index).all(|copy| self.include(copy.worker))
    }

    /// Whether `grid` cannot be read without them.
    pub fn hold_part_of(&self, grid: &Grid) -> bool {
        (0..grid.cells.len()).any(|index| self.hold_all_copies(grid, index))
    }

    /// Whether every view can now be read without them.
    pub fn are_needless(&self, layout: &Layout) -> bool {
        let mut grids = layout.views.values().flat_map(Deployment::all_grids);
        self.is_empty() || !grids.any(|it| it.until == Version::MAX && self.hold_part_of(it))
    }

    /// The suspects that had cells, all of which have now been replaced on other workers.
    pub fn replaced(&self, layout: &Layout) -> Vec<WorkerId> {
        let has_been_replaced = |worker: &WorkerId| {
            let holds = |grid: &Grid| grid.cells.iter().any(|cell| cell.worker == *worker);
            let grids = layout.views.values().flat_map(Deployment::all_grids);
            let mut held = grids.filter(|grid| holds(grid)).peekable();
            held.peek().is_some() && held.all(|grid| grid.until != Version::MAX)
        };
        self.0.iter().copied().filter(has_been_replaced).collect()
    }
}
