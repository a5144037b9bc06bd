//! A place in one partition's old input, and the reading of the entries that follow it.
//!
//! **Invariant:** places with equal [keys](Place::key) are followed by the same records, so one reader
//! can serve all the replays that are there.

use std::rc::Rc;
use std::sync::Arc;

use skewproof_control::{Blob, Position, Version};
use skewproof_follower::{Archive, ArchivedEntries, InputReader, PartitionState, Segment};
use skewproof_input::{Fresh, Malformed};
use skewproof_log::{Log, LogError};
use skewproof_transfer::Blobs;

use super::turns::{Queue, TurnTaker};
use crate::origin;

/// Why a replay cannot go on.
#[derive(Clone)]
pub enum Fault {
    Checkpoint(Version, String),
    /// The log holds other entries than a cut names.
    Rewritten,
    Missing(Rc<LogError>),
    /// The input that the view needs has been trimmed.
    Trimmed(String),
    /// What was saved of it reads wrongly.
    Misread(String),
    Unreadable(String),
}

impl From<origin::Lack> for Fault {
    fn from(lack: origin::Lack) -> Self {
        match lack {
            origin::Lack::Gone(why) => Self::Trimmed(why),
            origin::Lack::Misread(why) => Self::Misread(why),
        }
    }
}

impl From<Malformed> for Fault {
    fn from(why: Malformed) -> Self {
        Self::Unreadable(why.to_string())
    }
}

/// A sequence of entries, named by where it starts.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Track {
    /// The log from this offset and checksum, with an empty duplicate filter.
    Unfiltered(u64, u32),
    /// The log from a saved state.
    Saved(Blob),
    /// So many of the last records of these segments of an archive. Their order makes no difference
    /// to a cell, so the newest go first.
    Archive(u64, Rc<[Blob]>),
}

#[derive(Clone)]
pub struct Place {
    pub partition: u32,
    pub track: Track,
    /// In the log an offset, and in an archive a number of records.
    pub passed: u64,
    /// In the log, the state there.
    state: PartitionState,
    /// In an archive, the number of segments that are left, and of the entries taken from their last.
    segments: (usize, usize),
}

impl Place {
    /// In the log, before any record that the replay needs.
    pub fn unfiltered(partition: u32, position: Position) -> Self {
        let state = PartitionState {
            position,
            ..PartitionState::default()
        };
        Self::in_log(
            partition,
            Track::Unfiltered(position.offset, position.checksum),
            state,
        )
    }

    /// In the log, at the `state` that `blob` holds.
    pub fn saved(partition: u32, blob: Blob, state: PartitionState) -> Self {
        Self::in_log(partition, Track::Saved(blob), state)
    }

    fn in_log(partition: u32, track: Track, state: PartitionState) -> Self {
        // Every step copies the state, so it keeps only what decides which records are admitted.
        let state = PartitionState {
            dated_ahead: Default::default(),
            ..state
        };
        Self {
            partition,
            track,
            passed: state.position.offset,
            state,
            segments: (0, 0),
        }
    }

    /// Before the last records of `segments`, up to `most`.
    pub fn archived(partition: u32, segments: &[Segment], most: u64) -> Self {
        Self {
            partition,
            track: Track::Archive(most, segments.iter().map(|it| it.blob).collect()),
            passed: 0,
            state: PartitionState::default(),
            segments: (segments.len(), 0),
        }
    }

    pub fn key(&self) -> ((u32, Track), u64) {
        ((self.partition, self.track.clone()), self.passed)
    }

    /// Where it is in the log, unless it is in an archive.
    pub fn position(&self) -> Option<Position> {
        (!matches!(self.track, Track::Archive(..))).then_some(self.state.position)
    }

    /// Whether a replay of the log up to the offset `end` needs no more of this track.
    pub fn is_last(&self, end: u64) -> bool {
        match self.track {
            Track::Archive(most, _) => self.passed >= most || self.segments.0 == 0,
            _ => self.passed >= end,
        }
    }
}

/// Moves a place along its track.
pub struct Reader {
    pub place: Place,
    pub log: TurnTaker,
    blobs: Blobs,
    /// What is left of the archive's segment, if that has been fetched.
    segment: ArchivedEntries,
}

impl Reader {
    pub fn new(place: Place, log: Arc<dyn Log>, queue: Queue, blobs: Blobs) -> Self {
        let reader = match place.track {
            Track::Unfiltered(start, _) if start == place.passed => {
                InputReader::at(log, place.partition, start)
            }
            _ => InputReader::new(log, place.partition, &place.state),
        };
        let queue = queue.filter(|_| place.position().is_some());
        Self {
            place,
            log: TurnTaker::new(reader, queue),
            blobs,
            segment: Vec::new(),
        }
    }

    /// The next entry, unless a segment turns out to have none. The log is known to reach `end`.
    pub async fn next(&mut self, end: u64) -> Result<Option<Fresh>, Fault> {
        let Place {
            track,
            passed,
            state,
            segments: (left, taken),
            ..
        } = &mut self.place;
        let Track::Archive(most, blobs) = track else {
            let entry = self.log.next(|| end).await;
            let fresh = state.admit(entry.map_err(|it| Fault::Missing(it.into()))?)?;
            *passed = state.position.offset;
            return Ok(Some(fresh));
        };
        if self.segment.is_empty() {
            let lost = |why: String| Fault::Misread(origin::unreadable("archive", &why));
            self.segment = self.blobs.read(blobs[*left - 1]).await.map_err(lost)?;
            self.segment.truncate(self.segment.len() - *taken);
        }
        let mut fresh = self.segment.pop().map(Archive::unpack).transpose()?;
        (*left, *taken) = if self.segment.is_empty() {
            (*left - 1, 0)
        } else {
            (*left, *taken + 1)
        };
        if let Some(fresh) = &mut fresh {
            fresh.keep_last((*most - *passed).try_into().unwrap_or(usize::MAX));
            *passed += fresh.records() as u64;
        }
        Ok(fresh)
    }
}
