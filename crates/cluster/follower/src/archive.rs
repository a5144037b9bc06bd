//! The records of one input partition that have been trimmed from the log, and are kept in the
//! checkpoint store because their streams' retentions have not passed, or a suspended view holds them.
//!
//! An [`Archive`] is an index of *segments*. A segment is a blob that holds some records of one
//! stream, without duplicates, packed as input entries. Segments expire oldest first, so what is
//! archived of a stream always ends at the log's origin, and has no gap.
//!
//! **Invariant:** each record before the origin is in a segment, or the [marks of what is
//! gone](PartitionState::marks_of_gone) show it. The index says at which record each stream's segments end,
//! and whoever reads or extends it [compares](Archive::end_at) that with the origin. So the invariant
//! does not depend on which streams a move was told to copy, or under which retentions.
//!
//! A view that is suspended before its first checkpoint must later be offered all that it was first built
//! from. That includes the records from the future which the origin kept, so the archive takes those over
//! when the origin gives them up.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::RecordBatch;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_control::{Blob, Version, none_if_absent};
use skewproof_input::{Fresh, Malformed, Producer, Records, Seen, pack};
use skewproof_query::{Catalog, Row, Stream};

use crate::dated_ahead::DatedAhead;
use crate::high_water::HighWaterMarks;
use crate::partition_state::PartitionState;

/// A segment under this size is written again with its stream's next records, so that a slow stream
/// does not leave a blob for every trim.
const SMALL_SEGMENT_BYTES: u64 = 256 << 10;
/// Such a segment then spans at most one in this many parts of its stream's retention.
const SEGMENTS_PER_RETENTION: i64 = 8;

/// The content of a segment.
pub type ArchivedEntries = Vec<Bytes>;

/// The index of one partition's archive.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Archive {
    /// Each stream's segments, oldest first. No list is empty.
    segments: BTreeMap<u64, Vec<Segment>>,
    /// The streams that may have lost records with an index, or an origin, that was damaged beyond repair.
    pub damaged: BTreeSet<u64>,
    /// For some streams, what an earlier origin kept of the records from the future. Every record of
    /// those streams since that origin is in a segment.
    #[serde(deserialize_with = "none_if_absent")]
    held_ahead: BTreeMap<u64, DatedAhead>,
    /// For each damaged stream, a running time by which all that it has lost had been logged.
    #[serde(deserialize_with = "none_if_absent")]
    lost_until: BTreeMap<u64, i64>,
    /// For each stream that has segments, how many of its records lie before the end of the last. An index
    /// of stored format 26 or earlier lacks these, until its segments are [adopted](Self::adopt).
    #[serde(deserialize_with = "none_if_absent")]
    ends: BTreeMap<u64, u64>,
}

/// Where some of a stream's records are.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    /// It holds [`ArchivedEntries`].
    pub blob: Blob,
    /// The times of the first and the last trim point whose records it holds.
    pub times_micros: (i64, i64),
    /// High-water marks that cover all the stream's earlier records. `None` says that it has none.
    pub marks_before: Option<Row>,
}

impl Archive {
    /// The blobs that it refers to.
    pub fn blobs(&self) -> impl Iterator<Item = Blob> {
        self.segments.values().flatten().map(|segment| segment.blob)
    }

    /// The size of its segments, which is zero only if it has nothing at all to say.
    pub fn bytes(&self) -> u64 {
        let notes = (self.damaged.len() + self.held_ahead.len()) as u64;
        notes.max(self.blobs().map(|blob| blob.bytes()).sum())
    }

    /// What is kept of those records of `stream` that are dated in the future and are in no segment.
    pub fn dated_ahead<'a>(&'a self, stream: u64, origin: &'a PartitionState) -> &'a DatedAhead {
        self.held_ahead.get(&stream).unwrap_or(&origin.dated_ahead)
    }

    /// Takes over the records from the future that the origin gives up as it moves from `start` to `end`,
    /// in the streams of which everything is `held`.
    pub fn hold_dated_ahead(
        &mut self,
        held: &BTreeMap<u64, Version>,
        start: &PartitionState,
        end: &PartitionState,
    ) {
        let (start, end) = (&start.dated_ahead, &end.dated_ahead);
        for (&stream, _) in held.iter().filter(|(_, after)| **after == 0) {
            if start.expired.of(stream) != end.expired.of(stream) {
                (self.held_ahead.entry(stream)).or_insert_with(|| start.of(stream));
            }
        }
    }

    /// The segments of one stream, oldest first.
    pub fn of(&self, stream: u64) -> &[Segment] {
        self.segments.get(&stream).map_or(&[], Vec::as_slice)
    }

    /// Adds a stream's newest segment.
    pub fn push(&mut self, stream: u64, segment: Segment) {
        self.segments.entry(stream).or_default().push(segment);
    }

    /// Notes that the segments of `stream` now reach `origin`.
    pub fn note_copied(&mut self, stream: u64, origin: &PartitionState) {
        self.ends.insert(stream, origin.seen.records(stream));
    }

    /// Gives up the segments that do not reach `origin`, before which all was logged by `time_micros`.
    /// Readers count records backwards from there, and would take these for the missing ones.
    pub fn end_at(&mut self, origin: &PartitionState, time_micros: i64) {
        self.ends.retain(|id, _| self.segments.contains_key(id));
        let short = (self.ends.iter()).filter(|(id, end)| origin.seen.records(**id) != **end);
        for stream in Vec::from_iter(short.map(|(id, _)| *id)) {
            self.lose(stream, time_micros);
        }
    }

    /// Whether an earlier release wrote the segments of `stream`, so that their marks may be too low.
    pub fn needs_adoption(&self, stream: u64) -> bool {
        self.segments.contains_key(&stream) && !self.ends.contains_key(&stream)
    }

    /// Corrects the marks of such segments. `has_gap` says that a count has found records missing.
    pub fn adopt(&mut self, stream: u64, origin: &PartitionState, has_gap: bool) {
        let segments = self.segments.get_mut(&stream).map_or(&mut [][..], |it| it);
        let mut later = origin.marks_of(stream);
        for at in (0..segments.len()).rev() {
            let (earlier, segment) = (segments[..at].last(), &segments[at]);
            // All the segments of one move were given the marks from before its first.
            let is_too_low = earlier.is_some_and(|earlier| {
                segment.marks_before.is_none() || earlier.times_micros.1 >= segment.times_micros.0
            });
            match has_gap || is_too_low {
                true => segments[at].marks_before.clone_from(&later),
                false => later.clone_from(&segment.marks_before),
            }
        }
        self.note_copied(stream, origin);
    }

    /// Takes out a stream's newest segment, if records of this time should be added to it.
    pub fn reopen(&mut self, stream: u64, retention: Option<i64>, time: i64) -> Option<Segment> {
        let is_open = |last: &mut Segment| {
            let span = time.saturating_sub(last.times_micros.0);
            last.blob.bytes() < SMALL_SEGMENT_BYTES
                && retention.is_none_or(|it| span < it / SEGMENTS_PER_RETENTION)
        };
        let last = self.segments.get_mut(&stream)?.pop_if(is_open);
        self.segments.retain(|_, segments| !segments.is_empty());
        last
    }

    /// Drops the segments whose streams have been dropped, or no longer keep them at `now_micros`.
    /// A stream in `held` keeps all that may have been logged after the version that it has there.
    pub fn expire(&mut self, catalog: &Catalog, held: &BTreeMap<u64, Version>, now_micros: i64) {
        let streams = catalog.streams().map(|it| (it.id, it.retention_micros));
        let retentions = BTreeMap::from_iter(streams);
        self.damaged.retain(|id| retentions.contains_key(id));
        self.lost_until.retain(|id, _| retentions.contains_key(id));
        self.held_ahead.retain(|id, _| held.get(id) == Some(&0));
        self.segments.retain(|id, segments| {
            let Some(retention) = retentions.get(id) else {
                return false;
            };
            let age = |segment: &Segment| now_micros.saturating_sub(segment.times_micros.1);
            let is_held =
                |segment: &Segment| held.get(id).is_some_and(|it| segment.blob.version > *it);
            let is_kept = |segment: &Segment| {
                retention.is_none_or(|it| age(segment) < it) || is_held(segment)
            };
            let expired = segments.iter().take_while(|it| !is_kept(it)).count();
            segments.drain(..expired);
            !segments.is_empty()
        });
    }

    /// Notes that some of a stream's records, none logged after `until_micros`, are lost. Its earlier
    /// ones go too, so that there is no gap.
    pub fn lose(&mut self, stream: u64, until_micros: i64) {
        self.segments.remove(&stream);
        self.held_ahead.remove(&stream);
        self.damaged.insert(stream);
        self.lost_until.insert(stream, until_micros);
    }

    /// Whether `stream` may have lost records that it should still keep at the running time `now_micros`.
    pub fn has_lost(&self, stream: &Stream, now_micros: i64) -> bool {
        let loss = self.lost_until.get(&stream.id).zip(stream.retention_micros);
        self.damaged.contains(&stream.id)
            && loss.is_none_or(|(until, retention)| now_micros.saturating_sub(*until) < retention)
    }

    /// Turns the marks of all that is before the origin into those of the records that are gone.
    pub(crate) fn exclude_from(&self, marks: &mut HighWaterMarks) {
        for (stream, segments) in &self.segments {
            let first = segments.first();
            marks.set(*stream, first.and_then(|it| it.marks_before.clone()));
        }
    }

    /// Packs some of a stream's records as one entry of a segment.
    pub fn pack(stream: u64, batches: Vec<RecordBatch>) -> Result<Bytes, Malformed> {
        let request = |batch| Records {
            stream,
            producer: Producer::ALL,
            sequence: 0,
            skipped: 0,
            batch,
        };
        pack(&Vec::from_iter(batches.into_iter().map(request)))
    }

    /// The records of one entry of a segment.
    pub fn unpack(entry: Bytes) -> Result<Fresh, Malformed> {
        Seen::default().admit(entry)
    }
}
