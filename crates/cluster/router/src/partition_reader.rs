//! Buffers one input partition's records between reading them from the log and assigning them to a
//! version.
//!
//! To *close* a version is to take the records up to its cut out of the buffer. Duplicates are
//! discarded in log order, so every router finds the same records in a version. Before it releases
//! them, the reader checks that its running checksum equals the cut's. A log that has been
//! rewritten is therefore detected before any wrong record reaches a worker.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use skewproof_control::{ControlState, Cut, Position, Subject, Version};
use skewproof_follower::{ChecksummedEntry, PartitionState};
use skewproof_input::{Discards, Fresh, Malformed, Seen};
use skewproof_query::Catalog;

use crate::filters::Start;

use crate::padding::Neglected;

/// These bound one reader's part of a version. `intake.rs` bounds the bytes of all readers together.
const MAX_UNCUT_RECORDS: usize = 256 << 10;
const MAX_UNCUT_ENTRIES: usize = 1024;
/// The numbers of this many streams that were fenced and then dropped are remembered.
const MAX_ROTATED: usize = 32;

/// One version's part of a partition.
#[derive(Clone)]
pub struct Closed {
    pub partition: u32,
    pub input: Range<Position>,
    pub entries: Vec<Fresh>,
}

impl Closed {
    /// Whether it has no entries, not even of duplicates.
    pub fn is_empty(&self) -> bool {
        self.input.start == self.input.end
    }

    pub fn has_large_statement(&self) -> bool {
        self.entries.iter().any(Fresh::is_large)
    }
}

pub struct PartitionReader {
    partition: u32,
    /// The last version closed, and the state at its cut.
    version: Version,
    closed: PartitionState,
    /// The last version closed that left no large statement unfinished, and the state at its cut.
    /// Such a state is small enough for the control log.
    without_pieces: Option<Start>,
    /// What that was at the checkpoints and attempts whose filters may yet be logged, by their versions.
    at_checkpoints: BTreeMap<Version, Start>,
    uncut: VecDeque<Uncut>,
    /// The duplicate filter at each version that a gateway may still ask about.
    held: BTreeMap<Version, Seen>,
    /// A catalog whose dropped streams have not yet been forgotten, and the newest version when
    /// that catalog was seen.
    pending_catalog: Option<(Version, Arc<Catalog>)>,
    /// The versions of the current stride that have been closed, and the full one before them.
    stride: Option<(Version, Closed)>,
    /// Where each stream's last records end, if they are in no closed version.
    last_records: BTreeMap<u64, u64>,
    neglected: Neglected,
    pub discards: Discards,
    /// The numbers of those streams, oldest first. A batch that is sent again may be among them.
    rotated: VecDeque<Seen>,
}

/// An entry that has been read and is in no closed version.
struct Uncut {
    after: PartitionState,
    /// The entry's new records, or `None` if every worker has already received them.
    fresh: Option<Fresh>,
    records: usize,
    decoded_bytes: usize,
}

/// The partition does not hold the prefix that a cut names.
#[derive(Debug, thiserror::Error)]
#[error("input partition {partition} no longer holds the entries of version {version}")]
pub struct Diverged {
    partition: u32,
    version: Version,
}

impl PartitionReader {
    pub fn new(partition: u32, version: Version, closed: PartitionState) -> Self {
        let without_pieces = (closed.is_small()).then(|| (version, closed.clone()));
        Self {
            partition,
            version,
            closed,
            at_checkpoints: BTreeMap::from_iter(without_pieces.clone().map(|it| (version, it))),
            without_pieces,
            uncut: VecDeque::new(),
            held: BTreeMap::new(),
            pending_catalog: None,
            stride: None,
            last_records: BTreeMap::new(),
            neglected: Neglected::default(),
            discards: Discards::default(),
            rotated: VecDeque::new(),
        }
    }

    pub fn version(&self) -> Version {
        self.version
    }

    pub fn closed(&self) -> &PartitionState {
        &self.closed
    }

    pub fn seen_at(&self, version: Version) -> Option<&Seen> {
        self.held.get(&version)
    }

    /// The state to copy to the control log, if a checkpoint is ahead of the copy there. The copy stays
    /// behind any rows that may have to be routed again.
    pub fn unlogged_filter(&mut self, control: &ControlState) -> Option<&Start> {
        let newest = control.checkpoints.newest_version(Subject::Partitions);
        let running = (control.checkpoint_attempt.as_ref()).map(|(cut, _)| cut.version);
        let logged = control
            .logged_filters
            .of(self.partition)
            .map_or(0, |it| it.offset());
        let mut oldest = None;
        self.at_checkpoints.retain(|version, (_, state)| {
            state.position.offset > logged
                && (*oldest.get_or_insert(*version) == *version
                    || [newest, running].contains(&Some(*version)))
        });
        let last = newest?.min(control.owed_after().unwrap_or(Version::MAX));
        Some(self.at_checkpoints.range(..=last).next_back()?.1)
    }

    /// How far the partition has been read.
    pub fn position(&self) -> Position {
        self.newest().position
    }

    /// The state after all that has been read.
    pub fn newest(&self) -> &PartitionState {
        self.uncut.back().map_or(&self.closed, |entry| &entry.after)
    }

    /// The duplicate filters that show what has entered a renamed stream. Once its fence has been forgotten, the
    /// newest one also takes in late records, which nobody will read.
    pub fn filters_for(&self, stream: u64) -> impl Iterator<Item = &Seen> {
        let fenced = Some(self.newest()).filter(|it| it.claims.has_fence(stream));
        fenced.map(|it| &it.seen).into_iter().chain(&self.rotated)
    }

    pub fn last_records(&self) -> impl Iterator<Item = skewproof_net::LastRecords> {
        let partition = self.partition;
        (self.last_records.iter()).map(move |(&stream, &end)| skewproof_net::LastRecords {
            partition,
            stream,
            end,
        })
    }

    /// The records of the stride that `cut` has just ended, if this reader has closed all of it.
    pub fn take_stride(&mut self, cut: &Cut) -> Option<Closed> {
        let (before, closed) = self.stride.take()?;
        (before + cut.hold.stride.skipped + 1 == cut.version).then_some(closed)
    }

    /// The next cut to close, if its entries have all been read.
    pub fn ready_cut<'a>(&self, control: &'a ControlState) -> Option<&'a Cut> {
        let cut = control.cut_after(self.version)?;
        (cut.position(self.partition).offset <= self.position().offset).then_some(&**cut)
    }

    /// The last version whose entries have all been read.
    pub fn read_through(&self, control: &ControlState) -> Version {
        let offset = self.position().offset;
        let read =
            (control.cuts).partition_point(|it| it.position(self.partition).offset <= offset);
        (read.checked_sub(1)).map_or(self.version, |last| control.cuts[last].version)
    }

    /// Whether a logged cut is waiting for more of this partition, or the next waits for a stage's end in it.
    pub fn is_behind(&self, control: &ControlState) -> bool {
        (control.head() > self.version && self.ready_cut(control).is_none())
            || crate::stages::is_end_awaited(control, self.partition, self.newest())
    }

    pub fn uncut_records(&self) -> usize {
        self.uncut.iter().map(|entry| entry.records).sum()
    }

    /// What the records that are in no closed version take once decoded.
    pub fn uncut_bytes(&self) -> usize {
        self.uncut.iter().map(|entry| entry.decoded_bytes).sum()
    }

    /// Whether it holds the pieces of a statement that seems to have been given up, and would read the padding.
    pub fn needs_padding(&mut self) -> bool {
        let newest = self.uncut.back().map_or(&self.closed, |entry| &entry.after);
        self.neglected.is_overdue(newest) && self.has_room()
    }

    pub fn has_room(&self) -> bool {
        self.uncut.len() < MAX_UNCUT_ENTRIES && self.uncut_records() < MAX_UNCUT_RECORDS
    }

    /// Takes the partition's next entry.
    pub fn read(
        &mut self,
        entry: ChecksummedEntry,
        control: &ControlState,
    ) -> Result<(), Malformed> {
        let mut after = self.newest().clone();
        let fresh = after.admit(entry)?;
        after.note(&fresh, &control.catalog)?;
        self.discards.note(&fresh);
        self.last_records.extend(
            fresh
                .streams()
                .map(|(stream, _)| (stream, after.position.offset)),
        );
        // Every cut that the state still has will be closed, so only entries before the oldest of
        // those may be merged.
        let settled = control
            .cuts
            .front()
            .map_or(0, |cut| cut.version)
            .min(control.delivered().min(control.applied()));
        let received = control.offset_at(settled, self.partition);
        let is_received = after.position.offset <= received;
        if is_received {
            // Every worker has these records already; only the reader's own state needed them.
            self.uncut.clear();
        }
        let fresh = (!is_received).then_some(fresh);
        self.uncut.push_back(Uncut {
            after,
            records: fresh.as_ref().map_or(0, Fresh::records),
            decoded_bytes: fresh.as_ref().map_or(0, Fresh::decoded_bytes),
            fresh,
        });
        Ok(())
    }

    /// Frees the producers of dropped streams, which also removes them from the next checkpoint.
    ///
    /// A client that reads a version from before the DROP may still ask about the stream. So a
    /// catalog takes effect here only after a later version has been closed. Records that arrive
    /// late for a dropped stream are forgotten by a later call.
    pub fn forget_dropped_streams(&mut self, control: &ControlState) {
        let is_due = |(head, _): &mut (Version, _)| *head < self.version;
        if let Some((_, catalog)) = self.pending_catalog.take_if(is_due) {
            for stream in catalog.dropped_among(self.closed.seen.streams()) {
                if self.newest().claims.has_fence(stream) {
                    self.rotated.push_back(self.newest().seen.only(stream));
                    self.rotated
                        .drain(..self.rotated.len().saturating_sub(MAX_ROTATED));
                }
                let uncut = self.uncut.iter_mut().map(|entry| &mut entry.after);
                for state in uncut.chain([&mut self.closed]) {
                    state.forget(stream);
                }
            }
        }
        (self.pending_catalog).get_or_insert_with(|| (control.head(), control.catalog.clone()));
    }

    /// Closes the version of `cut`, which must be the result of [`Self::ready_cut`]. Returns the
    /// records since the previous version.
    pub fn close(&mut self, cut: &Cut) -> Result<Closed, Diverged> {
        assert!(cut.version > self.version, "a version is closed once");
        let (start, end) = (self.closed.position, cut.position(self.partition));
        let mut records = Vec::new();
        while let Some(entry) = self
            .uncut
            .pop_front_if(|e| e.after.position.offset <= end.offset)
        {
            self.closed = entry.after;
            records.extend(entry.fresh);
        }
        if self.closed.position != end {
            return Err(Diverged {
                partition: self.partition,
                version: cut.version,
            });
        }
        let before = std::mem::replace(&mut self.version, cut.version);
        self.last_records.retain(|_, last| *last > end.offset);
        if self.closed.is_small() {
            self.without_pieces = Some((cut.version, self.closed.clone()));
        }
        if let Some((start, _)) =
            (self.without_pieces.as_ref()).zip(cut.checkpoint_attempt.as_ref())
        {
            self.at_checkpoints.insert(cut.version, start.clone());
        }
        self.held.insert(cut.version, self.closed.seen.clone());
        self.held.retain(|version, _| cut.hold.contains(*version));
        let closed = Closed {
            partition: self.partition,
            input: start..end,
            entries: records,
        };
        match (&mut self.stride, cut.hold.stride.takers) {
            (stride, skewproof_control::Takers::All) => *stride = None,
            (Some((_, stride)), _) if cut.hold.stride.skipped > 0 => {
                stride.input.end = end;
                stride.entries.extend_from_slice(&closed.entries);
            }
            (stride, _) => *stride = Some((before, closed.clone())),
        }
        Ok(closed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_reader_closes_versions_that_have_been_received_but_not_applied() {
        let bytes = skewproof_input::pack(&[]).unwrap();
        let (mut control, mut position) = (ControlState::default(), Position::default());
        for version in 1..=4 {
            position = position.after(&bytes);
            control.cuts.push_back(Arc::new(Cut {
                version,
                positions: vec![position],
                frontier: version - 1,
                applied: 1,
                ..Cut::default()
            }));
        }
        let mut reader = PartitionReader::new(0, 0, PartitionState::default());
        for _ in 1..=4 {
            let (bytes, checksum) = (bytes.clone(), Position::default().after(&bytes).checksum);
            (reader.read(ChecksummedEntry { bytes, checksum }, &control)).unwrap();
        }
        while let Some(cut) = reader.ready_cut(&control) {
            reader.close(cut).unwrap();
        }
        assert_eq!(reader.version(), 4);
    }
}
