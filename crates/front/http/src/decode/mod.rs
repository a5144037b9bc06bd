//! From a request's body to a batch in exactly its stream's schema.
//!
//! A body is hostile: no bytes may cause a panic or an allocation beyond a fixed limit. A value is
//! accepted only if its column holds it without loss, and one bad value rejects the whole body.

mod convert;
mod csv;
mod exact;
mod ipc;
mod ndjson;
mod parsed;
mod table;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, RecordBatch, new_null_array};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use skewproof_input::MAX_RECORDS_BYTES;
use skewproof_query::{Stream, Type};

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
}

/// Decodes the bodies for one stream.
pub struct Decoder {
    stream: Arc<Stream>,
    /// The stream with only the columns that a producer may name.
    posted: Stream,
    schema: SchemaRef,
    /// Producers repeat the same Arrow schema in every request, so the first is remembered.
    usual_header: OnceLock<ipc::Header>,
}

impl Decoder {
    /// A decoder that has seen no body yet.
    pub fn new(stream: Arc<Stream>) -> Self {
        Self {
            schema: stream.schema(),
            posted: Stream {
                columns: stream.posted_columns().to_vec(),
                ..Stream::clone(&stream)
            },
            stream,
            usual_header: OnceLock::new(),
        }
    }

    /// Whether it was made for `stream` as that is now defined.
    pub fn is_for(&self, stream: &Arc<Stream>) -> bool {
        self.stream == *stream
    }

    /// The records in `body`. Columns match by name, and one that is left out is NULL.
    pub fn decode(&self, format: Format, body: &Bytes) -> Result<RecordBatch, Rejection> {
        let stream = &self.posted;
        let columns = match format {
            Format::Arrow => ipc::decode(stream, &self.usual_header, body),
            Format::Ndjson => ndjson::decode(stream, body),
            Format::Csv => csv::decode(stream, body),
        };
        assemble(&self.stream, self.schema.clone(), columns?)
    }
}

/// Decodes JSON objects that were written for other readers too, so a field that matches no column
/// is ignored. Returns the good ones, and what is wrong with each of the others, by its index.
pub fn decode_objects(
    stream: &Stream,
    objects: &[&[u8]],
) -> Result<(RecordBatch, BTreeMap<usize, String>), String> {
    let decode = |objects: &[&[u8]]| {
        let batch = ndjson::decode_objects(stream, objects)
            .and_then(|arrays| assemble(stream, stream.schema(), arrays));
        batch.map_err(Rejection::without_row)
    };
    if let Ok(batch) = decode(objects) {
        return Ok((batch, BTreeMap::new()));
    }
    let (mut good, mut faults) = (Vec::new(), BTreeMap::new());
    for (index, &object) in objects.iter().enumerate() {
        match decode(&[object]) {
            Ok(_) => good.push(object),
            Err(fault) => drop(faults.insert(index, fault)),
        }
    }
    Ok((decode(&good)?, faults))
}

/// At least the room that an object takes in a batch of [`decode_objects`], if it is a good one.
/// Padding and exponents can make that far more than its length. Above `roughly`, it is measured.
pub fn decoded_bytes(stream: &Stream, object: &[u8], roughly: usize) -> usize {
    // A JSONB gains a space after each separator.
    let usual = row_width(stream) + object.len() * 3 / 2;
    let mut types = stream.columns.iter().map(|column| column.ty);
    let may_have_exponent =
        |pair: &[u8]| matches!(pair, [b'0'..=b'9' | b'.', b'e' | b'E'] | b"\\u");
    let may_swell = types.any(|ty| matches!(ty, Type::Numeric | Type::Jsonb))
        && object.windows(2).any(may_have_exponent);
    if usual <= roughly && !may_swell {
        return usual;
    }
    let arrays = ndjson::decode_objects(stream, &[object]).unwrap_or_default();
    let lengths = arrays.iter().filter_map(|it| {
        let texts = it.as_string_opt::<i32>().map(|it| it.values().len());
        texts.or_else(|| Some(it.as_binary_opt::<i32>()?.values().len()))
    });
    let text_bytes: usize = lengths.sum();
    object.len().max(row_width(stream) + text_bytes)
}

fn assemble(
    stream: &Stream,
    schema: SchemaRef,
    mut arrays: Vec<ArrayRef>,
) -> Result<RecordBatch, Rejection> {
    let rows = arrays.first().map_or(0, |array| array.len());
    let hidden = stream.columns.iter().skip(arrays.len());
    arrays.extend(hidden.map(|column| new_null_array(&column.ty.arrow(), rows)));
    if let Some((column, row)) = stream.forbidden_null(&arrays) {
        return Err(Rejection::mismatch(column, "NULL or no value").at_row(row));
    }
    stream
        .fit_lengths(&mut arrays)
        .map_err(|(column, row, error)| {
            Rejection::invalid(error.message)
                .in_column(&column.name)
                .at_row(row)
        })?;
    RecordBatch::try_new(schema, arrays).map_err(Rejection::invalid)
}

/// The column called `name`. As in SQL, a name that matches none is tried in lower case.
fn column_named(stream: &Stream, name: &str) -> Option<usize> {
    let position = |name: &str| stream.columns.iter().position(|column| column.name == name);
    position(name).or_else(|| position(&name.to_lowercase()))
}

fn unknown_column(stream: &Stream, name: &str) -> Rejection {
    let names = stream.columns.iter().map(|column| column.name.as_str());
    let names = names.collect::<Vec<_>>().join(", ");
    Rejection::invalid(format!("expected a column of {} ({names})", stream.name)).in_column(name)
}

/// The column for each name in a header.
fn match_header(
    stream: &Stream,
    names: impl Iterator<Item = impl AsRef<str>>,
) -> Result<Vec<usize>, Rejection> {
    let mut columns = Vec::new();
    for name in names {
        let name = name.as_ref();
        let column = column_named(stream, name).ok_or_else(|| unknown_column(stream, name))?;
        if columns.contains(&column) {
            return Err(repeated(name));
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
    MAX_RECORDS_BYTES / row_width(stream).max(1)
}

fn row_width(stream: &Stream) -> usize {
    let widths = stream.columns.iter().map(|column| match column.ty {
        Type::Char(length) => 4 + usize::from(length),
        ty => ty.arrow().primitive_width().unwrap_or(4),
    });
    widths.sum()
}

/// The answer to records that are too large once decoded.
pub fn too_many_records() -> Rejection {
    Rejection::too_large("decoded records", MAX_RECORDS_BYTES)
}
