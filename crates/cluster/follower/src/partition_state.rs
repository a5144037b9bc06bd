//! The state that a reader needs in order to resume an input partition after a given prefix.
//! Checkpoints save it.

use serde::{Deserialize, Serialize};
use skewproof_control::Position;
use skewproof_input::Seen;

use crate::ChecksummedEntry;
use crate::high_water::HighWaterMarks;

/// How far an input partition has been read, and which records that prefix holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PartitionState {
    /// The prefix that has been read.
    pub position: Position,
    /// The CRC-32 of the prefix's last entry. A reader that resumes here checks it against the log.
    pub last_entry: u32,
    /// The duplicate filter, which knows the sequence numbers in the prefix.
    pub seen: Seen,
    /// The greatest times in the prefix.
    pub high_water: HighWaterMarks,
}

impl PartitionState {
    /// Moves the position past `entry`. The caller must update `seen` and `high_water` itself.
    pub fn pass(&mut self, entry: &ChecksummedEntry) {
        self.position = self
            .position
            .after_checksummed(entry.checksum, entry.bytes.len());
        self.last_entry = entry.checksum;
    }
}
