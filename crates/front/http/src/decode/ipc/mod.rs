//! Arrow's IPC stream, for flat columns.
//!
//! Arrow's own reader trusts the lengths in a stream: a wrong one makes it panic or allocate
//! without limit, and either ends the process. This reader takes only the verified metadata from
//! that library, and checks each length before it is used. Aligned values are not copied.

mod arrays;
mod lz4;
pub mod plain;
mod schema;

use std::borrow::Cow;
use std::fmt::Display;
use std::sync::OnceLock;

use arrow::array::{Array, ArrayRef, new_empty_array, new_null_array};
use arrow::buffer::Buffer;
use arrow::compute::concat;
use arrow::ipc::{self, Endianness, Message};
use bytes::Bytes;
use skewproof_columnar::{PANDAS_KEY, RangeIndex};
use skewproof_query::Stream;

use self::arrays::{Allowance, Arrays};
use self::schema::SourceColumn;
use super::convert::convert;
use super::{match_header, max_rows, too_many_records};
use crate::Rejection;

const CONTINUATION: [u8; 4] = [0xff; 4];
const MAX_USUAL_HEADER_BYTES: usize = 64 << 10;
/// What an expanded array may hold besides twice the size of its values.
const MAX_EXCESS_BYTES: usize = 4 << 10;

/// A stream's first message, and what it was found to say.
#[derive(Clone)]
pub struct Header {
    bytes: Box<[u8]>,
    /// For each field, the stream's column that it fills, and how it is laid out.
    fields: Vec<(usize, SourceColumn)>,
    /// Present if a body with it may be [`plain`].
    places: Option<Vec<plain::Place>>,
}

/// Decodes an IPC stream. `usual` caches the first valid header, so that an identical one need not
/// be parsed again.
pub fn decode(
    stream: &Stream,
    usual: &OnceLock<Header>,
    body: &Bytes,
) -> Result<Vec<ArrayRef>, Rejection> {
    let header = match usual.get().filter(|usual| body.starts_with(&usual.bytes)) {
        Some(usual) => Cow::Borrowed(usual),
        None => Cow::Owned(Header::read(stream, body)?),
    };
    if header.bytes.len() <= MAX_USUAL_HEADER_BYTES {
        usual.get_or_init(|| Header::clone(&header));
    }
    let mut messages = Messages {
        body,
        position: header.bytes.len(),
    };
    let mut reader = Reader::new(stream, &header);
    while let Some((message, buffers)) = messages.next()? {
        if let Some(batch) = message.header_as_record_batch() {
            reader.read_batch(batch, &buffers)?;
        } else if let Some(dictionary) = message.header_as_dictionary_batch() {
            reader.read_dictionary(dictionary, &buffers)?;
        } else {
            return Err(malformed("a message is neither a batch nor a dictionary"));
        }
    }
    reader.finish()
}

/// Whether a body has a field that is nested, is a UUID's bytes, `is_passed_over`, or is JSON and `fills_number`, or else
/// a column that is only in its metadata. This reader takes none.
pub fn has_more_than_columns(
    usual: &OnceLock<Header>,
    body: &Bytes,
    is_passed_over: impl Fn(&str) -> bool,
    fills_number: impl Fn(&str) -> bool,
) -> bool {
    if usual.get().is_some_and(|it| body.starts_with(&it.bytes)) {
        return false;
    }
    let first = Messages { body, position: 0 }.next().ok().flatten();
    let schema = first.and_then(|it| it.0.header_as_schema());
    let metadata = schema
        .and_then(|it| it.custom_metadata())
        .into_iter()
        .flatten();
    let mut frames = metadata.filter(|it| it.key() == Some(PANDAS_KEY));
    if frames.any(|it| it.value().and_then(RangeIndex::parse).is_some()) {
        return true;
    }
    schema
        .and_then(|it| it.fields())
        .into_iter()
        .flatten()
        .any(|it| {
            let name = it.name().unwrap_or_default();
            it.children().is_some_and(|it| !it.is_empty())
                || it.type_type() == ipc::Type::FixedSizeBinary
                || is_passed_over(name)
                || (extension_of(it) == Some(super::extensions::JSON) && fills_number(name))
        })
}

fn extension_of(field: ipc::Field<'_>) -> Option<&str> {
    let mut metadata = field.custom_metadata().into_iter().flatten();
    (metadata.find(|it| it.key() == Some(super::extensions::NAME_KEY)))?.value()
}

fn malformed(reason: impl Display) -> Rejection {
    Rejection::invalid(format!("expected an Arrow IPC stream, but {reason}"))
}

fn length(claimed: i64) -> Result<usize, Rejection> {
    claimed
        .try_into()
        .map_err(|_| malformed("a length is negative"))
}

/// Copies an array that uses little of its buffers. The gateway's budgets count only bodies and
/// values, so a tiny compressed body could otherwise hold megabytes for as long as the log is slow.
pub fn without_excess(array: ArrayRef) -> Result<ArrayRef, Rejection> {
    let used = array.to_data().get_slice_memory_size().map_err(malformed)?;
    if array.get_buffer_memory_size() <= 2 * used + MAX_EXCESS_BYTES {
        return Ok(array);
    }
    // `concat` does not copy a single array, so an empty one is added.
    concat(&[&array, &array.slice(0, 0)]).map_err(malformed)
}

/// Splits a stream into messages, each with the bytes of its buffers.
struct Messages<'a> {
    body: &'a Bytes,
    position: usize,
}

impl<'a> Messages<'a> {
    fn next(&mut self) -> Result<Option<(Message<'a>, Buffer)>, Rejection> {
        // The format lets a stream end without its end marker.
        if self.position == self.body.len() {
            return Ok(None);
        }
        let mut prefix = self.take(4)?;
        if prefix == CONTINUATION {
            prefix = self.take(4)?;
        }
        let metadata_bytes = u32::from_le_bytes([prefix[0], prefix[1], prefix[2], prefix[3]]);
        if metadata_bytes == 0 {
            let ended = self.position == self.body.len();
            return ended
                .then_some(None)
                .ok_or_else(|| malformed("bytes follow its end"));
        }
        let message = ipc::root_as_message(self.take(metadata_bytes as usize)?);
        let message = message.map_err(|_| malformed("a message is damaged"))?;
        let buffers = self.take(length(message.bodyLength())?)?;
        Ok(Some((message, self.body.slice_ref(buffers).into())))
    }

    fn take(&mut self, bytes: usize) -> Result<&'a [u8], Rejection> {
        let taken = self.body[self.position..]
            .get(..bytes)
            .ok_or_else(|| malformed("it is cut short"))?;
        self.position += bytes;
        Ok(taken)
    }
}

impl Header {
    fn read(stream: &Stream, body: &Bytes) -> Result<Self, Rejection> {
        let mut messages = Messages { body, position: 0 };
        let schema = messages
            .next()?
            .and_then(|(message, _)| message.header_as_schema());
        let schema = schema.ok_or_else(|| malformed("it does not start with a schema"))?;
        if schema.endianness() != Endianness::Little {
            return Err(malformed("it is not little-endian"));
        }
        let declared = schema.fields().unwrap_or_default();
        let header = match_header(
            stream,
            declared
                .iter()
                .map(|field| field.name().unwrap_or_default()),
        )?;
        let field = |(field, column): (ipc::Field, usize)| {
            let mismatch = |found| Rejection::mismatch(&stream.columns[column], found).at_row(0);
            super::extensions::check(extension_of(field)).map_err(mismatch)?;
            let unsupported = || format!("an unsupported kind of {:?} array", field.type_type());
            let source = SourceColumn::of(field).ok_or_else(|| mismatch(unsupported()));
            source.map(|it| (column, it))
        };
        let fields: Vec<_> = declared
            .iter()
            .zip(header)
            .map(field)
            .collect::<Result<_, _>>()?;
        Ok(Self {
            bytes: body[..messages.position].into(),
            places: plain::places(stream, &fields),
            fields,
        })
    }
}

struct Reader<'a> {
    stream: &'a Stream,
    fields: Vec<Field<'a>>,
    rows: usize,
    allowance: Allowance,
}

struct Field<'a> {
    /// The stream's column that it fills.
    column: usize,
    source: &'a SourceColumn,
    dictionary: Option<ArrayRef>,
    /// The array of the first batch, which is usually the only one, and those of the others.
    first: Option<ArrayRef>,
    later: Vec<ArrayRef>,
}

impl<'a> Reader<'a> {
    fn new(stream: &'a Stream, header: &'a Header) -> Self {
        let fields = header.fields.iter().map(|(column, source)| Field {
            column: *column,
            source,
            dictionary: None,
            first: None,
            later: Vec::new(),
        });
        Self {
            stream,
            fields: fields.collect(),
            rows: 0,
            allowance: Allowance::new(),
        }
    }

    fn read_batch(&mut self, batch: ipc::RecordBatch, buffers: &Buffer) -> Result<(), Rejection> {
        let mut arrays = Arrays::new(batch, buffers, &mut self.allowance)?;
        self.rows += arrays.rows();
        if self.rows > max_rows(self.stream) {
            return Err(too_many_records());
        }
        for field in &mut self.fields {
            let array = match &field.source.keys {
                None => arrays.next(&field.source.values),
                Some((_, keys)) => {
                    let none = || new_empty_array(&field.source.decoded());
                    arrays.next_by_key(keys, &field.dictionary.clone().unwrap_or_else(none))
                }
            };
            let name = &self.stream.columns[field.column].name;
            let mut array = array.map_err(|error| error.in_column(name))?;
            if batch.compression().is_some() {
                array = without_excess(array)?;
            }
            match field.first {
                None => field.first = Some(array),
                Some(_) => field.later.push(array),
            }
        }
        Ok(())
    }

    fn read_dictionary(
        &mut self,
        dictionary: ipc::DictionaryBatch,
        buffers: &Buffer,
    ) -> Result<(), Rejection> {
        let batch = dictionary
            .data()
            .ok_or_else(|| malformed("a dictionary has no values"))?;
        for field in &mut self.fields {
            if field
                .source
                .keys
                .as_ref()
                .is_none_or(|(id, _)| *id != dictionary.id())
            {
                continue;
            }
            let mut values =
                Arrays::new(batch, buffers, &mut self.allowance)?.next(&field.source.values)?;
            if let Some(earlier) = field.dictionary.take().filter(|_| dictionary.isDelta()) {
                self.allowance.spend(
                    earlier
                        .to_data()
                        .get_slice_memory_size()
                        .map_err(malformed)?,
                )?;
                values = concat(&[&earlier, &values]).map_err(malformed)?;
            }
            field.dictionary = Some(values);
        }
        Ok(())
    }

    fn finish(mut self) -> Result<Vec<ArrayRef>, Rejection> {
        let (mut arrays, mut bytes) = (Vec::with_capacity(self.stream.columns.len()), 0);
        for (index, column) in self.stream.columns.iter().enumerate() {
            let field = self.fields.iter_mut().find(|field| field.column == index);
            let parts = field.and_then(|field| Some((field.first.take()?, &field.later[..])));
            arrays.push(match parts {
                None => new_null_array(&column.ty.arrow(), self.rows),
                Some((only, [])) => convert(only, column, self.stream)?,
                Some((first, later)) => {
                    let parts = std::iter::once(&first).chain(later);
                    let parts: Vec<&dyn Array> = parts.map(AsRef::as_ref).collect();
                    convert(concat(&parts).map_err(malformed)?, column, self.stream)?
                }
            });
            // Each column may have grown up to the limit as it was converted.
            bytes += arrays[index]
                .to_data()
                .get_slice_memory_size()
                .map_err(malformed)?;
            if bytes > 4 * skewproof_input::MAX_RECORDS_BYTES {
                return Err(super::too_many_records());
            }
        }
        Ok(arrays)
    }
}
