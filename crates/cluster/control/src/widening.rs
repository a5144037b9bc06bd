//! Gives a restored cluster more input partitions than the original had.
//!
//! No record moves. Every point of the log that the state names gains the new partitions, as empty. Most
//! producers then belong to another partition, whose first new entries say which numbers they have used (see
//! the `backup` crate's `handover.rs`). The backup's cut is extended over those entries, which hold no
//! records, so every later version has them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Blob, ControlState, Position, Version};

/// How things stood when a restore added partitions.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Widening {
    /// The backup's version.
    pub version: Version,
    /// No stream had a greater id.
    pub last_stream: u64,
    /// How many partitions there had been.
    pub partitions: u32,
}

/// What a new partition has saved at every earlier point.
#[derive(Clone, Copy)]
pub struct EmptyPartition {
    /// A partition's state before its first entry.
    pub state: Blob,
    /// The index of an archive that has nothing.
    pub archive: Blob,
}

impl ControlState {
    /// Gives a state that has just been restored one partition for each of `ends`, which is where they end.
    pub fn widen(&mut self, ends: Vec<Position>, empty: EmptyPartition) {
        let count = ends.len();
        self.widenings.push(Widening {
            version: self.head(),
            last_stream: self.catalog.last_id,
            partitions: self.input_partitions().unwrap_or(0),
        });
        for view in Vec::from_iter(self.layout.builds().map(|(it, _)| it.view.id)) {
            self.abort_build(view, "the cluster was restored");
        }
        self.checkpoint_attempt = None;
        self.edit_layout().assignment.resize(count, None);
        for cut in &mut self.cuts {
            Arc::make_mut(cut)
                .positions
                .resize(count, Position::default());
        }
        if let Some(newest) = self.cuts.back_mut() {
            Arc::make_mut(newest).positions = ends;
        }
        Arc::make_mut(&mut self.checkpoints).widen(count, empty.state);
        self.retention.widen(count, empty);
    }
}
