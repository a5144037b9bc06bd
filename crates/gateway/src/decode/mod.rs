//! From a request's body to a batch in exactly its stream's schema.
//!
//! A body is hostile: no bytes may cause a panic or an allocation beyond a fixed limit. A value is
//! accepted only if its column holds it without loss, and one bad value rejects the whole body.

mod convert;
mod csv;
mod exact;
mod ipc;
mod ndjson;
mod table;

use arrow::array::{ArrayRef, RecordBatch};
use bytes::Bytes;
use skewproof_input::MAX_RECORDS_BYTES;
use skewproof_query::Stream;

use crate::Rejection;

/// An encoding of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Arrow's IPC stream, whose buffers may be compressed.
    Arrow,
    /// A JSON object on each line.
    Ndjson,
    /// CSV with a header. An empty field is NULL unless it is quoted.
    Csv,
}

impl Format {
    /// Each format's media type.
    pub const MEDIA_TYPES: [(&str, Self); 3] = [
        ("application/vnd.apache.arrow.stream", Self::Arrow),
        ("application/x-ndjson", Self::Ndjson),
        ("text/csv", Self::Csv),
    ];

    /// The records in `body`. Columns match by name, and one that is left out is NULL.
    pub fn decode(self, stream: &Stream, body: &Bytes) -> Result<RecordBatch, Rejection> {
        let columns = match self {
            Self::Arrow => ipc::decode(stream, body),
            Self::Ndjson => ndjson::decode(stream, body),
            Self::Csv => csv::decode(stream, body),
        };
        assemble(stream, columns?)
    }
}

fn assemble(stream: &Stream, arrays: Vec<ArrayRef>) -> Result<RecordBatch, Rejection> {
    for (column, array) in stream.columns.iter().zip(&arrays) {
        if !column.nullable
            && array.null_count() > 0
            && let Some(row) = (0..array.len()).find(|&row| array.is_null(row))
        {
            return Err(Rejection::mismatch(column, "NULL or no value").at_row(row));
        }
    }
    RecordBatch::try_new(stream.schema(), arrays).map_err(Rejection::invalid)
}

/// The column called `name`. As in SQL, a name that matches none is tried in lower case.
fn find_column(stream: &Stream, name: &str) -> Result<usize, Rejection> {
    let position = |name: &str| stream.columns.iter().position(|column| column.name == name);
    position(name)
        .or_else(|| position(&name.to_lowercase()))
        .ok_or_else(|| {
            let names: Vec<_> = stream
                .columns
                .iter()
                .map(|column| column.name.as_str())
                .collect();
            let expected = format!(
                "expected a column of {} ({})",
                stream.name,
                names.join(", ")
            );
            Rejection::invalid(expected).in_column(name)
        })
}

/// The column for each name in a header.
fn match_header(
    stream: &Stream,
    names: impl Iterator<Item = impl AsRef<str>>,
) -> Result<Vec<usize>, Rejection> {
    let mut columns = Vec::new();
    for name in names {
        let column = find_column(stream, name.as_ref())?;
        if columns.contains(&column) {
            return Err(repeated(name.as_ref()));
        }
        columns.push(column);
    }
    Ok(columns)
}

fn repeated(name: &str) -> Rejection {
    Rejection::invalid("expected it only once").in_column(name)
}

/// The most records that a request may hold. Columns that it leaves out take room too.
fn max_rows(stream: &Stream) -> usize {
    let widths = stream
        .columns
        .iter()
        .map(|column| column.ty.arrow().primitive_width().unwrap_or(4));
    MAX_RECORDS_BYTES / widths.sum::<usize>().max(1)
}

/// The answer to records that are too large once decoded.
pub fn too_many_records() -> Rejection {
    Rejection::too_large("decoded records", MAX_RECORDS_BYTES)
}
