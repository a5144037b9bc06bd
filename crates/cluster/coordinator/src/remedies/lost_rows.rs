//! Decides what becomes of a view whose deferred rows no router has any more.
//!
//! If the log could build it again, it is detached. Otherwise its cells may be its only copy, since the store can
//! be gone before anybody knows. So its rows are routed again, and the cuts keep what that takes.

use std::collections::BTreeMap;

use skewproof_control::{ControlState, Deployment, Version, ViewId};
use skewproof_net::Notice;

/// A view that is no further behind than this may have deferred rows of which no report has told yet.
const UNREPORTED_VERSIONS: Version = 256;

#[derive(Default)]
pub struct LostRows {
    /// For each view that has had rows deferred, the newest version that may have some.
    deferred_through: BTreeMap<ViewId, Version>,
    /// What the next cut says in [`Cut::owed_after`](skewproof_control::Cut::owed_after), once that is known.
    pub owed_after: Option<Version>,
    /// What the routers have yet to be told.
    wanted: (BTreeMap<ViewId, Version>, Version),
}

impl LostRows {
    /// Must come before each view's progress is noted.
    pub fn begin_review(&mut self, state: &ControlState) {
        self.deferred_through
            .retain(|id, _| state.layout.views.contains_key(id));
        self.owed_after = Some(state.delivered());
    }

    /// Notes how far all of a view's cells are, and whether some node says that it has deferred rows.
    pub fn note(
        &mut self,
        state: &ControlState,
        view: ViewId,
        applied: Version,
        is_deferred: bool,
    ) {
        if is_deferred {
            self.deferred_through
                .insert(view, state.head() + UNREPORTED_VERSIONS);
        }
        let may_be_owed = self.deferred_through.get(&view) > Some(&applied)
            || applied.saturating_add(UNREPORTED_VERSIONS) > state.head();
        if may_be_owed && state.footstep(applied).is_some() {
            self.owed_after = self.owed_after.min(Some(applied));
        }
    }

    /// Has these versions of `view` routed again, and returns whether that is possible.
    pub fn route_again(
        &mut self,
        state: &ControlState,
        view: &Deployment,
        from: Version,
        through: Version,
    ) -> bool {
        let is_possible = state.start_of_rerouting(view, from).is_some();
        if is_possible {
            self.wanted.0.insert(view.view.id, from);
            self.wanted.1 = self.wanted.1.max(through);
        }
        is_possible
    }

    pub fn take_notice(&mut self) -> Option<Notice> {
        let (views, through) = std::mem::take(&mut self.wanted);
        (!views.is_empty()).then_some(Notice::RouteAgain { views, through })
    }
}
