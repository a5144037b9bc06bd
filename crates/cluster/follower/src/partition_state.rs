//! The state that a reader needs in order to resume an input partition after a given prefix.
//! Checkpoints save it.

use serde::{Deserialize, Deserializer, Serialize};
use skewproof_control::Position;
use skewproof_input::{Fresh, Malformed, Seen, Unfinished, pack};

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
    /// The pieces of the large entries that the prefix does not complete. This must stay the last field.
    #[serde(deserialize_with = "none_if_absent")]
    pub unfinished: Unfinished,
}

/// Checkpoints from before entries had pieces end without the field. Damage cannot be taken for
/// that, because a blob's checksum is verified before it is decoded.
fn none_if_absent<'de, D: Deserializer<'de>>(rest: D) -> Result<Unfinished, D::Error> {
    Ok(Unfinished::deserialize(rest).unwrap_or_default())
}

impl PartitionState {
    /// Moves past the partition's next entry, and returns the new records that enter there. The caller
    /// must update `high_water` itself.
    pub fn admit(&mut self, entry: ChecksummedEntry) -> Result<Fresh, Malformed> {
        self.position = self
            .position
            .after_checksummed(entry.checksum, entry.bytes.len());
        self.last_entry = entry.checksum;
        match self.unfinished.assemble(entry.bytes)? {
            Some(whole) => self.seen.admit(whole),
            None => self.seen.admit(pack(&[])?),
        }
    }
}

#[cfg(test)]
mod tests {
    use skewproof_control::Format;

    use super::*;

    #[test]
    fn a_checkpoint_from_before_entries_had_pieces_is_read() {
        let position = Position::default().after(b"an entry");
        let old = (position, 7u32, Seen::default(), HighWaterMarks::default());
        let state: PartitionState = Format(0).decode(&Format(0).encode(&old)).unwrap();
        assert!((state.position, state.last_entry) == (position, 7));
        assert!(state.unfinished == Unfinished::default());
    }
}
