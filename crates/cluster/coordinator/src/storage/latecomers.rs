//! Decides which of the views that lag are saved all the same.
//!
//! A checkpoint that includes such a view is late by as much as that lags. But no input is trimmed while any view goes
//! unsaved. So a view is waited for once it has gone unsaved for many times as long as it lags.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_control::{ControlState, Subject, Version, ViewId};

use crate::detecting::liveness::Liveness;

/// Checkpoints wait for a view for about one part in this many of the time.
const WAITING_DIVISOR: u32 = 10;
/// By default, a view that is further behind is suspended.
const MOST_WAITED: Duration = Duration::from_secs(60);

/// The newest checkpoint of each view that has lagged since that, and when it first did.
#[derive(Default)]
pub struct Latecomers(BTreeMap<ViewId, (Option<Version>, Duration)>);

impl Latecomers {
    pub fn review(&mut self, state: &ControlState, now: Duration) {
        let saved = |view| state.checkpoints.newest_version(Subject::View(view));
        self.0.retain(|view, (version, _)| {
            state.layout.needs_checkpoints(*view) && saved(*view) == *version
        });
        for view in state.lagging.keys() {
            self.0.entry(*view).or_insert_with(|| (saved(*view), now));
        }
    }

    /// Whether checkpoints do without `view` because it lags.
    pub fn leave_out(&self, state: &ControlState, liveness: &Liveness, view: ViewId) -> bool {
        let is_worth_waiting = |(_, since): &(_, Duration)| {
            let patience = MOST_WAITED.min((liveness.now - *since) / WAITING_DIVISOR);
            let members = state.layout.workers.values();
            let reports = members.filter_map(|it| liveness.report(&it.node));
            let work = reports.filter_map(|it| {
                let at = it.views.binary_search_by_key(&view, |work| work.view);
                Some(&it.views[at.ok()?])
            });
            (work.map(|it| it.waited).max()).is_some_and(|waited| waited < patience)
        };
        state.lagging.contains_key(&view) && !self.0.get(&view).is_some_and(is_worth_waiting)
    }
}
