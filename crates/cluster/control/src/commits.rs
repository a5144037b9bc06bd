//! The commit point of a transaction that writes to several relations, or has both records and definitions.
//!
//! Its records are first staged in their partitions, unseen (see `stages.rs` in `input`). One entry of this
//! log then commits them all, with its definitions, unless their deadline has passed. From the next cut on
//! it is *entering*: routers append the entries that end its stages, and no cut moves any of its partitions
//! until they have read them all. So a version has all of its records or none.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ControlState, Cut};

/// A transaction whose records are staged.
#[derive(Clone, Serialize, Deserialize)]
pub struct Commit {
    /// A cut holds each of them already, so every backup and checkpoint that knows the commit does too.
    pub stages: Vec<StageId>,
    /// The earliest of their deadlines, by [`ControlState::clock_micros`].
    pub deadline_micros: i64,
    /// If definitions take effect with it, a cut that precedes its stages.
    pub defined_after: Option<Arc<Cut>>,
}

/// Names one relation's staged records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StageId {
    /// Their input partition.
    pub partition: u32,
    /// The id of their stream.
    pub stream: u64,
    /// The stage's own id.
    pub id: u64,
}

/// The commits whose records no version holds yet.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Commits {
    /// These wait for a cut, since the leader may have yet to hear of them.
    waiting: Vec<Arc<Commit>>,
    entering: Vec<Arc<Commit>>,
}

impl Commits {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.entering.is_empty()
    }

    /// Whether one of them has this stage.
    pub fn has(&self, stage: &StageId) -> bool {
        (self.waiting.iter().chain(&self.entering)).any(|it| it.stages.contains(stage))
    }

    /// The stages that the next cut to move any of their partitions must all have let in.
    pub fn entering(&self) -> impl Iterator<Item = &StageId> {
        self.entering.iter().flat_map(|it| &it.stages)
    }

    /// The stages that belong with definitions which are in the catalog already.
    pub fn behind_catalog(&self) -> impl Iterator<Item = &StageId> {
        (self.waiting.iter().chain(&self.entering))
            .filter(|it| it.defined_after.is_some())
            .flat_map(|it| &it.stages)
    }

    pub(crate) fn note_entered(&mut self) {
        self.entering.clear();
    }

    pub(crate) fn note_cut(&mut self) {
        if self.entering.is_empty() {
            self.entering = std::mem::take(&mut self.waiting);
        }
    }
}

impl ControlState {
    /// Takes a commit whose definitions have been applied. Streams after `last_id` were created with it.
    pub(crate) fn commit(&mut self, commit: Commit, last_id: u64) {
        let created = commit.stages.iter().filter(|it| it.stream > last_id);
        for (stage, cut) in created.filter_map(|it| Some((it, commit.defined_after.as_ref()?))) {
            if let Some(birth) = Arc::make_mut(&mut self.births).get_mut(&stage.stream) {
                birth.clone_from(cut);
            }
        }
        self.commits.waiting.push(Arc::new(commit));
    }
}
