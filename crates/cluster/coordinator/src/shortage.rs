//! Keeps a view from being lost because workers are missing.
//!
//! A view that fitted on all the workers may be too large or too slow for the first ones to return
//! from an outage, or for a worker that has had to take a lost cell of another view. It must then be
//! suspended to spare the others. But the fault is not its own, and it may be the only record of its
//! input. So it awaits workers, as the `control` crate's `lag.rs` describes. It is tried again whenever
//! there are more, and otherwise at growing intervals, until it has been built.
//!
//! Any other suspended view keeps its input for a while too, so that another stream's retention
//! does not have it trimmed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skewproof_control::{
    Change, ControlState, Deployment, Grid, LagChange, Layout, Node, Subject, ViewId, is_kept,
    timing,
};

use crate::liveness::Liveness;
use crate::placement::CellCounts;
use crate::suspects::Suspects;

#[derive(Default)]
pub struct Shortage {
    /// How many workers may be given cells. `None` before the first review.
    workers: Option<usize>,
    /// The most that there have been lately, and when that last was.
    peak: (usize, Duration),
    /// When a view last had two cells on one worker, or had lost one. It is forgotten once those
    /// cells can no longer be to blame for anything.
    crowded_at: Option<Duration>,
    /// The router of each partition, and since when it has been so.
    assignment: (Vec<Option<Node>>, Option<Duration>),
    /// The views that have awaited workers, and have not been built since.
    unbuilt: BTreeMap<ViewId, Retries>,
}

/// When to try a view again although no more workers have come. The others take a while to make room.
#[derive(Default)]
struct Retries {
    due: Option<Duration>,
    pause: Duration,
}

impl Shortage {
    /// The resumption of each view that awaits workers, and may now fit.
    pub fn review(&mut self, state: &ControlState, liveness: &Liveness) -> Vec<Change> {
        let (layout, now) = (&state.layout, liveness.now);
        let workers = CellCounts::new(layout, &Suspects::new(layout, liveness)).workers();
        let is_new_leader = self.workers.replace(workers).is_none();
        self.note_members(layout, workers, now);
        let (mut unbuilt, mut changes) = (std::mem::take(&mut self.unbuilt), Vec::new());
        for (id, view) in &layout.views {
            let retries = unbuilt.remove(id);
            let Some(had) = view.lifecycle.awaits_more_workers_than() else {
                // A new leader cannot tell who resumed a view.
                let is_building = view.lifecycle.is_active() && view.serving().is_none();
                if is_building && (retries.is_some() || (is_new_leader && is_saved(state, *id))) {
                    let pause = retries.unwrap_or_default().pause;
                    self.unbuilt.insert(*id, Retries { due: None, pause });
                }
                continue;
            };
            let mut retries = retries.unwrap_or_default();
            let due = *retries.due.get_or_insert_with(|| {
                retries.pause = (2 * retries.pause)
                    .clamp(timing::OLD_CELLS_BLAMED_FOR, timing::OVERFLOWS_COUNTED_FOR);
                now + retries.pause
            });
            if workers > had || (now >= due && self.crowded_at.is_none()) {
                changes.push(Change::Lag(*id, LagChange::Resume));
            }
            self.unbuilt.insert(*id, retries);
        }
        changes
    }

    /// Whether the rows that a view lacks may have been lost with a router.
    pub fn has_new_router(&self, now: Duration) -> bool {
        (self.assignment.1).is_some_and(|since| now < since + timing::LOST_ROUTER_BLAMED_FOR)
    }

    fn note_members(&mut self, layout: &Layout, workers: usize, now: Duration) {
        if self.assignment.0 != layout.assignment {
            self.assignment = (layout.assignment.clone(), Some(now));
        }
        let is_shrinking = layout.workers.values().any(|it| it.draining);
        let (peak, at) = self.peak;
        if workers >= peak || is_shrinking || now > at + timing::LOST_WORKERS_MISSED_FOR {
            self.peak = (workers, now);
        }
        let is_crowded = |grid: &Grid| {
            let places = BTreeSet::from_iter(grid.cells.iter().map(|cell| cell.worker));
            places.len() < grid.cells.len() || !layout.is_whole(grid)
        };
        if (layout.views.values().filter_map(Deployment::serving)).any(is_crowded) {
            self.crowded_at = Some(now);
        }
        (self.crowded_at).take_if(|at| now > *at + timing::OLD_CELLS_BLAMED_FOR);
    }

    /// What to log in place of `change`, which more workers might have made needless.
    pub fn soften(&self, state: &ControlState, view: &Deployment, change: LagChange) -> LagChange {
        let workers = self.workers.unwrap_or(0);
        if !may_keep_input(state, view) {
            return change;
        }
        // An attempt at one view may crowd out another.
        let is_excused = self.crowded_at.is_some()
            || self.unbuilt.values().any(|it| it.due.is_none())
            || workers < self.peak.0
            || state.lost_workers.any(state.clock_micros)
            || has_shrunk(state, workers);
        let change = match is_excused {
            true => change.until_more_workers_than(workers),
            false => change,
        };
        keeping_input(state, view, change)
    }
}

/// What to log in place of `change`, so that a suspension keeps the view's input for its own retention.
pub fn keeping_input(state: &ControlState, view: &Deployment, change: LagChange) -> LagChange {
    match own_retention(view).filter(|_| may_keep_input(state, view)) {
        Some(time) => change.keeping_input_for(time),
        None => change,
    }
}

/// A view without a checkpoint has nothing to keep, and the views of a shared one are built by themselves.
fn may_keep_input(state: &ControlState, view: &Deployment) -> bool {
    is_saved(state, view.view.id) && !is_kept(view.view.id) && view.view.lifted.is_empty()
}

fn is_saved(state: &ControlState, view: ViewId) -> bool {
    state.checkpoints.newest(Subject::View(view)).is_some()
}

/// For how long the retentions of its own streams promise `view` its input. The log may be trimmed
/// sooner for the sake of another, even one that is created later.
fn own_retention(view: &Deployment) -> Option<Duration> {
    let own = (view.view.logged_streams()).filter_map(|it| it.retention_micros);
    let time = Duration::from_micros(own.min()?.unsigned_abs());
    Some(time.min(timing::SUSPENDED_INPUT_KEPT_FOR))
}

/// Whether some view was saved from more than this many workers, however long ago they went.
fn has_shrunk(state: &ControlState, workers: usize) -> bool {
    let mut saved = state.checkpoints.all().iter().flat_map(|it| &it.views);
    saved.any(|(id, it)| it.plan.cells() > workers && state.layout.holds_input(*id))
}
