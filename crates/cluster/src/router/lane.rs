//! One input partition on its router: records wait here between being read and being cut.
//!
//! Duplicates are discarded in log order, so the records of a version are the same on any router.
//! A lane checks the running checksum at every cut before it lets the cut's records go.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use skewproof_input::{Fresh, Malformed, Seen};

use crate::Version;
use crate::checkpoint::LaneState;
use crate::control::{ControlState, Cut, Position};
use crate::reading::Summed;

/// These bound a lane's memory, and with it the size of a version.
const MOST_UNCUT_RECORDS: usize = 256 << 10;
const MOST_UNCUT_BYTES: usize = 64 << 20;
const MOST_UNCUT_ENTRIES: usize = 1024;

/// One version's part of a partition.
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
}

pub struct Lane {
    partition: u32,
    /// The last version closed, and the state at its cut.
    version: Version,
    closed: LaneState,
    uncut: VecDeque<Uncut>,
    /// The filter at each version that a reader may ask about.
    held: BTreeMap<Version, Seen>,
}

/// An entry that has been read and is in no closed version.
struct Uncut {
    after: LaneState,
    /// Absent if every worker has applied it.
    fresh: Option<Fresh>,
    records: usize,
}

/// The partition does not hold the prefix that a cut names.
#[derive(Debug, thiserror::Error)]
#[error("input partition {partition} no longer holds the entries of version {version}")]
pub struct Diverged {
    partition: u32,
    version: Version,
}

impl Lane {
    pub fn new(partition: u32, version: Version, closed: LaneState) -> Self {
        Self {
            partition,
            version,
            closed,
            uncut: VecDeque::new(),
            held: BTreeMap::new(),
        }
    }

    pub fn version(&self) -> Version {
        self.version
    }

    pub fn closed(&self) -> &LaneState {
        &self.closed
    }

    pub fn seen_at(&self, version: Version) -> Option<&Seen> {
        self.held.get(&version)
    }

    /// How far the partition has been read.
    pub fn position(&self) -> Position {
        self.newest().position
    }

    fn newest(&self) -> &LaneState {
        self.uncut.back().map_or(&self.closed, |entry| &entry.after)
    }

    /// The next cut to close, if its entries have all been read.
    pub fn ready_cut<'a>(&self, control: &'a ControlState) -> Option<&'a Cut> {
        let cut = control.cut_after(self.version)?;
        (cut.position(self.partition).offset <= self.position().offset).then_some(&**cut)
    }

    /// Whether a logged cut is waiting for more of this partition.
    pub fn is_behind(&self, control: &ControlState) -> bool {
        control.head() > self.version && self.ready_cut(control).is_none()
    }

    pub fn uncut_records(&self) -> usize {
        self.uncut.iter().map(|entry| entry.records).sum()
    }

    pub fn has_room(&self) -> bool {
        self.uncut.len() < MOST_UNCUT_ENTRIES
            && self.uncut_records() < MOST_UNCUT_RECORDS
            && self
                .uncut
                .iter()
                .flat_map(|entry| &entry.fresh)
                .map(Fresh::bytes)
                .sum::<usize>()
                < MOST_UNCUT_BYTES
    }

    /// The fresh records of the last entry read, until it is cut.
    pub fn newest_records(&self) -> Option<&Fresh> {
        self.uncut.back()?.fresh.as_ref()
    }

    /// Takes the partition's next entry.
    pub fn read(&mut self, entry: Summed, control: &ControlState) -> Result<(), Malformed> {
        let mut after = self.newest().clone();
        after.pass(&entry);
        let fresh = after.seen.admit(entry.bytes)?;
        after.greatest.note(&fresh, &control.catalog)?;
        let is_applied = after.position.offset <= control.applied_offset(self.partition);
        if is_applied {
            // Every worker has these records already; only the lane's own state needed them.
            self.uncut.clear();
        }
        let fresh = (!is_applied).then_some(fresh);
        self.uncut.push_back(Uncut {
            after,
            records: fresh.as_ref().map_or(0, Fresh::records),
            fresh,
        });
        Ok(())
    }

    /// Moves to `cut`, which must be the ready one, and returns the records since the last.
    pub fn close(&mut self, cut: &Cut) -> Result<Closed, Diverged> {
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
        self.version = cut.version;
        self.held.insert(cut.version, self.closed.seen.clone());
        self.held.retain(|version, _| cut.hold.contains(*version));
        Ok(Closed {
            partition: self.partition,
            input: start..end,
            entries: records,
        })
    }
}
