//! Gathers a statement's records into batches, each small enough for one entry of the log.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;

use crate::{Row, SqlError, Stream, Value, to_array};

/// A batch is ended once its values take about this much.
const FULL_BATCH_BYTES: usize = 12 << 20;
/// With [`FULL_BATCH_BYTES`], this keeps a batch within the largest request.
const MAX_ROW_BYTES: usize = 10 << 20;
/// The most that one statement's values may take, each at its binary size.
pub const MAX_WRITTEN_BYTES: usize = 256 << 20;

/// The error of a statement that writes more than [`MAX_WRITTEN_BYTES`].
pub fn too_much_written() -> SqlError {
    let message = format!(
        "nothing was saved: a statement may write at most {} MiB, so divide the rows among several \
         (to empty a large table, DELETE with a WHERE clause, a part at a time)",
        MAX_WRITTEN_BYTES >> 20
    );
    SqlError::new("54000", message)
}

/// Refuses this many records before they are made, if they would be too much even as NULLs. A column
/// that a statement leaves out costs it nothing to write.
pub(super) fn check_count(stream: &Stream, records: usize) -> Result<(), SqlError> {
    let bits = stream.columns.iter().map(|column| match column.ty.arrow() {
        DataType::Utf8 | DataType::Binary => 1 + 32,
        other => 1 + other.primitive_width().map_or(1, |bytes| 8 * bytes),
    });
    match records.saturating_mul(bits.sum()) / 8 {
        ..=MAX_WRITTEN_BYTES => Ok(()),
        _ => Err(too_much_written()),
    }
}

/// Records for one stream, in order.
pub struct Batches {
    stream: Arc<Stream>,
    full: Vec<RecordBatch>,
    open: Vec<Row>,
    open_bytes: usize,
}

impl Batches {
    /// No records yet.
    pub fn new(stream: Arc<Stream>) -> Self {
        Self {
            stream,
            full: Vec::new(),
            open: Vec::new(),
            open_bytes: 0,
        }
    }

    /// Adds a record with `values` in the columns that `targets` lists, and NULL in the others.
    pub fn put(&mut self, targets: &[usize], values: Row) -> Result<(), SqlError> {
        let mut record = vec![Value::Null; self.stream.columns.len()];
        for (&target, value) in targets.iter().zip(values) {
            record[target] = value.cast(self.stream.columns[target].ty)?;
        }
        self.push(record)
    }

    /// Adds a record that has a value of the right type for each of the stream's columns.
    pub(super) fn push(&mut self, record: Row) -> Result<(), SqlError> {
        let bytes = record.iter().map(|value| match value {
            Value::Text(text) => text.len() + size_of::<i32>(),
            _ => size_of::<i128>(),
        });
        let bytes: usize = bytes.sum();
        if bytes > MAX_ROW_BYTES {
            let why = format!("a row may take at most {} MiB", MAX_ROW_BYTES >> 20);
            return Err(SqlError::new("54000", why));
        }
        self.open.push(record);
        self.open_bytes += bytes;
        if self.open_bytes >= FULL_BATCH_BYTES {
            self.end_batch()?;
        }
        Ok(())
    }

    /// About the memory of the records that are in no batch yet.
    pub fn open_bytes(&self) -> usize {
        self.open_bytes
    }

    /// How many batches are full.
    pub fn full(&self) -> usize {
        self.full.len()
    }

    /// Takes all the records so far.
    pub fn take(&mut self) -> Result<Vec<RecordBatch>, SqlError> {
        if !self.open.is_empty() {
            self.end_batch()?;
        }
        Ok(std::mem::take(&mut self.full))
    }

    fn end_batch(&mut self) -> Result<(), SqlError> {
        let records = std::mem::take(&mut self.open);
        self.open_bytes = 0;
        let columns = self.stream.columns.iter().enumerate();
        let arrays = columns.map(|(at, it)| to_array(it.ty, records.iter().map(|row| &row[at])));
        let batch = checked_batch(&self.stream, arrays.collect::<Result<_, _>>()?)?;
        self.full.push(batch);
        Ok(())
    }
}

/// These columns as a batch of the stream's records, unless they break a NOT NULL constraint or a length.
pub(super) fn checked_batch(
    stream: &Stream,
    mut arrays: Vec<arrow::array::ArrayRef>,
) -> Result<RecordBatch, SqlError> {
    (stream.fit_lengths(&mut arrays)).map_err(|(_, _, error)| error)?;
    if let Some((column, _)) = stream.forbidden_null(&arrays) {
        let name = &column.name;
        let message = format!("null value in column \"{name}\" violates not-null constraint");
        return Err(SqlError::new("23502", message));
    }
    RecordBatch::try_new(stream.schema(), arrays).map_err(SqlError::internal)
}
