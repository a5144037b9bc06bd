//! Makes a column of an index that pandas has saved only in a schema's metadata.
//!
//! It does that with any index of evenly spaced integers, even one that was read from a file's column. An index
//! is data only if it has a name.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, RecordBatchIterator, RecordBatchReader};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use serde::Deserialize;

/// The key of a schema's metadata under which pandas describes its frame.
pub const PANDAS_KEY: &str = "pandas";

#[derive(Deserialize)]
struct Frame {
    index_columns: (RangeIndex,),
}

/// A named index that has no column.
#[derive(Deserialize)]
pub struct RangeIndex {
    /// The name of the column that it stands for.
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    /// The one in the value of [`PANDAS_KEY`], if there is one.
    pub fn parse(metadata: &str) -> Option<Self> {
        Some(
            serde_json::from_str::<Frame>(metadata)
                .ok()?
                .index_columns
                .0,
        )
    }

    /// That of `schema`, unless a field has its name.
    pub fn of(schema: &Schema) -> Option<Self> {
        let index = Self::parse(schema.metadata().get(PANDAS_KEY)?)?;
        schema.index_of(&index.name).is_err().then_some(index)
    }

    fn value(&self, row: usize) -> Option<i64> {
        let value = (self.step.checked_mul(row.try_into().ok()?))?.checked_add(self.start)?;
        let is_within =
            (self.step > 0 && value < self.stop) || (self.step < 0 && value > self.stop);
        is_within.then_some(value)
    }

    /// A slice of a table keeps the metadata of the whole.
    fn misfit(&self) -> ArrowError {
        ArrowError::InvalidArgumentError(format!(
            "pandas saved the index \"{}\" as a range that does not fit these rows: call reset_index() first",
            self.name
        ))
    }
}

/// The batches of `reader`, with `index` as their last column.
pub fn with_index<'a>(
    mut reader: impl RecordBatchReader + 'a,
    index: Option<RangeIndex>,
) -> Box<dyn RecordBatchReader + 'a> {
    let Some(index) = index else {
        return Box::new(reader);
    };
    let mut fields = reader.schema().fields().to_vec();
    fields.push(Arc::new(Field::new(&index.name, DataType::Int64, false)));
    let schema = Arc::new(Schema::new(fields));
    let (own, mut next_row) = (schema.clone(), Some(0_usize));
    let batches = std::iter::from_fn(move || {
        let first = next_row.take()?;
        let Some(batch) = reader.next() else {
            return index.value(first).map(|_| Err(index.misfit()));
        };
        Some(batch.and_then(|batch| {
            let end = first.saturating_add(batch.num_rows());
            let values: Option<Vec<i64>> = (first..end).map(|row| index.value(row)).collect();
            let column: ArrayRef =
                Arc::new(Int64Array::from(values.ok_or_else(|| index.misfit())?));
            next_row = Some(end);
            RecordBatch::try_new(own.clone(), [batch.columns(), &[column]].concat())
        }))
    });
    Box::new(RecordBatchIterator::new(batches, schema))
}
