//! What a prefix of an input partition is remembered by once it has been trimmed.
//!
//! A record may be stamped with any time, however long ago it was logged. So whether a new view
//! would need trimmed records is not guessed from their age, but told from their greatest values.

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
/// time. Streams without a retention are left out: no prefix that holds theirs is ever trimmed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Greatest(BTreeMap<u64, Row>);

impl Greatest {
    /// Takes in fresh records. `catalog` may be too old to have their stream.
    pub fn note(&mut self, fresh: &Fresh, catalog: &Catalog) -> Result<(), Malformed> {
        let may_be_trimmed = |id: u64| {
            let mut streams = catalog.streams();
            !streams.any(|stream| stream.id == id && stream.retention_micros.is_none())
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

    /// A stream whose records in the prefix `view` may still keep at `time_micros`.
    pub fn needed_by<'a>(&self, view: &'a View, time_micros: i64) -> Option<&'a str> {
        let mut aliases = view.aliases.iter().enumerate();
        let (_, needy) = aliases.find(|(index, alias)| {
            let greatest = self.0.get(&alias.stream.id);
            greatest.is_some_and(|greatest| !view.has_outlived(*index, greatest, time_micros))
        })?;
        Some(&needy.stream.name)
    }
}

fn greatest(column: &dyn Array) -> Option<Value> {
    match column.data_type() {
        DataType::Int32 => max::<Int32Type>(column.as_primitive()).map(|n| Value::Int(n.into())),
        DataType::Int64 => max::<Int64Type>(column.as_primitive()).map(Value::Int),
        DataType::Float64 => max::<Float64Type>(column.as_primitive()).map(Value::Double),
        DataType::Date32 => max::<Date32Type>(column.as_primitive()).map(Value::Date),
        DataType::Timestamp(..) => {
            max::<TimestampMicrosecondType>(column.as_primitive_opt()?).map(Value::Timestamp)
        }
        _ => None,
    }
}
