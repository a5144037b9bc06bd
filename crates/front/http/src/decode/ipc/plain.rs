//! Reads the commonest small body without making Arrow arrays, which would cost more than its values.
//!
//! A body is *plain* if it has one uncompressed batch, with every column of a stream in that column's own type.
//! This reader only ever accepts. It leaves whatever else it meets to the general one, which must give the
//! same records for a plain body, and which alone says what is wrong with a bad one.

use arrow::datatypes::{DataType, SchemaRef, TimeUnit};
use bytes::Bytes;
use skewproof_input::{RawColumns, RawValues};
use skewproof_query::{Stream, Type, Value};

use super::schema::SourceColumn;
use super::{Header, Messages};

/// Many buffers may name the same bytes, so a body's size does not bound its values.
const MAX_VALUES: usize = 32 << 10;
const MAX_TEXT_BYTES: usize = 256 << 10;

/// Where a column is among a batch's fields and buffers.
#[derive(Clone, Copy)]
pub struct Place {
    node: usize,
    buffer: usize,
}

/// The place of each of the stream's columns, if bodies with these fields can be plain.
pub fn places(stream: &Stream, fields: &[(usize, SourceColumn)]) -> Option<Vec<Place>> {
    if stream.table.is_some() || !stream.lengths.is_empty() || !stream.mapping.paths.is_empty() {
        return None;
    }
    let (mut places, mut buffer) = (vec![None; stream.columns.len()], 0);
    for (node, (column, source)) in fields.iter().enumerate() {
        let buffers = match (stream.columns[*column].ty, &source.values) {
            _ if source.keys.is_some() => return None,
            (Type::Text, DataType::Utf8) => 3,
            (Type::Boolean, DataType::Boolean)
            | (Type::Int, DataType::Int32)
            | (Type::BigInt, DataType::Int64)
            | (Type::Double, DataType::Float64)
            | (Type::Date, DataType::Date32)
            | (
                Type::Timestamp | Type::TimestampTz,
                DataType::Timestamp(TimeUnit::Microsecond, _),
            ) => 2,
            _ => return None,
        };
        places[*column] = Some(Place { node, buffer });
        buffer += buffers;
    }
    places.into_iter().collect()
}

/// The columns of `body`, if it is plain, valid, and has some records. `schema` is the stream's.
pub fn decode(
    (stream, schema): (&Stream, &SchemaRef),
    usual: &Header,
    body: &Bytes,
) -> Option<RawColumns> {
    let places = (usual.places.as_ref()).filter(|_| body.starts_with(&usual.bytes))?;
    let mut messages = Messages {
        body,
        position: usual.bytes.len(),
    };
    let (message, bytes) = messages.next().ok()??;
    let batch = (message.header_as_record_batch()).filter(|it| it.compression().is_none())?;
    let rows = usize::try_from(batch.length()).ok()?;
    if !(1..=MAX_VALUES / places.len().max(1)).contains(&rows) || messages.next().ok()?.is_some() {
        return None;
    }
    let (nodes, buffers) = (batch.nodes()?, batch.buffers()?);
    let buffer = |index: usize| {
        let place = (index < buffers.len()).then(|| buffers.get(index))?;
        let rest = bytes.get(usize::try_from(place.offset()).ok()?..)?;
        rest.get(..usize::try_from(place.length()).ok()?)
    };
    let (mut columns, mut text_bytes) = (RawColumns::new(schema.clone(), rows), 0);
    for (column, place) in stream.columns.iter().zip(places) {
        let node = (place.node < nodes.len()).then(|| nodes.get(place.node))?;
        let (validity, first) = (buffer(place.buffer)?, buffer(place.buffer + 1)?);
        let validity = match node.null_count() > 0 {
            true => Some(validity.get(..rows.div_ceil(8))?),
            false => None,
        };
        let (narrow, wide) = (first.as_chunks().0, first.as_chunks().0);
        let values = match column.ty {
            _ if node.length() != batch.length() => return None,
            Type::Boolean => RawValues::Bits(first.get(..rows.div_ceil(8))?),
            Type::Int => RawValues::Narrow(narrow.get(..rows)?),
            Type::BigInt | Type::Double => RawValues::Wide(wide.get(..rows)?),
            Type::Date => {
                let days = narrow.get(..rows)?;
                in_calendar(days.iter().map(|it| i32::from_le_bytes(*it)), Value::Date)?;
                RawValues::Narrow(days)
            }
            Type::Timestamp | Type::TimestampTz => {
                let times = wide.get(..rows)?;
                let micros = times.iter().map(|it| i64::from_le_bytes(*it));
                in_calendar(micros, Value::Timestamp)?;
                RawValues::Wide(times)
            }
            _ => {
                let (offsets, all) = (narrow.get(..=rows)?, buffer(place.buffer + 2)?);
                text_bytes += all.len();
                let all = (text_bytes <= MAX_TEXT_BYTES).then_some(all)?;
                RawValues::Texts(offsets, texts(offsets, all)?)
            }
        };
        if columns.add(validity, values) && !column.nullable {
            return None;
        }
    }
    Some(columns)
}

fn in_calendar<T: Ord>(
    times: impl Iterator<Item = T> + Clone,
    value: fn(T) -> Value,
) -> Option<()> {
    let ends = [times.clone().min()?, times.max()?];
    (ends.into_iter().all(|it| value(it).is_in_calendar())).then_some(())
}

/// The bytes that `offsets` cover, if they divide them into texts that a column can hold.
fn texts<'a>(offsets: &[[u8; 4]], all: &'a [u8]) -> Option<&'a [u8]> {
    let offsets = offsets.iter().map(|it| u32::from_le_bytes(*it) as usize);
    let all = (str::from_utf8(all).ok()).filter(|it| !it.contains('\0'))?;
    let covered = offsets.clone().next()?..offsets.clone().next_back()?;
    let is_valid = offsets.clone().is_sorted() && { offsets }.all(|it| all.is_char_boundary(it));
    is_valid.then(|| &all.as_bytes()[covered])
}
