//! Keeps the records of one input partition that are dated in the future.
//!
//! A retention runs from when a record was logged, but a recent range needs the record until its own time
//! has passed. One such record would refuse every new view once it was trimmed. So a copy of it is kept
//! here, as part of the partition's state, and the high-water marks take it as dated when it was logged.
//!
//! Room is limited. A record that finds none raises the marks as it is, so a view that needs it is refused,
//! and is never wrong. Each column has its own room, since some always lie ahead, as a date of expiry does.
//! So have the times that are far ahead, which a producer's fast clock must not crowd out.
//!
//! What is kept follows from the entries and their stamps, so every reader of a prefix keeps the same.
//! It therefore cannot wait for a suspended view. The [`Archive`] keeps a copy for those.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::{cast, max};
use arrow::datatypes::{DataType, Int64Type};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_input::Malformed;
use skewproof_query::Catalog;

use crate::Archive;
use crate::high_water::HighWaterMarks;

/// A time that is less far ahead than this is put down to ordinary differences between clocks.
const SLACK_MICROS: i64 = 1_000_000;
const DAY_MICROS: i64 = 86_400_000_000;
/// The room on one shelf. Every checkpoint saves it again.
const SHELF_BYTES: usize = 256 << 10;

/// The kept records of all streams. Cloning it is O(1).
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct DatedAhead {
    shelves: Arc<BTreeMap<Place, Shelf>>,
    /// The marks of the records that were kept, and whose own time has passed their retention.
    pub(crate) expired: Arc<HighWaterMarks>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Place {
    stream: u64,
    column: usize,
    is_over_a_day_ahead: bool,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Shelf {
    /// Each record packed as in an archive, by its time and its position among its stream's records.
    records: BTreeMap<(i64, u64), Bytes>,
    bytes: usize,
    /// Whether it has turned a record away since one last expired.
    is_full: bool,
}

impl DatedAhead {
    /// The kept records that are among the first `count` of `stream`, packed as in an archive.
    pub fn among_first(&self, stream: u64, count: u64) -> impl Iterator<Item = Bytes> {
        let shelves = self
            .shelves
            .iter()
            .filter(move |(at, _)| at.stream == stream);
        let records = shelves.flat_map(|(_, shelf)| &shelf.records);
        let early = records.filter(move |((_, at), _)| *at < count);
        early.map(|(_, entry)| entry.clone())
    }

    /// Keeps those of `batch` that are dated after `logged_micros`, and returns its columns with that time
    /// in place of theirs. `first` is the position of its first record.
    pub(crate) fn take(
        &mut self,
        (stream, first): (u64, u64),
        batch: &RecordBatch,
        logged_micros: i64,
    ) -> Result<Vec<ArrayRef>, Malformed> {
        let mut columns = batch.columns().to_vec();
        let place = |column, time: i64| {
            let lead = time.saturating_sub(logged_micros);
            (lead > SLACK_MICROS).then_some(Place {
                stream,
                column,
                is_over_a_day_ahead: lead > DAY_MICROS,
            })
        };
        let ahead = Vec::from_iter(columns.iter().enumerate().filter_map(|(at, column)| {
            let (times, unit) = times_in(column)?;
            place(at, max(&times)?.saturating_mul(unit)).map(|_| (at, times, unit))
        }));
        if ahead.is_empty() {
            return Ok(columns);
        }
        let mut is_kept = vec![false; batch.num_rows()];
        for (row, is_kept) in is_kept.iter_mut().enumerate() {
            let places = ahead.iter().filter_map(|(column, times, unit)| {
                let time = times.value(row).saturating_mul(*unit);
                let place = place(*column, time).filter(|_| batch.column(*column).is_valid(row))?;
                (self.shelves.get(&place).is_none_or(|it| !it.is_full)).then_some((time, place))
            });
            if let Some((time, place)) = places.max() {
                let entry = Archive::pack(stream, vec![batch.slice(row, 1)])?;
                let shelf = Arc::make_mut(&mut self.shelves).entry(place).or_default();
                *is_kept = shelf.add((time, first + row as u64), entry);
            }
        }
        for (column, times, unit) in ahead.iter().filter(|_| is_kept.contains(&true)) {
            let latest = |is_kept| {
                if is_kept {
                    logged_micros / unit
                } else {
                    i64::MAX
                }
            };
            let times = times.iter().zip(&is_kept);
            let times = Int64Array::from_iter(times.map(|(time, it)| Some(time?.min(latest(*it)))));
            columns[*column] = cast(&times, columns[*column].data_type())
                .map_err(|it| Malformed(it.to_string()))?;
        }
        Ok(columns)
    }

    /// Gives up the records whose own time is older than their retention at `now_micros`.
    pub(crate) fn expire(&mut self, catalog: &Catalog, now_micros: i64) -> Result<(), Malformed> {
        let due = self.shelves.iter().filter_map(|(place, shelf)| {
            let stream = catalog.streams().find(|it| it.id == place.stream)?;
            let oldest_kept = now_micros.saturating_sub(stream.retention_micros?);
            let ((time, _), _) = shelf.records.first_key_value()?;
            (*time < oldest_kept).then_some((*place, oldest_kept))
        });
        for (place, oldest_kept) in Vec::from_iter(due) {
            let shelf = Arc::make_mut(&mut self.shelves).entry(place).or_default();
            let marks = Arc::make_mut(&mut self.expired);
            for entry in shelf.remove_before(oldest_kept) {
                let note = |stream, batch: RecordBatch| marks.note(stream, batch.columns());
                Archive::unpack(entry)?.decode(|_, _| true, note)?;
            }
        }
        Ok(())
    }

    /// What it holds for one stream.
    pub(crate) fn of(&self, stream: u64) -> Self {
        let mut only = Self {
            shelves: self.shelves.clone(),
            ..Self::default()
        };
        Arc::make_mut(&mut only.shelves).retain(|place, _| place.stream == stream);
        Arc::make_mut(&mut only.expired).set(stream, self.expired.of(stream).cloned());
        only
    }

    /// Frees what it holds for a stream that has been dropped.
    pub(crate) fn forget(&mut self, stream: u64) {
        Arc::make_mut(&mut self.shelves).retain(|place, _| place.stream != stream);
        Arc::make_mut(&mut self.expired).forget(stream);
    }
}

impl Shelf {
    /// Returns whether there was room. An empty shelf takes a record of any size, so that one which is
    /// full always has something to expire.
    fn add(&mut self, key: (i64, u64), entry: Bytes) -> bool {
        self.is_full = self.bytes > 0 && self.bytes + entry.len() > SHELF_BYTES;
        if !self.is_full {
            self.bytes += entry.len();
            self.records.insert(key, entry);
        }
        !self.is_full
    }

    fn remove_before(&mut self, time: i64) -> impl Iterator<Item = Bytes> + use<> {
        let kept = self.records.split_off(&(time, 0));
        (self.bytes, self.is_full) = (kept.values().map(Bytes::len).sum(), false);
        std::mem::replace(&mut self.records, kept).into_values()
    }
}

/// The values of a column of dates or timestamps, and their unit in microseconds.
fn times_in(column: &ArrayRef) -> Option<(Int64Array, i64)> {
    let unit = match column.data_type() {
        DataType::Timestamp(..) => 1,
        DataType::Date32 => DAY_MICROS,
        _ => return None,
    };
    let numbers = cast(column, &DataType::Int64).ok()?;
    Some((numbers.as_primitive::<Int64Type>().clone(), unit))
}
