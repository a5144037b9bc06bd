//! The records of an entry that are not duplicates.
//!
//! They stay packed until they are used. That halves the memory that waits for a cut, and whoever
//! uses them decodes only the columns that it reads, and finds those still in the processor's cache.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;

use crate::entry::Entry;
use crate::{Malformed, Producer, Records, Stamp, Verdict, pack_stamped};

/// More than the largest request takes, with the others that may share its entry.
const MAX_ORDINARY_BYTES: usize = 32 << 20;

/// The records of one entry that are not duplicates, as [`Seen::admit`](crate::Seen::admit) found.
#[derive(Clone)]
pub struct Fresh {
    pub(crate) entry: Entry,
    /// For each of the entry's sections, the ranges of rows that are not duplicates.
    pub(crate) rows: Vec<Vec<Range<usize>>>,
    /// For each section, how many records its stream already had in this partition.
    pub(crate) positions: Vec<u64>,
    /// Those on its commits and claims, by the indexes of a section and of one of its runs.
    pub(crate) verdicts: BTreeMap<(usize, usize), Verdict>,
}

impl Fresh {
    /// Stands for an entry at which no record enters, and whose first request gets this verdict.
    pub(crate) fn of_verdict(
        stream: u64,
        stamp: Stamp,
        verdict: Option<Verdict>,
    ) -> Result<Self, Malformed> {
        let request = Records::none(stream, Producer::ALL);
        Ok(Self {
            entry: Entry::open(pack_stamped(&[request], stamp)?)?,
            rows: vec![Vec::new()],
            positions: vec![0],
            verdicts: BTreeMap::from_iter(verdict.map(|it| ((0, 0), it))),
        })
    }

    /// Whose records they are, if they have waited in a [stage](crate::Stage).
    pub fn staged_by(&self) -> Option<&Producer> {
        let last = self.entry.sections.last()?.runs.last()?;
        self.entry.guard()?.1.stage().map(|_| &last.producer)
    }

    /// A stream's id and a number of fresh records, for each part of the entry. A stream may have several.
    pub fn streams(&self) -> impl Iterator<Item = (u64, usize)> {
        let sections = self.entry.sections.iter().zip(&self.rows);
        sections.map(|(section, rows)| (section.stream, rows.iter().map(Range::len).sum()))
    }

    /// When the entry was logged, by the clock of the gateway that wrote it.
    pub fn logged_micros(&self) -> i64 {
        self.entry.stamp.time_micros
    }

    /// How many fresh records there are.
    pub fn records(&self) -> usize {
        self.streams().map(|(_, records)| records).sum()
    }

    /// The memory that they take while packed.
    pub fn bytes(&self) -> usize {
        self.entry.bytes()
    }

    /// A stream's id and the bytes that it takes in the log, duplicates included, for each part of the entry.
    pub fn stream_bytes(&self) -> impl Iterator<Item = (u64, usize)> {
        let streams = self.entry.sections.iter().map(|section| section.stream);
        streams.zip(self.entry.section_bytes())
    }

    /// Leaves out all but the last `count` records.
    pub fn keep_last(&mut self, mut count: usize) {
        for rows in self.rows.iter_mut().rev() {
            for range in rows.iter_mut().rev() {
                range.start = range.start.max(range.end.saturating_sub(count));
                count -= range.len();
            }
            rows.retain(|range| !range.is_empty());
        }
    }

    /// About the memory that the entry takes once decoded, which may be thousands of times more.
    /// Whatever is decoded or routed in one step must be bounded by this.
    pub fn decoded_bytes(&self) -> usize {
        self.entry.decoded_bytes()
    }

    /// Whether it is larger than any entry of ordinary requests, as only a statement can make it.
    /// It must then be worked on [in parts](Self::into_parts).
    pub fn is_large(&self) -> bool {
        self.decoded_bytes() > MAX_ORDINARY_BYTES
    }

    /// The same records in order, in parts that are no larger than ordinary entries. Every reader
    /// finds the same parts.
    pub fn into_parts(self) -> Result<Vec<Self>, Malformed> {
        if !self.is_large() {
            return Ok(vec![self]);
        }
        let entries = self.entry.into_sections()?.into_iter();
        let parts = entries.zip(self.rows).zip(self.positions);
        let part = |((entry, rows), position)| Self {
            entry,
            rows: vec![rows],
            positions: vec![position],
            verdicts: BTreeMap::new(),
        };
        Ok(parts.map(part).collect())
    }

    /// Gives `take` the records, a batch at a time with its stream's id. `is_wanted` is given a stream's
    /// id and a column's index. A column that it refuses keeps its place, and has Arrow's type `Null`.
    pub fn decode(
        &self,
        is_wanted: impl Fn(u64, usize) -> bool,
        mut take: impl FnMut(u64, RecordBatch),
    ) -> Result<(), Malformed> {
        self.decode_with_positions(is_wanted, |stream, _, batch| {
            take(stream, batch);
            Ok(())
        })
    }

    /// The same, but `take` is also told how many of the stream's records come before the batch in
    /// this partition. Duplicates do not count, so every reader finds the same positions.
    pub fn decode_with_positions(
        &self,
        is_wanted: impl Fn(u64, usize) -> bool,
        mut take: impl FnMut(u64, u64, RecordBatch) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let sections = self
            .entry
            .sections
            .iter()
            .zip(&self.rows)
            .zip(&self.positions);
        for (((section, rows), position), batch) in sections.zip(self.entry.batches(is_wanted)?) {
            let batch = batch?;
            let slice = |rows: &Range<usize>| batch.slice(rows.start, rows.len());
            let fresh = match &rows[..] {
                [] => continue,
                [all] if all.len() == batch.num_rows() => batch,
                _ => concat_batches(batch.schema_ref(), &Vec::from_iter(rows.iter().map(slice)))
                    .map_err(Malformed::new)?,
            };
            take(section.stream, *position, fresh)?;
        }
        Ok(())
    }
}
