//! Workers that have been silent for a moment, but not for long enough to be given up.
//!
//! Evicting a living worker stops its views until its cells are rebuilt, so that waits for a long
//! silence. But building the cells elsewhere stops nothing. It starts on mere suspicion, and is given
//! up if the worker speaks. If it ends first, the worker is no longer needed, and is evicted at once.
//!
//! A machine takes all its workers with it, and a view needs all their cells. So once one worker is
//! suspected or lost, less silence is asked of the others, and one build replaces them all.

use std::collections::BTreeSet;

use super::roster::Roster;
use crate::Version;
use crate::control::{Build, Deployment, Grid, Layout, WorkerId};

pub struct Suspects(BTreeSet<WorkerId>);

impl Suspects {
    pub fn new(layout: &Layout, roster: &Roster) -> Self {
        let mut serving = layout.views.values().filter_map(Deployment::serving);
        let is_alarmed = (layout.workers.values()).any(|member| roster.is_suspect(&member.node))
            || serving.any(|grid| !layout.is_whole(grid));
        let silent = (layout.workers.iter())
            .filter(|(_, member)| is_alarmed && roster.is_fading(&member.node));
        Self(silent.map(|(id, _)| *id).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn include(&self, worker: WorkerId) -> bool {
        self.0.contains(&worker)
    }

    pub fn hold_part_of(&self, grid: &Grid) -> bool {
        grid.cells.iter().any(|cell| self.include(cell.worker))
    }

    /// Those that had cells, and have had them all built elsewhere.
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

/// The serving grid, if `build` is recovering cells of it that are not yet lost.
pub fn doubted<'a>(layout: &Layout, deployment: &'a Deployment, build: &Build) -> Option<&'a Grid> {
    recovered(deployment, build).filter(|grid| layout.is_whole(grid))
}

/// The serving grid, if `build` is recovering cells of it.
pub fn recovered<'a>(deployment: &'a Deployment, build: &Build) -> Option<&'a Grid> {
    let is_from_log = build.sources.iter().any(|source| source.router().is_some());
    deployment.serving().filter(|_| is_from_log)
}
