//! Summarises a prefix of an input partition by the greatest value in each time-like column.
//!
//! A record may carry any timestamp, regardless of when it was logged. The age of trimmed records
//! therefore does not show whether a new view with a recent range would need them. Their greatest
//! values do, and those are kept after the records are gone.

use std::collections::BTreeMap;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::max;
use arrow::datatypes::{
    DataType, Date32Type, Float64Type, Int32Type, Int64Type, TimestampMicrosecondType,
};
use serde::{Deserialize, Serialize};
use skewproof_query::{Input, Row, Value, View};

/// A record that stays in a range for this much longer than its retention is taken never to leave.
const FAR_MICROS: i64 = 86_400_000_000;

/// For each stream with records in the prefix, the greatest value of each column that could be a
/// time. Columns are numbered by slot.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct HighWaterMarks(BTreeMap<u64, Row>);

impl HighWaterMarks {
    /// Updates the marks with some columns of new records.
    pub(crate) fn note(&mut self, stream: u64, columns: &[ArrayRef]) {
        let values = columns.iter().map(|it| greatest(it).unwrap_or_default());
        self.raise(stream, values);
    }

    fn raise(&mut self, stream: u64, values: impl ExactSizeIterator<Item = Value>) {
        let known = self.0.entry(stream).or_default();
        known.resize(values.len().max(known.len()), Value::Null);
        for (known, value) in known.iter_mut().zip(values) {
            if !value.is_null() && (known.is_null() || value > *known) {
                *known = value;
            }
        }
    }

    /// Raises the marks of each stream that has any to those that `other` gives for it.
    pub(crate) fn raise_to<'a>(&mut self, other: impl Fn(u64) -> Option<&'a Row>) {
        for stream in Vec::from_iter(self.0.keys().copied()) {
            if let Some(marks) = other(stream) {
                self.raise(stream, marks.iter().cloned());
            }
        }
    }

    /// One stream's marks, unless it has no records in the prefix.
    pub fn of(&self, stream: u64) -> Option<&Row> {
        self.0.get(&stream)
    }

    pub(crate) fn set(&mut self, stream: u64, marks: Option<Row>) {
        match marks {
            Some(marks) => drop(self.0.insert(stream, marks)),
            None => self.forget(stream),
        }
    }

    /// Frees what it holds for a stream that has been dropped.
    pub fn forget(&mut self, stream: u64) {
        self.0.remove(&stream);
    }

    /// The name of a stream whose records in the prefix may still be in `view`'s range at
    /// `time_micros`, if there is one.
    pub fn needed_by<'a>(&self, view: &'a View, time_micros: i64) -> Option<&'a str> {
        let input = view.inputs().find(|input| {
            let greatest = self.0.get(&input.stream.id);
            greatest.is_some_and(|greatest| !have_left(view, *input, greatest, time_micros))
        })?;
        Some(&input.stream.name)
    }

    /// Whether records in the prefix may still be in `view`'s range a whole retention after `time_micros`.
    pub fn outlast_retention_in(&self, view: &View, time_micros: i64) -> bool {
        self.expiring(view).any(|(input, greatest, retention)| {
            !have_left(view, input, greatest, time_micros.saturating_add(retention))
        })
    }

    /// The first time, from `time_micros` on, at which `view` needs no record in the prefix that can be trimmed.
    /// It is `i64::MAX` if there is none.
    pub fn leave_at(&self, view: &View, time_micros: i64) -> i64 {
        let have_all_left = |time| {
            (self.expiring(view)).all(|(input, greatest, _)| have_left(view, input, greatest, time))
        };
        let longest = self.expiring(view).map(|(.., retention)| retention).max();
        let last = time_micros.saturating_add(longest.unwrap_or(0).saturating_add(FAR_MICROS));
        if !have_all_left(last) {
            return i64::MAX;
        }
        let mut between = time_micros..last;
        while !between.is_empty() {
            match between.start.midpoint(between.end - 1) {
                time if have_all_left(time) => between.end = time,
                time => between.start = time + 1,
            }
        }
        between.end
    }

    /// The inputs of `view` that have a retention and records in the prefix, with their marks and that retention.
    fn expiring<'a>(&'a self, view: &'a View) -> impl Iterator<Item = (Input<'a>, &'a Row, i64)> {
        view.inputs().filter_map(|input| {
            let stream = input.stream;
            Some((input, self.0.get(&stream.id)?, stream.retention_micros?))
        })
    }
}

/// Whether the records with these `marks` have all left the ranges of `input` by `time_micros`.
fn have_left(view: &View, input: Input<'_>, marks: &Row, time_micros: i64) -> bool {
    let mut bounds = marks.clone();
    // These types are always marked, so NULL means that there was no value, and then any bound is true.
    for (slot, bound) in (bounds.iter_mut().enumerate()).filter(|(_, it)| it.is_null()) {
        *bound = match (input.stream.column_in(slot)).map(|at| input.stream.columns[at].ty.arrow())
        {
            Some(DataType::Int32 | DataType::Int64) => Value::Int(0),
            Some(DataType::Date32) => Value::Date(0),
            Some(DataType::Timestamp(_, Some(_))) => Value::TimestampTz(0),
            Some(DataType::Timestamp(..)) => Value::Timestamp(0),
            _ => Value::Null,
        };
    }
    view.has_outlived(input, &bounds, time_micros)
}

fn greatest(column: &dyn Array) -> Option<Value> {
    match column.data_type() {
        DataType::Int32 => max::<Int32Type>(column.as_primitive()).map(|n| Value::Int(n.into())),
        DataType::Int64 => max::<Int64Type>(column.as_primitive()).map(Value::Int),
        DataType::Float64 => max::<Float64Type>(column.as_primitive()).map(Value::Double),
        DataType::Date32 => max::<Date32Type>(column.as_primitive()).map(Value::Date),
        DataType::Timestamp(_, Some(_)) => {
            max::<TimestampMicrosecondType>(column.as_primitive_opt()?).map(Value::TimestampTz)
        }
        DataType::Timestamp(..) => {
            max::<TimestampMicrosecondType>(column.as_primitive_opt()?).map(Value::Timestamp)
        }
        _ => None,
    }
}
