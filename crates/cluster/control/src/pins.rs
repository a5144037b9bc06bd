//! Moves the *pin* of a suspended view with a recent range: the version after which it needs every record.
//!
//! A suspended view's pin starts at its checkpoints, or at the very beginning if it has none. A record may carry any
//! time, so its age in the log does not show whether it has left the range. Instead the routers say at each
//! checkpoint by what time all the records so far will have left.
//!
//! **Invariant:** a pin moves to a version only once the versions' time has reached the time that was reported
//! for it. The view can then be built without any earlier record, and so without its checkpoints.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::View;

use crate::holding::{held_streams, input_bytes};
use crate::rewind::longest_range_micros;
use crate::{ControlState, Deployment, Subject, Version, ViewId};

/// A pin moves about this many times in one length of its range.
const STEPS_PER_RANGE: i64 = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Pins {
    by_view: BTreeMap<ViewId, Pin>,
    /// A retention was last shortened at this version. Reports up to it may have left out that stream.
    retentions_since: Version,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Pin {
    /// Versions, oldest first, each with the time by which all its records have left the view's ranges.
    steps: Vec<(Version, i64)>,
    /// How many bytes its streams had logged at the last step. Those will not be held for long.
    input_bytes: u64,
}

/// Whether `view` has a range, and reads input that can be trimmed.
pub(crate) fn has_moving_pin(view: &View) -> bool {
    longest_range_micros(view).is_some() && !held_streams(view).is_empty()
}

impl ControlState {
    /// The views about which routers must report when their records leave.
    pub fn views_with_moving_pins(&self) -> impl Iterator<Item = &View> {
        let stopped = self.layout.named().filter(|it| it.is_stopped());
        (stopped.filter(|it| self.pin_can_move(it))).map(|it| &*it.view)
    }

    fn pin_can_move(&self, view: &Deployment) -> bool {
        self.rules.has_pins && self.holds_input(view) && !self.needs_its_input(view)
    }

    /// Whether some pin cannot move until the routers have reported at another checkpoint.
    pub fn awaits_pin_report(&self) -> bool {
        let has_steps = |id| (self.pins.by_view.get(id)).is_some_and(|it| !it.steps.is_empty());
        self.views_with_moving_pins().any(|it| !has_steps(&it.id))
    }

    /// The newest version whose records have all left the ranges of `view`, if it needs nothing else from
    /// before that.
    pub(crate) fn left_through(&self, view: &Deployment) -> Option<Version> {
        let mut steps = self.pins.by_view.get(&view.view.id)?.steps.iter();
        let (version, _) = steps.rfind(|(_, leave_at)| *leave_at <= self.time_micros())?;
        self.pin_can_move(view).then_some(*version)
    }

    /// See [`Pin::input_bytes`].
    pub(crate) fn bytes_before_pin(&self, view: ViewId) -> Option<u64> {
        Some(self.pins.by_view.get(&view)?.input_bytes)
    }

    /// Notes when the records of the checkpoint at `version` leave the ranges of some views.
    pub(crate) fn note_leaving(&mut self, version: Version, times: BTreeMap<ViewId, i64>) {
        let newest = self.checkpoints.newest(Subject::Partitions).cloned();
        let is_current = version > self.pins.retentions_since;
        let Some(newest) = newest.filter(|it| it.version == version && is_current) else {
            return;
        };
        let now = self.time_micros();
        for (id, leave_at) in times {
            let Some(view) = (self.layout.views.get(&id)).filter(|it| self.pin_can_move(it)) else {
                continue;
            };
            let pin = Arc::make_mut(&mut self.pins).by_view.entry(id).or_default();
            pin.input_bytes = input_bytes(&view.view, &newest);
            let gap = leave_at.saturating_sub(now) / STEPS_PER_RANGE;
            if let [.., (_, before), (_, last)] = pin.steps[..]
                && last > now
                && last.saturating_sub(before) <= gap
            {
                pin.steps.pop();
            }
            pin.steps.push((version, leave_at));
            let reached = pin.steps.iter().rposition(|(_, at)| *at <= now);
            pin.steps.drain(..reached.unwrap_or(0));
        }
    }

    /// Forgets the pins of the views that have been dropped, or that the newest checkpoint has saved.
    pub(crate) fn forget_passed_pins(&mut self) {
        let newest = self.checkpoints.newest(Subject::Partitions);
        if !self.pins.by_view.is_empty() {
            Arc::make_mut(&mut self.pins).by_view.retain(|id, _| {
                self.layout.views.contains_key(id)
                    && newest.is_none_or(|it| !it.views.contains_key(id))
            });
        }
    }

    /// Takes back the steps of `readers`, since a stream of theirs keeps less than it did.
    pub(crate) fn reset_pins(&mut self, readers: &[ViewId]) {
        if readers.is_empty() {
            return;
        }
        let (head, pins) = (self.head(), Arc::make_mut(&mut self.pins));
        pins.retentions_since = head;
        for id in readers {
            pins.by_view.entry(*id).and_modify(|it| it.steps.clear());
        }
    }
}
