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
        let (new, old) = (
            self.layout.views.get(&heir)?,
            self.layout.views.get(&donor)?.clone(),
        );
        new.view.inheritance_from(&old.view)?;
        Arc::make_mut(&mut self.checkpoints).bequeath(&old.view, heir);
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
}
