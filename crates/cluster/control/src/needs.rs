//! The one list of what the checkpoint store must keep. Every other blob is garbage.
//!
//! To keep something for longer, hold it in the state and add it here. It must be taken while an
//! entry is applied, from a state that still needs it: garbage may be deleted at any moment, so it can
//! never become needed again.

use std::sync::Arc;

use crate::{Blob, Checkpoint, ControlState, TrimPoint};

impl ControlState {
    /// The checkpoints whose partition states, manifests and pages are needed.
    pub fn needed_checkpoints(&self) -> impl Iterator<Item = &Arc<Checkpoint>> {
        let copied = self.backups.values().flat_map(|it| &it.checkpoints);
        self.checkpoints.all().iter().chain(copied)
    }

    /// The trim points whose partition states are needed.
    pub fn needed_trim_points(&self) -> impl Iterator<Item = &Arc<TrimPoint>> {
        let copied = self.backups.values().flat_map(|it| &it.trim_points);
        self.retention.all().chain(copied)
    }

    /// The indexes of the archives that are needed, with all their segments.
    pub fn needed_archives(&self) -> impl Iterator<Item = &Blob> {
        let next = (self.retention.archiving.iter()).flat_map(|task| task.written.iter().flatten());
        let copied = self.backups.values().flat_map(|it| &it.archives);
        self.retention.archives.iter().chain(next).chain(copied)
    }
}
