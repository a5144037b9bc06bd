//! Lets a new view start from the checkpoints of another, its *donor*.
//!
//! The new view is entered in each checkpoint that has the donor, with the same blobs and a note of whose
//! rows they hold. From then on it is like any view that has lost its cells: it is built from its newest
//! checkpoint and the input since, and that input is kept for it. The donor may go at any time, since a blob
//! stays for as long as any checkpoint names it.

use std::sync::Arc;

use crate::{ControlState, Deployment, ViewId};

impl ControlState {
    /// The deployment that answers for the view with this id, unless it has given up its rows.
    pub fn donor(&self, view: ViewId) -> Option<&Deployment> {
        (self.provider(view)).filter(|it| !it.has_let_go && it.lifecycle.failure().is_none())
    }

    /// Gives the deployment `heir`, which has never been built, the past of the deployment `donor`.
    pub(crate) fn inherit(&mut self, heir: ViewId, donor: ViewId) -> Option<()> {
        self.layout.views.get(&heir)?;
        let old = self.layout.views.get(&donor)?.clone();
        Arc::make_mut(&mut self.checkpoints).bequeath(&old.view, heir);
        self.note_inherited_rows(heir, donor);
        self.retention.await_too(donor, heir);
        self.edit_layout().views.get_mut(&heir)?.start = old.start;
        if let Some(eras) = self.eras.get(&donor).cloned() {
            self.eras.insert(heir, eras);
        }
        if let Some(gap) = self.time.gaps.get(&donor).copied() {
            self.time.gaps.insert(heir, gap);
        }
        Some(())
    }

    /// Lets the deployment `new`, which has never been built, do without trimmed records only if `old` did
    /// without the very same. Otherwise its build fails if it needs one, whatever its `history`.
    pub(crate) fn start_no_later(&mut self, new: ViewId, old: ViewId) -> Option<()> {
        let deployment = self.layout.views.get(&new)?;
        let mut start = (deployment.start).unwrap_or_else(|| self.start_of(deployment));
        let lacks_the_same = self.layout.views.get(&old).is_some_and(|old| {
            self.skips_trimmed(old) && old.start.is_none_or(|it| it.origin == start.origin)
        });
        if !lacks_the_same {
            (start.skips_trimmed, start.complete_since_micros) = (false, None);
        }
        self.edit_layout().views.get_mut(&new)?.start = Some(start);
        Some(())
    }
}

impl Deployment {
    /// Whether it has done without some trimmed records of the streams that it reads itself.
    pub fn has_started_late(&self) -> bool {
        (self.start).is_some_and(|it| it.complete_since_micros.is_some())
    }
}
