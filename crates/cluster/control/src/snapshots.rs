//! How a snapshot of the state is logged, and read back.
//!
//! Nothing bounds the sum of the definitions, but an entry is bounded. So a large snapshot is logged in
//! pieces, between which other entries may come, and pieces of other snapshots too.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ControlState, Entry, STORED};

/// Decisions wait behind a piece, and every log must accept it.
const PIECE_BYTES: usize = 896 << 10;

/// A part of the encoding of an [`Entry::Snapshot`].
#[derive(Serialize, Deserialize)]
pub struct SnapshotPiece {
    whole: Whole,
    at: u64,
    bytes: Bytes,
}

/// Tells one snapshot's pieces from another's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Whole {
    offset: u64,
    length: u64,
    checksum: u32,
}

/// The entries that save `state`. Each must be in the log before the next is appended.
pub fn snapshot_entries(state: ControlState) -> Vec<Entry> {
    let offset = state.mark.offset;
    let snapshot = Entry::Snapshot(Box::new(state));
    let encoded = STORED.encode(&snapshot);
    if encoded.len() <= PIECE_BYTES {
        return vec![snapshot];
    }
    let whole = Whole {
        offset,
        length: encoded.len() as u64,
        checksum: crc32fast::hash(&encoded),
    };
    let pieces = (0..).step_by(PIECE_BYTES).zip(encoded.chunks(PIECE_BYTES));
    Vec::from_iter(pieces.map(|(at, bytes)| {
        let bytes = encoded.slice_ref(bytes);
        Entry::SnapshotPiece(SnapshotPiece { whole, at, bytes })
    }))
}

/// Finds the snapshots among a log's entries.
#[derive(Default)]
pub struct SnapshotFinder(BTreeMap<Whole, Vec<u8>>);

impl SnapshotFinder {
    /// The state that `entry` holds or completes, if any. A piece that the log has repeated is
    /// ignored, and so is one whose predecessor has been trimmed.
    pub fn take(&mut self, entry: Entry) -> Option<ControlState> {
        let SnapshotPiece { whole, at, bytes } = match entry {
            Entry::SnapshotPiece(piece) => piece,
            whole => return state_in(whole),
        };
        let joined = self.0.entry(whole).or_default();
        if joined.len() as u64 == at {
            joined.extend_from_slice(&bytes);
        }
        if (joined.len() as u64) < whole.length {
            return None;
        }
        let joined = (self.0.remove(&whole)).filter(|it| crc32fast::hash(it) == whole.checksum)?;
        state_in(STORED.decode(&joined).ok()?)
    }
}

fn state_in(entry: Entry) -> Option<ControlState> {
    match entry {
        Entry::Snapshot(state) => Some(*state),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_are_joined_among_repeats_and_the_remains_of_other_snapshots() {
        let pieces = |offset| {
            let mut state = ControlState::default();
            state.mark.offset = offset;
            state.witnesses = std::sync::Arc::new(["x".repeat(2 * PIECE_BYTES).into()].into());
            Vec::from_iter(snapshot_entries(state).iter().map(|it| STORED.encode(it)))
        };
        let (trimmed, whole) = (pieces(1), pieces(2));
        assert_eq!(whole.len(), 3);
        let mut finder = SnapshotFinder::default();
        let log = [
            &whole[0],
            &trimmed[1],
            &whole[1],
            &whole[0],
            &trimmed[2],
            &whole[1],
            &whole[2],
        ];
        let found = log.map(|it| Some(finder.take(STORED.decode(it).unwrap())?.mark.offset));
        assert_eq!(found, [None, None, None, None, None, None, Some(2)]);
    }
}
