//! Leaves behind a worker that holds up a view whose other copies could go on without it.
//!
//! Cuts and credit wait for the slowest worker of a view, but only once it is some way behind. Until
//! then the other copies of its cells answer the reads. If the worker has still not caught up with
//! them after [`timing::COPY_DROPPED_AFTER`], its copies are dropped, and it counts no longer. The rule
//! compares progress, so it treats a dead, a paused and a slow worker alike, and does not need to
//! know which it is.
//!
//! A wrong judgement costs a copy, which is made again in the background. Under overload that would
//! add to the work, so a worker is left behind only for copies that are themselves keeping up, and a
//! view grows more patient each time that doing so costs it a build.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{
    Change, ControlState, Deployment, Layout, Lifecycle, Version, WorkerId, timing,
};

use crate::detecting::liveness::Liveness;

/// A copy that is more than this many versions behind the newest is not keeping up either.
const KEEPING_UP_VERSIONS: Version = 24;
const MAX_DOUBLINGS: u32 = 5;

/// The workers of one view that are, or lately were, behind the other copies of their cells.
#[derive(Default)]
pub struct Laggards {
    /// A version that the worker lacks, and when the other copies were first seen to have it.
    behind: BTreeMap<WorkerId, (Version, Duration)>,
    /// When each worker was last left behind, by its name.
    left: BTreeMap<Arc<str>, Duration>,
    /// How often the patience has been doubled, and when it last was.
    doublings: (u32, Duration),
}

impl Laggards {
    /// The changes that drop the copies of the workers that have been behind for too long.
    pub fn review(
        &mut self,
        state: &ControlState,
        liveness: &Liveness,
        deployment: &Deployment,
    ) -> Vec<Change> {
        let (now, view, members) = (liveness.now, deployment.view.id, &state.layout.workers);
        self.left.retain(|_, at| now < *at + timing::LAGGARD_MEMORY);
        if now >= self.doublings.1 + timing::LAGGARD_MEMORY {
            self.doublings.0 = 0;
        }
        let applied =
            |id| (members.get(&id)).map_or(0, |member| liveness.applied_in(view, id, member));
        let covered = covered(deployment, applied);
        (self.behind).retain(|id, (lacked, _)| covered.contains_key(id) && applied(*id) < *lacked);
        let (mut changes, mut costs_a_build) = (Vec::new(), false);
        for (worker, version) in covered.into_iter().filter(|(id, it)| applied(*id) < *it) {
            let (_, since) = *self.behind.entry(worker).or_insert((version, now));
            let Some(node) = members.get(&worker).map(|member| &member.node) else {
                continue;
            };
            let is_alive = liveness.is_on_time(node);
            let patience =
                timing::COPY_DROPPED_AFTER * if is_alive { 1 << self.doublings.0 } else { 1 };
            if now >= since + patience.max(liveness.starved_silence())
                && version.saturating_add(KEEPING_UP_VERSIONS) >= state.head()
            {
                changes.push(Change::DropCopies { view, worker });
                // A process that has stopped sending heartbeats shows nothing about its speed.
                if is_alive {
                    self.left.insert(node.name.clone(), now);
                    costs_a_build |= deployment.lifecycle.build().is_some();
                }
            }
        }
        if costs_a_build {
            self.doublings = (MAX_DOUBLINGS.min(self.doublings.0 + 1), now);
        }
        changes
    }

    /// The members that have lately been left behind for being slow.
    pub fn recent(&self, layout: &Layout) -> BTreeSet<WorkerId> {
        let members = layout.workers.iter();
        let recent = members.filter(|(_, member)| self.left.contains_key(&member.node.name));
        recent.map(|(id, _)| *id).collect()
    }
}

/// The workers that the view could do without, each with the newest version that the other copies of
/// all its cells have applied.
fn covered(
    deployment: &Deployment,
    applied: impl Fn(WorkerId) -> Version,
) -> BTreeMap<WorkerId, Version> {
    let mut covered = BTreeMap::new();
    let building = deployment.lifecycle.build().map(|build| &build.grid);
    let Some(serving) = deployment.serving() else {
        return covered;
    };
    for grid in [serving].into_iter().chain(building) {
        for (index, twin) in &grid.twins {
            let cell = grid.cells[*index];
            for (worker, other) in [(cell.worker, twin.worker), (twin.worker, cell.worker)] {
                let version = covered.entry(worker).or_insert(Version::MAX);
                *version = applied(other).min(*version);
            }
        }
    }
    let recovering = building.filter(|_| matches!(deployment.lifecycle, Lifecycle::Recovering(_)));
    for grid in [serving].into_iter().chain(recovering) {
        for (index, cell) in grid.cells.iter().enumerate() {
            if !covered.is_empty() && !grid.twins.contains_key(&index) {
                covered.remove(&cell.worker);
            }
        }
    }
    covered
}
