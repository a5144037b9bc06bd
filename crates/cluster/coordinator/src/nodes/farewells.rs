//! Decides when a worker that was told to stop, and whose cells fit nowhere else, may go.
//!
//! Those cells come back from the store, so the stop waits for three things in turn:
//!
//! 1. All that their recovery would read is read back, unless the log keeps all their input. Damage has the view saved
//!    again in full.
//! 2. Their views' builds end. That includes the recovery after the stop before, so stops never overlap.
//! 3. A checkpoint begins at once, and completes. Little is then left to replay, and no plan has changed since.
//!
//! The worker is then evicted, and exits. A checkpoint is made of its base and of parts that are read back as they are
//! written, so the last one is as sound as the one that was read.
//!
//! If the store fails, or is too slow to be read back, while the worker may have some view's only copy, it is
//! *stranded*. It then hands its cells over after all, whatever that costs the others. With too many rows for that,
//! reading back goes on for as long as it takes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{
    Change, CheckpointChange, ControlState, Deployment, Node, Subject, Version, ViewId, WorkerId,
    timing,
};
use skewproof_query::View;
use skewproof_transfer::ReadBack;

use crate::building::restores;
use crate::storage::read_back::{Outcome, Request};

/// About the most saved bytes that are exported to full workers, if reading back is slow.
const MOST_EXPORTED_BYTES: u64 = 1 << 30;

/// By the incarnation of the process.
#[derive(Default)]
pub struct Farewells {
    stops: BTreeMap<u64, Stop>,
    /// What reading back has found, until it is logged.
    damage: Vec<Change>,
}

#[derive(Default)]
struct Stop {
    /// When it began, or was last prolonged, on the clock of the failure detector.
    since: Duration,
    /// Whether reading back has outlasted its time.
    is_prolonged: bool,
    read_back: Arc<ReadBack>,
    workers: BTreeSet<WorkerId>,
    /// The views that have been read back.
    sound: BTreeSet<ViewId>,
    /// The last checkpoint must be later than this version.
    saved_after: Version,
    step: Step,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Step {
    #[default]
    ReadingBack,
    AwaitingBuilds,
    Saving,
    Stranded,
    Done,
}

impl Farewells {
    /// Takes the stops of the workers that are `keeping` their cells a step on. Returns what must be logged.
    pub fn review<'a>(
        &mut self,
        state: &ControlState,
        now: Duration,
        keeping: impl Iterator<Item = (WorkerId, &'a Node)>,
    ) -> Vec<Change> {
        let mut before = std::mem::take(&mut self.stops);
        for (id, node) in keeping {
            let stop = self.stops.entry(node.process().1).or_insert_with(|| Stop {
                workers: BTreeSet::new(),
                ..before.remove(&node.process().1).unwrap_or(Stop {
                    since: now,
                    saved_after: state.head(),
                    read_back: Arc::new(ReadBack::new(state.head())),
                    ..Stop::default()
                })
            });
            stop.workers.insert(id);
        }
        if !self.damage.is_empty() {
            return std::mem::take(&mut self.damage);
        }
        for stop in self.stops.values_mut() {
            let is_patient = |stop: &Stop| now < stop.since + timing::STOP_PREPARED_FOR;
            if !is_patient(stop) && stop.step == Step::ReadingBack && !stop.is_prolonged {
                let (doubts, bytes) = stop.doubts(state);
                stop.is_prolonged = bytes > MOST_EXPORTED_BYTES;
                tracing::warn!("a stopping worker's cells have so far been read back only in part");
                if !stop.is_prolonged && !doubts.is_empty() {
                    return doubts;
                }
            }
            if stop.is_prolonged && stop.step == Step::ReadingBack {
                stop.since = now;
            }
            stop.step = stop.next_step(state, is_patient(stop));
            if matches!(stop.step, Step::ReadingBack | Step::AwaitingBuilds) {
                stop.saved_after = state.head();
            }
        }
        let done = self.stops.values().filter(|it| it.step == Step::Done);
        (done.flat_map(|it| &it.workers).copied().map(Change::Evict)).collect()
    }

    /// Whether a checkpoint should begin at once.
    pub fn await_checkpoint(&self) -> bool {
        self.stops.values().any(|it| it.step == Step::Saving)
    }

    pub fn is_stranded(&self, node: &Node) -> bool {
        (self.stops.get(&node.process().1)).is_some_and(|it| it.step == Step::Stranded)
    }

    /// Whether the process of `node` must stay beyond its time, for the sake of reading back.
    pub fn is_prolonged(&self, node: &Node) -> bool {
        (self.stops.get(&node.process().1))
            .is_some_and(|it| it.is_prolonged && it.step == Step::ReadingBack)
    }

    /// What to read back next.
    pub fn request(&self, state: &ControlState) -> Option<Request> {
        let mut stops = self.stops.iter().filter(|_| self.damage.is_empty());
        let (process, stop) = stops.find(|(_, it)| it.step == Step::ReadingBack)?;
        let request = |view: &Deployment| {
            let checkpoint = state.checkpoints.trusted(Subject::View(view.view.id))?;
            let grid = view.serving()?;
            let own =
                (0..grid.cells.len()).filter(|at| stop.workers.contains(&grid.cells[*at].worker));
            let parts = restores::to_recover(checkpoint, &view.view, &grid.plan, own.collect());
            Some((view.view.id, checkpoint.version, parts))
        };
        let views = Vec::from_iter(stop.unread(state).filter_map(request));
        (!views.is_empty()).then_some(Request {
            process: *process,
            views,
            progress: stop.read_back.clone(),
        })
    }

    pub fn note_read_back(&mut self, outcome: Outcome) {
        if let Some(stop) = self.stops.get_mut(&outcome.process) {
            stop.sound.extend(outcome.sound);
        }
        let mark = |(view, version, why)| {
            Change::Checkpoints(CheckpointChange::Unreadable(
                Subject::View(view),
                version,
                why,
            ))
        };
        self.damage.extend(outcome.damaged.into_iter().map(mark));
    }
}

/// Otherwise the first trim may come before the recovery has met the damage.
fn keeps_all_input(view: &View) -> bool {
    (view.logged_streams()).all(|it| it.retention_micros.is_none())
}

impl Stop {
    /// The views that it would have to recover.
    fn views<'a>(&'a self, state: &'a ControlState) -> impl Iterator<Item = &'a Deployment> {
        state.layout.views.values().filter(|view| {
            let mut cells = view.serving().into_iter().flat_map(|grid| &grid.cells);
            state.layout.needs_checkpoints(view.view.id)
                && cells.any(|it| self.workers.contains(&it.worker))
        })
    }

    /// Those of them that depend on a checkpoint which has yet to be read back.
    fn unread<'a>(&'a self, state: &'a ControlState) -> impl Iterator<Item = &'a Deployment> {
        self.views(state).filter(|view| {
            !self.sound.contains(&view.view.id)
                && (state.checkpoints.trusted(Subject::View(view.view.id))).is_some()
                && !(state.can_replay(&view.view) && keeps_all_input(&view.view))
        })
    }

    /// What puts the checkpoints that were not read back in doubt, which strands it, and its share of their size.
    fn doubts(&self, state: &ControlState) -> (Vec<Change>, u64) {
        let (mut doubts, mut bytes) = (Vec::new(), 0);
        for view in self.unread(state) {
            let subject = Subject::View(view.view.id);
            if let Some((saved, grid)) = state.checkpoints.trusted(subject).zip(view.serving()) {
                let own = (grid.cells.iter()).filter(|it| self.workers.contains(&it.worker));
                bytes +=
                    saved.views[&view.view.id].bytes / grid.cells.len() as u64 * own.count() as u64;
                let distrust = CheckpointChange::Distrust(subject, saved.version);
                doubts.push(Change::Checkpoints(distrust));
            }
        }
        (doubts, bytes)
    }

    /// Once it is no longer `patient`, there is time only for the last checkpoint.
    fn next_step(&self, state: &ControlState, is_patient: bool) -> Step {
        let (saved, views) = (&state.checkpoints, Vec::from_iter(self.views(state)));
        let has_failed = |subject| saved.failures.contains_key(&subject);
        // Damage that has been found is a failure too, but the next checkpoint mends that.
        let store_fails = saved.is_store_unchecked
            || (has_failed(Subject::Partitions)
                && !saved.doubts.contains_key(&Subject::Partitions));
        let is_saved = |view: &&Deployment| {
            let (id, subject) = (view.view.id, Subject::View(view.view.id));
            // These are left out of checkpoints, and are not worth waiting for.
            let is_left_out = view.is_stopped()
                || (state.lagging.contains_key(&id) && state.layout.may_suspend(view));
            let is_new = saved.trusted(subject).is_some_and(|it| {
                it.version > self.saved_after
                    || has_failed(subject)
                    || (state.cuts.back()).is_some_and(|cut| cut.positions == it.positions)
            });
            is_new || (is_left_out && !view.may_be_only_copy())
        };
        let is_building = |view: &&Deployment| {
            view.lifecycle.build().is_some()
                || !view.serving().is_some_and(|it| state.layout.is_whole(it))
        };
        if (store_fails || !is_patient) && views.iter().any(|it| it.may_be_only_copy()) {
            Step::Stranded
        } else if store_fails {
            Step::Done
        } else if is_patient && self.unread(state).next().is_some() {
            Step::ReadingBack
        } else if is_patient && views.iter().any(is_building) {
            Step::AwaitingBuilds
        } else if views.iter().all(is_saved) {
            Step::Done
        } else {
            Step::Saving
        }
    }
}
