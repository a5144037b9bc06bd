//! The state that a reader needs in order to resume an input partition after a given prefix.
//! Checkpoints save it.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Float64Array, RecordBatch};
use serde::{Deserialize, Serialize};
use skewproof_control::{Position, none_if_absent};
use skewproof_input::{Claims, Fresh, Malformed, Seen, Unfinished, pack};
use skewproof_query::{Catalog, Input, Marks, Type, View};

use crate::dated_ahead::DatedAhead;
use crate::high_water::HighWaterMarks;
use crate::{Archive, ChecksummedEntry};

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
    /// The pieces of the large entries that the prefix does not complete.
    #[serde(deserialize_with = "none_if_absent")]
    pub unfinished: Unfinished,
    /// How many bytes of the prefix each stream takes.
    #[serde(deserialize_with = "none_if_absent")]
    pub input_bytes: BTreeMap<u64, u64>,
    /// The records in the prefix that are dated in the future. `high_water` does not show their times.
    #[serde(deserialize_with = "none_if_absent")]
    pub dated_ahead: DatedAhead,
    /// The claims of the commits that are under way at the end of the prefix.
    #[serde(deserialize_with = "none_if_absent")]
    pub claims: Claims,
}

impl PartitionState {
    /// Moves past the partition's next entry, and returns the new records that enter there. The caller
    /// must [note](Self::note) them if the state is to be saved.
    pub fn admit(&mut self, entry: ChecksummedEntry) -> Result<Fresh, Malformed> {
        self.position = self
            .position
            .after_checksummed(entry.checksum, entry.bytes.len());
        self.last_entry = entry.checksum;
        match self.unfinished.assemble(entry.bytes)? {
            Some(whole) => self.seen.admit_under(whole, &mut self.claims),
            None => self.seen.admit(pack(&[])?),
        }
    }

    /// Whether it holds no part of a large statement.
    pub fn is_small(&self) -> bool {
        const MAX_STAGED_BYTES: usize = 256 << 10;
        self.unfinished.is_empty() && self.claims.staged_bytes() <= MAX_STAGED_BYTES
    }

    /// Sums up the records that have just been admitted. `catalog` may be too old to contain their stream.
    pub fn note(&mut self, fresh: &Fresh, catalog: &Catalog) -> Result<(), Malformed> {
        for (stream, bytes) in fresh.stream_bytes() {
            *self.input_bytes.entry(stream).or_default() += bytes as u64;
        }
        self.dated_ahead.expire(catalog, fresh.logged_micros())?;
        let known = |id: u64| catalog.streams().find(|stream| stream.id == id);
        let is_table = |id: u64| known(id).is_some_and(|stream| stream.table.is_some());
        // A table's view has no range, so it only matters that there were records.
        for (id, _) in fresh.streams().filter(|(id, n)| *n > 0 && is_table(*id)) {
            self.high_water.note(id, &[]);
        }
        let may_be_trimmed = |id: u64| {
            known(id).is_none_or(|it| it.retention_micros.is_some() && it.table.is_none())
        };
        // Such a stream may be given a retention later.
        let is_marked =
            |id: u64| !is_table(id) && known(id).is_some_and(|it| it.past.marks == Marks::Complete);
        if !fresh
            .streams()
            .any(|(id, _)| may_be_trimmed(id) || is_marked(id))
        {
            return Ok(());
        }
        let type_of = |id, slot| known(id).and_then(|it| Some(it.columns[it.column_in(slot)?].ty));
        let is_wanted = |id, slot| {
            let may_be_time = |ty: Type| ty.is_integer() || ty.is_timestamp() || ty == Type::Date;
            may_be_trimmed(id) || is_marked(id) && type_of(id, slot).is_none_or(may_be_time)
        };
        let note = |id, position, batch: RecordBatch| {
            if may_be_trimmed(id) {
                let columns =
                    self.dated_ahead
                        .take((id, position), &batch, fresh.logged_micros())?;
                self.high_water.note(id, &columns);
            } else if is_marked(id) {
                // Doubles are costly to decode and are seldom times, so they are taken to be infinite.
                let columns =
                    (0..)
                        .zip(batch.columns())
                        .map(|(slot, it)| match type_of(id, slot) {
                            Some(ty) if ty.is_float() => {
                                Arc::new(Float64Array::from(vec![f64::INFINITY])) as _
                            }
                            _ => Arc::clone(it),
                        });
                self.high_water.note(id, &Vec::from_iter(columns));
            }
            Ok(())
        };
        fresh.decode_with_positions(is_wanted, note)
    }

    /// Whether every record in the prefix has surely left the ranges of `view` by `time_micros`.
    pub fn has_left_ranges(&self, view: &View, catalog: &Catalog, time_micros: i64) -> bool {
        let mut all = self.clone();
        let is_known = all.dated_ahead.expire(catalog, i64::MAX).is_ok();
        let marks = all.marks_of_gone(&Archive::default());
        let logged = view
            .inputs()
            .filter(|it| self.seen.records(it.stream.id) > 0);
        let mut ranged = logged.filter(|it| view.ranges_of(it.alias).next().is_some());
        let has_left = |input: Input<'_>| {
            (marks.of(input.stream.id)).is_some_and(|it| view.has_outlived(input, it, time_micros))
        };
        is_known && ranged.all(has_left)
    }

    /// The marks of all of a stream's records in the prefix, if it has any.
    pub fn greatest(&self, stream: u64, catalog: &Catalog) -> Option<skewproof_query::Row> {
        let (mut marks, mut ahead) = (self.high_water.clone(), self.dated_ahead.of(stream));
        ahead.expire(catalog, i64::MAX).ok()?;
        marks.raise_to(|stream| ahead.expired.of(stream));
        marks.of(stream).cloned()
    }

    /// The marks of a stream's records in the prefix, or `None` if there are no records. They are empty
    /// if nobody noted any times, and then no range is known to have left them behind.
    pub fn marks_of(&self, stream: u64) -> Option<skewproof_query::Row> {
        (self.seen.records(stream) > 0)
            .then(|| self.high_water.of(stream).cloned().unwrap_or_default())
    }

    /// The marks of the records that are gone, if the log starts here and this is its archive.
    pub fn marks_of_gone(&self, archive: &Archive) -> HighWaterMarks {
        let mut marks = HighWaterMarks::default();
        for stream in self.seen.streams() {
            marks.set(stream, self.marks_of(stream));
        }
        archive.exclude_from(&mut marks);
        marks.raise_to(|stream| archive.dated_ahead(stream, self).expired.of(stream));
        marks
    }

    /// Frees what it holds for a stream that has been dropped.
    pub fn forget(&mut self, stream: u64) {
        self.seen.forget(stream);
        self.claims.forget(stream);
        self.high_water.forget(stream);
        self.input_bytes.remove(&stream);
        self.dated_ahead.forget(stream);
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
