//! From a request's body to a batch in exactly its stream's schema.
//!
//! A body is hostile: no bytes may cause a panic or an allocation beyond a fixed limit. A value is
//! accepted only if its column holds it without loss, and one bad value rejects the whole body.

mod apart;
mod convert;
mod csv;
mod documents;
mod exact;
mod extensions;
mod format;
mod ipc;
mod json;
mod names;
mod parsed;
mod table;
mod times;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, RecordBatch, new_null_array};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use skewproof_input::{MAX_RECORDS_BYTES, RawColumns};
use skewproof_query::{Stream, Type};

pub use self::apart::{DECODER_COMMAND, decode_for_parent, offer_decoders};
pub use self::format::{Compression, EmptyRows, Format, Reading, Unknown};
use self::names::Names;
use crate::Rejection;

/// What a body's fields are matched with.
#[derive(Clone, Copy)]
struct Target<'a> {
    stream: &'a Stream,
    names: &'a Names,
    unknown: Unknown,
}

impl Target<'_> {
    /// Fails unless a field that matches no column may be ignored.
    fn pass_over(self, name: &str) -> Result<(), Rejection> {
        match self.unknown {
            Unknown::Ignore => Ok(()),
            Unknown::Error => Err(unknown_column(self.stream, name)),
        }
    }

    fn no_column(self) -> Rejection {
        let name = &self.stream.name;
        Rejection::invalid(format!(
            "expected a field that is a column of {name}, found none"
        ))
    }
}

/// Decodes the bodies for one stream.
pub struct Decoder {
    stream: Arc<Stream>,
    /// The stream with only the columns that a producer may name.
    posted: Stream,
    names: Names,
    schema: SchemaRef,
    /// Producers repeat the same Arrow schema in every request, so the first is remembered.
    usual_header: OnceLock<ipc::Header>,
}

impl Decoder {
    /// A decoder that has seen no body yet.
    pub fn new(stream: Arc<Stream>) -> Self {
        let posted = Stream {
            columns: stream.posted_columns().to_vec(),
            ..Stream::clone(&stream)
        };
        Self {
            schema: stream.schema(),
            names: Names::declared(&posted),
            posted,
            stream,
            usual_header: OnceLock::new(),
        }
    }

    /// Whether it was made for `stream` as that is now defined.
    pub fn is_for(&self, stream: &Arc<Stream>) -> bool {
        self.stream == *stream
    }

    /// Whether decoding `body` may take long however small it is, or waits for another process.
    pub fn may_block(&self, reading: Reading, body: &Bytes) -> bool {
        reading.compression.is_some() || self.is_decoded_apart(reading, body)
    }

    fn is_decoded_apart(&self, reading: Reading, body: &Bytes) -> bool {
        let is_passed_over =
            |name: &str| reading.unknown == Unknown::Ignore && self.names.find(name, 0).is_none();
        let fills_number = |name: &str| {
            let mut columns = self
                .names
                .find(name, 0)
                .into_iter()
                .flat_map(|it| &it.1.columns);
            columns.any(|at| self.posted.columns[*at].ty.is_number())
        };
        match reading.format {
            Format::Parquet => true,
            Format::Arrow if !self.posted.mapping.paths.is_empty() => true,
            Format::Arrow => {
                ipc::has_more_than_columns(&self.usual_header, body, is_passed_over, fills_number)
            }
            _ => false,
        }
    }

    /// A quick way to the records of most small Arrow bodies. If it gives none, [`Self::decode`] must be asked.
    pub fn decode_plain(&self, reading: impl Into<Reading>, body: &Bytes) -> Option<RawColumns> {
        let reading: Reading = reading.into();
        let is_arrow = reading.format == Format::Arrow && reading.compression.is_none();
        let usual = self.usual_header.get().filter(|_| is_arrow)?;
        ipc::plain::decode((&self.stream, &self.schema), usual, body)
    }

    /// The records in `body`. Columns match by name, and one that is left out is NULL.
    pub fn decode(
        &self,
        reading: impl Into<Reading>,
        body: &Bytes,
    ) -> Result<RecordBatch, Rejection> {
        let reading: Reading = reading.into();
        let expanded = reading.compression.map(|it| it.expand(body)).transpose()?;
        let body = expanded.as_ref().unwrap_or(body);
        let target = Target {
            stream: &self.posted,
            names: &self.names,
            unknown: reading.unknown,
        };
        let csv = |usual| {
            csv::decode(
                target,
                reading.delimiter.unwrap_or(usual),
                reading.format == Format::Tsv,
                reading.empty_rows,
                format::text(body)?,
            )
        };
        let mut columns = match reading.format {
            Format::Arrow if !self.is_decoded_apart(reading, body) => {
                ipc::decode(&self.posted, &self.usual_header, body)
            }
            Format::Arrow | Format::Parquet => apart::decode(target, reading.format, body),
            Format::Ndjson => json::decode(target, format::text(body)?, false),
            Format::Json => json::decode(target, format::text(body)?, true),
            Format::Csv => csv(b','),
            Format::Tsv => csv(b'\t'),
        }?;
        if expanded.is_some() && reading.format == Format::Arrow {
            columns = Result::from_iter(columns.into_iter().map(ipc::without_excess))?;
        }
        if !matches!(reading.format, Format::Json | Format::Ndjson) {
            documents::check(&self.posted, &self.names, &columns)?;
        }
        assemble(&self.stream, self.schema.clone(), columns)
    }
}

/// In a topic's record, a field that has this before a column's name fills that column alone, whatever its path.
pub const COLUMN_MARK: char = '\0';

/// A table's copier has already named each field as its column.
fn names_in_topic(stream: &Stream) -> Names {
    match stream.table {
        Some(_) => Names::of_columns(stream),
        None => Names::declared(stream).with_marked_columns(stream),
    }
}

/// Decodes JSON objects that were written for other readers too, so a field that matches no column
/// is ignored. Returns the good ones, and what is wrong with each of the others, by its index.
pub fn decode_objects(
    stream: &Stream,
    objects: &[&[u8]],
) -> Result<(RecordBatch, BTreeMap<usize, String>), String> {
    let names = &names_in_topic(stream);
    let unknown = Unknown::Ignore;
    let decode = |objects: &[&[u8]]| {
        let batch = json::decode_objects(
            Target {
                stream,
                names,
                unknown,
            },
            objects,
        )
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

/// Weighs the objects for one stream.
pub struct Scales<'a> {
    stream: &'a Stream,
    names: Names,
    row_width: usize,
    /// The most columns that one part of an object fills.
    copies: usize,
    has_exponents: bool,
}

impl<'a> Scales<'a> {
    /// The scales for this stream.
    pub fn new(stream: &'a Stream) -> Self {
        let names = names_in_topic(stream);
        Self {
            stream,
            copies: names.most_copies(),
            names,
            row_width: row_width(stream),
            has_exponents: (stream.columns.iter())
                .any(|it| matches!(it.ty, Type::Numeric | Type::Jsonb)),
        }
    }

    /// At least the room that an object takes in a batch of [`decode_objects`], if it is a good one.
    /// Padding and exponents can make that far more than its length. Above `roughly`, it is measured.
    pub fn decoded_bytes(&self, object: &[u8], roughly: usize) -> usize {
        let (stream, names, unknown) = (self.stream, &self.names, Unknown::Ignore);
        // A JSONB gains a space after each separator.
        let usual = self.row_width + object.len() * 3 / 2 * self.copies;
        let may_have_exponent =
            |pair: &[u8]| matches!(pair, [b'0'..=b'9' | b'.', b'e' | b'E'] | b"\\u");
        let may_swell = self.has_exponents && object.windows(2).any(may_have_exponent);
        if usual <= roughly && !may_swell {
            return usual;
        }
        let arrays = json::decode_objects(
            Target {
                stream,
                names,
                unknown,
            },
            &[object],
        )
        .unwrap_or_default();
        let lengths = arrays.iter().filter_map(|it| {
            let texts = it.as_string_opt::<i32>().map(|it| it.values().len());
            texts.or_else(|| Some(it.as_binary_opt::<i32>()?.values().len()))
        });
        let text_bytes: usize = lengths.sum();
        object.len().max(self.row_width + text_bytes)
    }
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
    let remedy = match stream.mapping.paths.get(name) {
        Some(path) => format!("that one is read from the field {}", path.join(".")),
        None => "add unknown=ignore, or give it a column with the option fields".into(),
    };
    let error = Rejection::invalid(format!("expected a column of {} ({names})", stream.name));
    error.in_column(name).with_remedy(remedy)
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
