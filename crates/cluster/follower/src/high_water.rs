//! Summarises a prefix of an input partition by the greatest value in each time-like column.
//!
//! A record may carry any timestamp, regardless of when it was logged. The age of trimmed records
//! therefore does not show whether a new view with a recent range would need them. Their greatest
//! values do, and those are kept after the records are gone.

use std::collections::BTreeMap;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::compute::max;
use arrow::datatypes::{
    DataType, Date32Type, Float64Type, Int32Type, Int64Type, TimestampMicrosecondType,
};
use serde::{Deserialize, Serialize};
use skewproof_input::{Fresh, Malformed};
use skewproof_query::{Catalog, Row, Value, View};

/// For each stream with records in the prefix, the greatest value of each column that could be a
/// time. Streams without a retention are left out, since their records are never given up.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HighWaterMarks(BTreeMap<u64, Row>);

impl HighWaterMarks {
    /// Updates the marks with new records. `catalog` may be too old to contain their stream.
    pub fn note(&mut self, fresh: &Fresh, catalog: &Catalog) -> Result<(), Malformed> {
        let known = |id: u64| catalog.streams().find(|stream| stream.id == id);
        let is_table = |id: u64| known(id).is_some_and(|stream| stream.table.is_some());
        // A table's view has no range, so it only matters that there were records.
        for (id, _) in fresh.streams().filter(|(id, n)| *n > 0 && is_table(*id)) {
            self.0.entry(id).or_default();
        }
        let may_be_trimmed = |id: u64| {
            known(id).is_none_or(|it| it.retention_micros.is_some() && it.table.is_none())
        };
        if !fresh.streams().any(|(id, _)| may_be_trimmed(id)) {
            return Ok(());
        }
        let note = |id, batch: RecordBatch| {
            if !may_be_trimmed(id) {
                return;
            }
            let known = self.0.entry(id).or_default();
            known.resize(batch.num_columns(), Value::Null);
            for (known, column) in known.iter_mut().zip(batch.columns()) {
                if let Some(value) = greatest(column).filter(|v| known.is_null() || *v > *known) {
                    *known = value;
                }
            }
        };
        fresh.decode(|id, _| may_be_trimmed(id), note)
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
            greatest.is_some_and(|greatest| !view.has_outlived(*input, greatest, time_micros))
        })?;
        Some(&input.stream.name)
    }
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
