//! Gives recent ranges their records back when the version time falls (see `time.rs`).
//!
//! A cell's time never falls, and what it has expired is gone from it and from its later checkpoints.
//! So at a fall, every view that has a range loses its cells, and is built again from the first of
//! these that it has:
//!
//! 1. A checkpoint that is no later than the new time, and the input since. While a jump is in doubt,
//!    a view whose input can be trimmed keeps its checkpoints from before the jump, and holds
//!    the input after them as a suspended view does (see `holding.rs`).
//! 2. The retained input, as for a new view.
//! 3. A later checkpoint. The view then has a *gap*: it lacks the records that expire between the new
//!    time and that checkpoint's. It refuses reads until those have left its range anyway.
//!
//! # Why no version is wrong
//!
//! The fall and the first cut at the new time are one decision, and no cell from before it answers
//! for that cut. A checkpoint holds every record that is in range at its own time, and so at any later
//! one. A checkpoint from a later time is dropped at the fall, unless the view is given a gap.
//!
//! A gap lasts at most until the time of its checkpoint. It is shortened to one length of the range only
//! when the routers have found that no record in the log's prefix is dated in the future.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::View;

use crate::checkpoints::KEPT;
use crate::holding::held_streams;
use crate::lifecycle::Event;
use crate::{Checkpoint, ControlState, Deployment, Jump, Subject, Version, ViewId};

/// Why a view with a gap cannot be read.
pub const GAP_REASON: &str =
    "records left its range while the clocks were ahead, and the log no longer has them";

/// A record that is dated this little ahead, in microseconds, does not keep a gap open.
const PRODUCERS_LEAD: i64 = 5_000_000;

/// What a view's checkpoints lack since a fall.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Gap {
    /// The version time from which the lost records are out of range.
    until_micros: i64,
    /// The last version before the fall.
    after: Version,
    /// Whether the view is being built from the retained input, which would close the gap.
    is_replaying: bool,
}

/// The longest that a logged record stays in a range of `view`, if it has such a range. Rows from
/// other views do not count, since a build takes them from those views.
pub(crate) fn longest_range_micros(view: &View) -> Option<i64> {
    let logged = view.inputs().filter(|input| !input.stream.is_signed);
    let ranges = logged.flat_map(|input| view.ranges_of(input.alias));
    ranges.map(|it| it.step.saturating_sub(it.shift)).max()
}

impl ControlState {
    /// Whether `view` must be built from the retained input, although it has checkpoints.
    pub fn must_replay(&self, view: ViewId) -> bool {
        self.time
            .gaps
            .get(&view)
            .is_some_and(|gap| gap.is_replaying)
    }

    /// The version time until which the deployment with this id lacks records, if it does now.
    pub(crate) fn gap_end_micros(&self, view: ViewId) -> Option<i64> {
        let gap = self.time.gaps.get(&view).filter(|gap| !gap.is_replaying)?;
        Some(gap.until_micros).filter(|until| *until > self.time_micros())
    }

    /// The name of `view`, or of a view that it reads, which lacks records at the newest version, and
    /// for how many more microseconds it will.
    pub fn gap_under<'a>(&'a self, view: &'a Deployment) -> Option<(&'a str, i64)> {
        if self.time.gaps.is_empty() {
            return None;
        }
        let mut views = [view].into_iter().chain(self.layout.all_sources(view));
        views.find_map(|it| {
            let left = (self.gap_end_micros(it.view.id)?).saturating_sub(self.time_micros());
            Some((it.view.name.as_str(), left))
        })
    }

    /// Whether `view` keeps checkpoints and input so that a jump can be undone. Any other view with a
    /// range can always be built from the retained input.
    pub(crate) fn is_kept_for_jumps(&self, view: &Deployment) -> bool {
        !self.time.jumps.is_empty()
            && view.lifecycle.failure().is_none()
            && !view.has_let_go
            && longest_range_micros(&view.view).is_some()
            && !held_streams(&view.view).is_empty()
    }

    /// Whether the deployment `new` lacks nothing that `old` has, or would get back at a fall.
    pub(crate) fn rewinds_as_far(&self, new: ViewId, old: &Deployment) -> bool {
        let predates = |id, jump: &Jump| {
            (self.checkpoints.of(Subject::View(id))).any(|it| it.version <= jump.after)
        };
        let mut jumps = (self.time.jumps.iter()).filter(|_| self.is_kept_for_jumps(old));
        jumps.all(|jump| predates(new, jump) || !predates(old.view.id, jump))
            && (self.has_gap(old.view.id) || !self.has_gap(new))
    }

    /// Whether the deployment with this id lacks records since a fall, or may turn out to.
    pub fn has_gap(&self, view: ViewId) -> bool {
        self.must_replay(view) || self.gap_end_micros(view).is_some()
    }

    fn views_kept_for_jumps(&self) -> impl Iterator<Item = &View> {
        let views = self.layout.named().filter(|it| self.is_kept_for_jumps(it));
        views.map(|it| &*it.view)
    }

    /// The newest checkpoints of those views from before each jump.
    pub(crate) fn checkpoints_before_jumps(&self) -> BTreeSet<(ViewId, Version)> {
        let mut pinned = BTreeSet::new();
        for view in self.views_kept_for_jumps() {
            for jump in &self.time.jumps {
                let newest_first = self.checkpoints.of(Subject::View(view.id)).rev();
                let before = newest_first.filter(|it| it.version <= jump.after);
                pinned.extend(before.take(KEPT).map(|it| (view.id, it.version)));
            }
        }
        pinned
    }

    /// Those views, each with the version after which it needs every record. One that has no checkpoint
    /// from before the oldest jump needs all that it was first built from.
    pub(crate) fn holders_for_jumps(&self) -> impl Iterator<Item = (ViewId, Version)> {
        self.views_kept_for_jumps().map(|view| {
            let oldest = self.checkpoints.of(Subject::View(view.id)).next();
            let before = oldest.filter(|it| it.version <= self.time.jumps[0].after);
            (view.id, before.map_or(0, |it| it.version))
        })
    }

    /// The longest that a view could refuse reads, if `jump` were undone with nothing kept for it.
    pub fn micros_at_stake(&self, jump: &Jump) -> i64 {
        let ranges = self.views_kept_for_jumps().filter_map(longest_range_micros);
        ranges.max().unwrap_or(0).min(jump.length_micros)
    }

    /// The size in the log of the input that has been held since `jump`, as of the last checkpoint.
    pub fn bytes_held_for(&self, jump: &Jump) -> u64 {
        let streams = BTreeSet::from_iter(self.views_kept_for_jumps().flat_map(held_streams));
        let total = |sizes: &BTreeMap<u64, u64>| {
            let held = streams.iter().filter_map(|id| sizes.get(id).copied());
            held.fold(0, u64::saturating_add)
        };
        let newest = self.checkpoints.newest(Subject::Partitions);
        newest.map_or(0, |it| {
            total(&it.input_bytes).saturating_sub(total(&jump.input_bytes))
        })
    }

    /// Takes the views that are kept for jumps to be [outlasting](Checkpoint::outlasting) until they have
    /// been saved again. Records that were dated by the wrong clocks lie in the future after a fall, and the
    /// routers can say so only at their next checkpoint.
    pub(crate) fn go_on_holding(&mut self) {
        let views = Vec::from_iter(self.views_kept_for_jumps().map(|view| view.id));
        Arc::make_mut(&mut self.checkpoints).note_outlasting(views);
    }

    /// Has every view with a range built again, for the version time has just fallen.
    pub(crate) fn rewind_views(&mut self) {
        let layout = self.layout.clone();
        for (&id, deployment) in &layout.views {
            if deployment.lifecycle.is_active() && !deployment.view.ranges.is_empty() {
                self.drop_cells(id, "the clocks have gone back", Event::Restart);
            }
            if longest_range_micros(&deployment.view).is_some() {
                self.rewind_checkpoints(id);
            }
        }
    }

    fn rewind_checkpoints(&mut self, view: ViewId) {
        let now = self.next_time_micros();
        let times = || (self.checkpoints.of(Subject::View(view))).map(|it| it.time_micros);
        let Some((earliest, latest)) = times().min().zip(times().max()) else {
            return;
        };
        if earliest <= now {
            return Arc::make_mut(&mut self.checkpoints).forget_later_than(view, now);
        }
        let earlier_gap = self.time.gaps.get(&view).map(|gap| gap.until_micros);
        let gap = Gap {
            after: self.head(),
            until_micros: latest.max(earlier_gap.unwrap_or(i64::MIN)),
            is_replaying: true,
        };
        self.time.gaps.insert(view, gap);
    }

    /// If `view` has a gap, the time by which a record that is dated about now has left its ranges.
    pub fn gap_may_end_micros(&self, view: &View) -> Option<i64> {
        self.time.gaps.get(&view.id)?;
        let wait = longest_range_micros(view)?.saturating_add(PRODUCERS_LEAD);
        Some(self.time_micros().saturating_add(wait))
    }

    /// Shortens the gaps of the views for which the routers that saved `checkpoint` found no record
    /// that outlasts [`Self::gap_may_end_micros`].
    pub(crate) fn shorten_gaps(&mut self, checkpoint: &Checkpoint) {
        for (id, mut gap) in self.time.gaps.clone() {
            let end = (self.layout.views.get(&id)).and_then(|it| self.gap_may_end_micros(&it.view));
            if checkpoint.version > gap.after && !checkpoint.outlasting.contains(&id) {
                gap.until_micros = gap.until_micros.min(end.unwrap_or(i64::MAX));
                self.time.gaps.insert(id, gap);
            }
        }
    }

    pub(crate) fn give_up_replay(&mut self, view: ViewId) {
        (self.time.gaps.entry(view)).and_modify(|gap| gap.is_replaying = false);
    }

    /// Notes that a build of `view` has finished. If that closed a gap, its checkpoints still have it.
    pub(crate) fn finish_replay(&mut self, view: ViewId) {
        if self.must_replay(view) {
            self.time.gaps.remove(&view);
            Arc::make_mut(&mut self.checkpoints).forget_later_than(view, i64::MIN);
        }
    }

    /// Lets `view` be read without the records that it has lost, because its user has asked for that.
    /// Resuming a view that is suspended does not ask for it.
    pub(crate) fn accept_gap(&mut self, view: ViewId) {
        let is_running = self
            .layout
            .views
            .get(&view)
            .is_some_and(|it| !it.is_stopped());
        if is_running && !self.must_replay(view) {
            self.time.gaps.remove(&view);
        }
    }

    /// Forgets the gaps of dropped views, and those that no undoing of a jump could open again.
    pub(crate) fn review_gaps(&mut self) {
        let (now, may_fall) = (self.time_micros(), !self.time.jumps.is_empty());
        self.time.gaps.retain(|view, gap| {
            self.layout.views.contains_key(view)
                && (gap.is_replaying || may_fall || now < gap.until_micros)
        });
    }
}
