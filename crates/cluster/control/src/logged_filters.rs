//! The control log's own copy of each input partition's duplicate filter.
//!
//! A view that the store has lost can be saved again by its workers. A filter cannot: once input has
//! been trimmed, a router that restarts has nothing to compute it from. So routers log a copy after
//! each checkpoint, and a partition is never trimmed past its copy. The log alone is therefore always
//! enough to read on from.
//!
//! A filter is a function of the input, so any router may log one, and that needs no fencing.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ControlState, Version};

/// Cuts wait behind a piece, so it is small.
const PIECE_BYTES: usize = 256 << 10;

/// A partition's state at the cut of some version, encoded.
#[derive(Clone, Serialize, Deserialize)]
pub struct LoggedFilter {
    label: Label,
    pieces: Vec<Bytes>,
}

/// Tells one copy from another. A greater one replaces a lesser.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Label {
    version: Version,
    /// How many entries of the partition it has seen.
    offset: u64,
    pieces: usize,
    checksum: u32,
}

/// A part of a [`LoggedFilter`], which fits in one entry.
#[derive(Clone, Serialize, Deserialize)]
pub struct FilterPiece {
    partition: u32,
    label: Label,
    index: usize,
    bytes: Bytes,
}

/// The copies, by input partition.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LoggedFilters {
    whole: BTreeMap<u32, Arc<LoggedFilter>>,
    /// Newer ones, whose last pieces have yet to come.
    partial: BTreeMap<u32, Arc<LoggedFilter>>,
}

impl Label {
    fn new(version: Version, offset: u64, bytes: &[u8]) -> Self {
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(&version.to_le_bytes());
        checksum.update(&offset.to_le_bytes());
        checksum.update(bytes);
        Self {
            version,
            offset,
            pieces: bytes.len().div_ceil(PIECE_BYTES),
            checksum: checksum.finalize(),
        }
    }
}

impl LoggedFilter {
    /// Every worker has received this version, and a reader goes on with the next.
    pub fn version(&self) -> Version {
        self.label.version
    }

    /// How many entries of the partition it has seen.
    pub fn offset(&self) -> u64 {
        self.label.offset
    }

    /// What was logged, unless that fails its checksum.
    pub fn bytes(&self) -> Option<Bytes> {
        let bytes = self.pieces.concat();
        (Label::new(self.version(), self.offset(), &bytes) == self.label).then(|| bytes.into())
    }
}

impl FilterPiece {
    /// The pieces of a partition's state after `offset` entries. They must be logged in this order.
    pub fn split(partition: u32, (version, offset): (Version, u64), state: &Bytes) -> Vec<Self> {
        let label = Label::new(version, offset, state);
        let piece = |(index, bytes)| Self {
            partition,
            label,
            index,
            bytes: state.slice_ref(bytes),
        };
        state.chunks(PIECE_BYTES).enumerate().map(piece).collect()
    }
}

impl LoggedFilters {
    /// The newest whole copy for a partition.
    pub fn of(&self, partition: u32) -> Option<&Arc<LoggedFilter>> {
        self.whole.get(&partition)
    }

    /// Ignores a piece that is repeated, or that belongs to an older copy than another has begun.
    pub(crate) fn add(&mut self, piece: FilterPiece) {
        let (partition, label) = (piece.partition, piece.label);
        if self.of(partition).is_some_and(|it| it.label >= label) {
            return;
        }
        let begun = || {
            let pieces = Vec::new();
            Arc::new(LoggedFilter { label, pieces })
        };
        let partial = self.partial.entry(partition).or_insert_with(begun);
        if partial.label < label {
            *partial = begun();
        }
        if (partial.label, partial.pieces.len()) != (label, piece.index) {
            return;
        }
        Arc::make_mut(partial).pieces.push(piece.bytes);
        if partial.pieces.len() == label.pieces {
            self.whole.extend(self.partial.remove_entry(&partition));
        }
    }
}

impl ControlState {
    /// The log may drop an input partition's entries before this one. A reader that starts from the
    /// logged filter checks the entry before it.
    pub fn may_trim_before(&self, partition: u32) -> u64 {
        let filter = self.logged_filters.of(partition);
        let first_needed = filter.map_or(0, |filter| filter.offset().saturating_sub(1));
        first_needed.min(self.first_untrimmed(partition))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_replaces_the_last_only_when_whole_among_repeats_and_other_copies() {
        let state = |version| Bytes::from(vec![version as u8; 2 * PIECE_BYTES + 1]);
        let [first, cut_short, last] =
            [1, 2, 3].map(|version| FilterPiece::split(0, (version, 9), &state(version)));
        let mut filters = LoggedFilters::default();
        let mut after = |pieces: &[&FilterPiece]| {
            pieces.iter().for_each(|it| filters.add((*it).clone()));
            filters.of(0).and_then(|filter| filter.bytes())
        };
        assert!(after(&[&first[0], &first[1], &first[1], &first[0]]).is_none());
        assert!(after(&[&first[2], &cut_short[0], &cut_short[1]]) == Some(state(1)));
        assert!(after(&[&last[0], &cut_short[1], &cut_short[2], &last[1]]) == Some(state(1)));
        assert!(after(&[&last[2], &first[0], &first[1], &first[2]]) == Some(state(3)));
    }
}
