//! The records of an entry that are not duplicates.
//!
//! They stay packed until they are used. That halves the memory that waits for a cut, and whoever
//! uses them decodes only the columns that it reads, and finds those still in the processor's cache.

use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;

use crate::Malformed;
use crate::entry::Entry;

/// What [`Seen::admit`](crate::Seen::admit) let in from one entry.
pub struct Fresh {
    pub(crate) entry: Entry,
    /// For each of the entry's sections.
    pub(crate) rows: Vec<Vec<Range<usize>>>,
}

impl Fresh {
    /// A stream's id and a number of fresh records, for each part of the entry. A stream may have several.
    pub fn streams(&self) -> impl Iterator<Item = (u64, usize)> {
        let sections = self.entry.sections.iter().zip(&self.rows);
        sections.map(|(section, rows)| (section.stream, rows.iter().map(Range::len).sum()))
    }

    /// How many fresh records there are.
    pub fn records(&self) -> usize {
        self.streams().map(|(_, records)| records).sum()
    }

    /// The memory that they take while packed.
    pub fn bytes(&self) -> usize {
        self.entry.bytes()
    }

    /// Gives `take` the records, a batch at a time with its stream's id. `is_wanted` is given a stream's
    /// id and a column's index. A column that it refuses keeps its place, and has Arrow's type `Null`.
    pub fn decode(
        &self,
        is_wanted: impl Fn(u64, usize) -> bool,
        mut take: impl FnMut(u64, RecordBatch),
    ) -> Result<(), Malformed> {
        let sections = self.entry.sections.iter().zip(&self.rows);
        for ((section, rows), batch) in sections.zip(self.entry.batches(is_wanted)?) {
            let batch = batch?;
            let slice = |rows: &Range<usize>| batch.slice(rows.start, rows.len());
            let fresh = match &rows[..] {
                [] => continue,
                [all] if all.len() == batch.num_rows() => batch,
                _ => concat_batches(batch.schema_ref(), &Vec::from_iter(rows.iter().map(slice)))
                    .map_err(Malformed::new)?,
            };
            take(section.stream, fresh);
        }
        Ok(())
    }
}
