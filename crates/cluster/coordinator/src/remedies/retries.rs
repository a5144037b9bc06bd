//! Decides when a suspended view is tried again, and when it is back.
//!
//! A suspension loses nothing (see `holding.rs` in the `control` crate), so it does not matter whose
//! fault it was. Every suspended view is built again after a pause, which doubles with each attempt
//! that fails. It need not wait if something has changed in its favour.
//!
//! None of this is logged, so a new leader starts from the shortest pause.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_control::{
    Change, ControlState, Deployment, LagChange, Lifecycle, ViewId, is_kept, timing,
};
use skewproof_query::ViewOptions;

/// A view that is tried again must first take in all that it missed, and one step of that may take long.
/// So its input may wait this many times as long as usual, after none, one, and more attempts.
const PATIENCE: [u32; 3] = [1, 4, 16];
const DUE_FOR_EACH_ATTEMPT: usize = 16;

/// Times are on the clock of [`Liveness`](crate::detecting::liveness::Liveness).
#[derive(Default)]
pub struct Retries(BTreeMap<ViewId, Attempts>);

#[derive(Default)]
struct Attempts {
    /// How many have begun since the view last stayed up to date.
    count: usize,
    pause: Duration,
    /// While it has no cells: when the next is due, and how things stood at the last review.
    waiting: Option<(Duration, Conditions)>,
    /// Since when it has been up to date and within its limits.
    well_since: Option<Duration>,
}

/// What an attempt's success depends on.
#[derive(Clone, Copy)]
struct Conditions {
    workers: usize,
    options: ViewOptions,
    is_input_refused: bool,
}

impl Conditions {
    fn may_be_better_than(self, old: Self) -> bool {
        self.workers > old.workers
            || self.options != old.options
            || (self.is_input_refused && !old.is_input_refused)
    }
}

impl Retries {
    /// The attempts that have been due for longest, given how many workers can take cells. Starting a small
    /// part of them at each review keeps many views from being built all at once.
    pub fn next(&mut self, state: &ControlState, workers: usize, now: Duration) -> Vec<Change> {
        self.0.retain(|id, attempts| {
            let is_settled = |since| now > since + timing::RETRIES_FORGOTTEN_AFTER;
            state.layout.views.contains_key(id) && !attempts.well_since.is_some_and(is_settled)
        });
        let due = state.layout.views.iter().filter_map(|(&id, view)| {
            let conditions = Conditions {
                workers,
                options: view.options,
                is_input_refused: state.holding_too_much.contains_key(&id),
            };
            Some((self.due_at(view, conditions, now)?, id))
        });
        let mut due = Vec::from_iter(due.filter(|(at, _)| *at <= now));
        due.sort_unstable();
        due.truncate(1 + due.len() / DUE_FOR_EACH_ATTEMPT);
        due.into_iter()
            .map(|(_, id)| Change::Lag(id, LagChange::Retry))
            .collect()
    }

    fn due_at(
        &mut self,
        view: &Deployment,
        conditions: Conditions,
        now: Duration,
    ) -> Option<Duration> {
        let id = view.view.id;
        if !matches!(view.lifecycle, Lifecycle::Suspended(_)) || view.has_let_go || is_kept(id) {
            let attempts = self.0.get_mut(&id)?;
            attempts.count += usize::from(attempts.waiting.take().is_some());
            return None;
        }
        let attempts = self.0.entry(id).or_default();
        let due = match attempts.waiting {
            Some((due, old)) if conditions.may_be_better_than(old) => {
                attempts.pause = Duration::ZERO;
                due.min(now)
            }
            Some((due, _)) => due,
            None => {
                // Such a view is suspended only while its checkpoints cannot be read, which is cheap to try.
                let longest = match view.is_never_suspended() {
                    true => timing::FIRST_RETRY_PAUSE,
                    false => timing::MAX_RETRY_PAUSE,
                };
                attempts.pause = (2 * attempts.pause).clamp(timing::FIRST_RETRY_PAUSE, longest);
                now + attempts.pause
            }
        };
        (attempts.waiting, attempts.well_since) = (Some((due, conditions)), None);
        Some(due)
    }

    /// Notes whether `view`, which has cells, is up to date and within its limits. Returns whether that
    /// ends its suspension.
    pub fn is_back(&mut self, view: &Deployment, is_well: bool, now: Duration) -> bool {
        let (id, is_retried) = (view.view.id, view.retried_after.is_some());
        if !is_retried && !self.0.contains_key(&id) {
            return false;
        }
        let since = &mut self.0.entry(id).or_default().well_since;
        *since = since.or(Some(now)).filter(|_| is_well);
        is_retried && since.is_some_and(|since| now >= since + timing::RETRY_SUCCEEDS_AFTER)
    }

    /// Whether an attempt before the present one has failed.
    pub fn has_failed(&self, id: ViewId) -> bool {
        self.0.get(&id).is_some_and(|attempts| attempts.count > 1)
    }

    /// How many times as long as usual the input of the view with this id may wait.
    pub fn patience(&self, id: ViewId) -> u32 {
        let count = self.0.get(&id).map_or(0, |attempts| attempts.count);
        PATIENCE[count.min(PATIENCE.len() - 1)]
    }
}
