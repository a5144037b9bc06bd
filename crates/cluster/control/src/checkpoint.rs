//! The index of a checkpoint, as the control log records it.
//!
//! A checkpoint holds every stored row of a view exactly once, however many cells had a copy, so it
//! can be loaded into any plan. It also holds the state of each input partition, which is mainly
//! its duplicate filter.
//!
//! The data itself is in blobs in object storage. A cell's *manifest* lists the
//! cell's pages. An unchanged page is not written again, and the new manifest points to the old
//! extent instead. The control log holds only the addresses of the manifests and the partition
//! states. A checkpoint exists from the moment that those addresses are logged, so a partly written
//! one is never visible.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
pub use skewproof_checkpoint::{Blob, Extent};
use skewproof_hypercube::{CellIndex, Plan};

use crate::{CellId, Position, Version, ViewId};

/// The index of one checkpoint, kept in the control log.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The version at which every part was saved.
    pub version: Version,
    /// The time of its cut.
    pub time_micros: i64,
    /// The prefix of each input partition that the checkpoint covers.
    pub positions: Vec<Position>,
    /// The saved state for each input partition.
    pub partitions: Vec<Blob>,
    /// How many records of each stream those prefixes hold.
    pub records: BTreeMap<u64, u64>,
    /// How many bytes of those prefixes each stream takes. Only differences between two checkpoints count.
    #[serde(default)]
    pub input_bytes: BTreeMap<u64, u64>,
    /// The views that need some of those records beyond their retention, though only because the records
    /// are dated in the future.
    #[serde(default)]
    pub outlasting: BTreeSet<ViewId>,
    /// The views that were saved at this version and still need it.
    pub views: BTreeMap<ViewId, Arc<ViewCheckpoint>>,
}

/// One view's part of a checkpoint.
#[derive(Clone, Serialize, Deserialize)]
pub struct ViewCheckpoint {
    /// The view whose rows these are, if they have been inherited.
    #[serde(default)]
    pub saved_by: Option<Arc<skewproof_query::View>>,
    /// The plan that the view had when it was saved.
    pub plan: Arc<Plan>,
    /// The manifest of each cell of the plan.
    pub manifests: Vec<Extent>,
    /// The cells that a recovery can attach, instead of joining their rows again.
    #[serde(default)]
    pub attachable: BTreeSet<CellIndex>,
    /// The total size of the extents that the manifests refer to.
    pub bytes: u64,
}

/// A part of a checkpoint that succeeds, fails or is discarded as a whole.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// The states of all input partitions. Without their duplicate filters, the input after a
    /// checkpoint cannot be replayed.
    Partitions,
    /// All the cells of one view.
    View(ViewId),
}

/// A node's report that it has saved its part of a checkpoint, or has failed to.
#[derive(Clone, Serialize, Deserialize)]
pub struct Saved {
    /// The version of the checkpoint attempt.
    pub version: Version,
    /// Which part the node tried to save.
    pub part: CheckpointPart,
    /// The address of the manifest or partition state with the size of the whole part, or the
    /// reason for the failure.
    pub outcome: Result<(Extent, u64), String>,
    /// For the state of a partition, each stream's id and how many of its records it counts.
    pub records: Vec<(u64, u64)>,
    /// The same for the bytes that they take in the log.
    pub input_bytes: Vec<(u64, u64)>,
    /// For the state of a partition, the views that it makes [outlasting](Checkpoint::outlasting).
    pub outlasting: Vec<ViewId>,
    /// For the state of a partition, when its records will have left the ranges of some suspended views.
    pub leaving: Vec<(ViewId, i64)>,
    /// For an archive, where it ends and the partition's saved state there. `records` are that state's.
    pub end: Option<(Position, Blob)>,
    /// For a cell, whether it is [attachable](ViewCheckpoint::attachable).
    pub is_attachable: bool,
}

impl Saved {
    /// A report that says nothing about the input.
    pub fn new(
        version: Version,
        part: CheckpointPart,
        outcome: Result<(Extent, u64), String>,
    ) -> Self {
        Self {
            version,
            part,
            outcome,
            records: Vec::new(),
            input_bytes: Vec::new(),
            outlasting: Vec::new(),
            leaving: Vec::new(),
            end: None,
            is_attachable: false,
        }
    }
}

/// The share of a checkpoint that one node saves in one job.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CheckpointPart {
    /// The state of this input partition, which its router saves.
    Partition(u32),
    /// The rows that this cell owns, which its worker saves.
    Cell(CellId),
    /// The archive of this input partition, which its router writes before the log is trimmed.
    Archive(u32),
}
