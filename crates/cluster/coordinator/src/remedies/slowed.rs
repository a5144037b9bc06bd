//! Tells a view that is only slowed by its frozen rows from one that should be suspended.
//!
//! If its busy rows do not fit in memory, a few seconds of input can take it minutes. While all its input is refused,
//! that backlog has an end. Suspending the view would let more in, and its next build would be slower still.

use std::collections::BTreeMap;

use skewproof_control::{ControlState, Deployment, Version, ViewId};

/// The version that each lagging view with frozen rows had applied at the last review.
#[derive(Default)]
pub struct Slowed(BTreeMap<ViewId, Version>);

impl Slowed {
    pub fn forget_others(&mut self, state: &ControlState) {
        self.0.retain(|view, _| state.lagging.contains_key(view));
    }

    /// Whether a view with frozen rows, which has `applied` this version, has just shortened a backlog that cannot grow.
    pub fn is_gaining(
        &mut self,
        state: &ControlState,
        view: &Deployment,
        applied: Version,
    ) -> bool {
        let before = self.0.insert(view.view.id, applied);
        before.is_some_and(|before| before < applied)
            && !view.reads_views()
            && (view.logged_streams().iter()).all(|stream| state.refusal(*stream).is_some())
    }
}
