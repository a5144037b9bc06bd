//! The arrays of one IPC batch, built from buffers whose lengths have been checked.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, NullArray,
    PrimitiveArray, StringArray, make_array, new_null_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::compute::{CastOptions, cast_with_options, take};
use arrow::datatypes::{DataType, Float64Type, Int32Type, Int64Type, UInt32Type};
use arrow::ipc::{self, CompressionType};
use skewproof_input::MAX_RECORDS_BYTES;

use super::{length, lz4, malformed};
use crate::Rejection;
use crate::decode::too_many_records;

/// What starting a decompressor is charged as, however little it then gives.
const MIN_EXPANSION_BYTES: usize = 128;

/// The bytes that one body may still be expanded to. Compression, dictionaries, views and
/// overlapping buffers all let a few bytes stand for many.
pub struct Allowance(usize);

impl Allowance {
    pub fn new() -> Self {
        Self(3 * MAX_RECORDS_BYTES)
    }

    pub fn spend(&mut self, bytes: usize) -> Result<(), Rejection> {
        self.0 = self.0.checked_sub(bytes).ok_or_else(too_many_records)?;
        Ok(())
    }
}

/// Hands out a batch's arrays in the order of its fields.
pub struct Arrays<'a> {
    batch: ipc::RecordBatch<'a>,
    body: &'a Buffer,
    allowance: &'a mut Allowance,
    rows: usize,
    nodes_taken: usize,
    buffers_taken: usize,
    views_taken: usize,
}

impl<'a> Arrays<'a> {
    pub fn new(
        batch: ipc::RecordBatch<'a>,
        body: &'a Buffer,
        allowance: &'a mut Allowance,
    ) -> Result<Self, Rejection> {
        let rows = length(batch.length())?;
        allowance.spend(rows)?;
        Ok(Self {
            batch,
            body,
            allowance,
            rows,
            nodes_taken: 0,
            buffers_taken: 0,
            views_taken: 0,
        })
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The next array. Every kind of string comes back as `Utf8`.
    pub fn next(&mut self, data_type: &DataType) -> Result<ArrayRef, Rejection> {
        let node = self
            .batch
            .nodes()
            .and_then(|nodes| nodes.iter().nth(self.nodes_taken));
        let node = node.filter(|node| node.length() == self.batch.length());
        let has_nulls = node
            .ok_or_else(|| malformed("its columns differ in length"))?
            .null_count()
            > 0;
        self.nodes_taken += 1;
        if *data_type == DataType::Null {
            return Ok(Arc::new(NullArray::new(self.rows)));
        }
        let validity = self.buffer()?;
        let nulls = has_nulls
            .then(|| self.bits(validity))
            .transpose()?
            .map(NullBuffer::new);
        let (first, rows) = (self.buffer()?, self.rows);
        let buffers = match data_type {
            DataType::Boolean => return Ok(Arc::new(BooleanArray::new(self.bits(first)?, nulls))),
            // A writer may leave out the one offset of an empty array.
            DataType::Utf8 | DataType::LargeUtf8 if rows == 0 => {
                self.buffer()?;
                return Ok(new_null_array(&DataType::Utf8, 0));
            }
            DataType::Int32 => return numbers::<Int32Type>(&first, rows, nulls),
            DataType::Int64 => return numbers::<Int64Type>(&first, rows, nulls),
            DataType::Float64 => return numbers::<Float64Type>(&first, rows, nulls),
            DataType::Utf8 => vec![prefix(&first, 4 * (rows + 1))?, self.buffer()?],
            DataType::LargeUtf8 => vec![prefix(&first, 8 * (rows + 1))?, self.buffer()?],
            DataType::Utf8View => self.with_view_data(prefix(&first, 16 * rows)?)?,
            fixed => vec![prefix(&first, fixed.primitive_width().unwrap_or(0) * rows)?],
        };
        if *data_type == DataType::Utf8View {
            // Arrow's check reads the text of every view, so charge for that first.
            let views = buffers[0].as_chunks::<16>().0.iter();
            let lengths = views.map(|view| u128::from_le_bytes(*view) as u32 as usize);
            self.allowance.spend(lengths.sum())?;
        }
        let data = ArrayData::builder(data_type.clone())
            .len(rows)
            .nulls(nulls)
            .buffers(buffers);
        let array = make_array(
            data.align_buffers(true)
                .build()
                .map_err(|_| malformed("an array is damaged, or is not UTF-8"))?,
        );
        Ok(match data_type {
            DataType::LargeUtf8 => Arc::new(StringArray::from_iter(array.as_string::<i64>())),
            DataType::Utf8View => Arc::new(StringArray::from_iter(array.as_string_view())),
            _ => array,
        })
    }

    /// The next array, whose integers of type `keys` choose from `dictionary`.
    pub fn next_by_key(
        &mut self,
        keys: &DataType,
        dictionary: &ArrayRef,
    ) -> Result<ArrayRef, Rejection> {
        let outside = || malformed("a key is outside its dictionary");
        let strict = CastOptions {
            safe: false,
            ..CastOptions::default()
        };
        let keys = cast_with_options(&self.next(keys)?, &DataType::UInt32, &strict)
            .map_err(|_| outside())?;
        let keys = keys.as_primitive::<UInt32Type>();
        let strings = dictionary.as_string_opt::<i32>();
        for key in keys.iter().flatten().map(|key| key as usize) {
            if key >= dictionary.len() {
                return Err(outside());
            }
            self.allowance
                .spend(strings.map_or(0, |strings| strings.value(key).len()))?;
        }
        if keys.null_count() == keys.len() {
            return Ok(new_null_array(dictionary.data_type(), keys.len()));
        }
        // Arrow's `take` may follow the key under a NULL, so give each one a harmless key.
        let keys = keys.unary_opt::<_, UInt32Type>(Some);
        take(dictionary, &keys, None).map_err(malformed)
    }

    fn with_view_data(&mut self, views: Buffer) -> Result<Vec<Buffer>, Rejection> {
        let count = self
            .batch
            .variadicBufferCounts()
            .and_then(|counts| counts.iter().nth(self.views_taken));
        self.views_taken += 1;
        let mut buffers = vec![views];
        for _ in 0..count.ok_or_else(|| malformed("a view has no count of buffers"))? {
            buffers.push(self.buffer()?);
        }
        Ok(buffers)
    }

    fn bits(&self, buffer: Buffer) -> Result<BooleanBuffer, Rejection> {
        Ok(BooleanBuffer::new(
            prefix(&buffer, self.rows.div_ceil(8))?,
            0,
            self.rows,
        ))
    }

    fn buffer(&mut self) -> Result<Buffer, Rejection> {
        let place = self
            .batch
            .buffers()
            .and_then(|buffers| buffers.iter().nth(self.buffers_taken));
        let place = place.ok_or_else(|| malformed("a buffer is missing"))?;
        self.buffers_taken += 1;
        let (offset, bytes) = (length(place.offset())?, length(place.length())?);
        let buffer = slice(self.body, offset, bytes)?;
        let Some(compression) = self.batch.compression().filter(|_| bytes > 0) else {
            self.allowance.spend(bytes)?;
            return Ok(buffer);
        };
        let (claimed, frame) = buffer
            .split_first_chunk()
            .ok_or_else(|| malformed("a buffer is too short"))?;
        match i64::from_le_bytes(*claimed) {
            // The writer found it not worth compressing.
            -1 => self
                .allowance
                .spend(bytes)
                .map(|()| buffer.slice(claimed.len())),
            0 => Ok(Buffer::default()),
            claimed => {
                // Many buffers may name one long frame that holds next to nothing.
                let work = length(claimed)?.max(bytes).max(MIN_EXPANSION_BYTES);
                self.allowance.spend(work)?;
                let expanded = expand(compression.codec(), frame, length(claimed)?);
                Ok(Buffer::from_vec(expanded.ok_or_else(|| {
                    malformed("a buffer does not decompress")
                })?))
            }
        }
    }
}

fn prefix(buffer: &Buffer, bytes: usize) -> Result<Buffer, Rejection> {
    slice(buffer, 0, bytes)
}

fn slice(buffer: &Buffer, offset: usize, bytes: usize) -> Result<Buffer, Rejection> {
    if offset.saturating_add(bytes) > buffer.len() {
        return Err(malformed("a buffer is too short"));
    }
    Ok(buffer.slice_with_length(offset, bytes))
}

/// The commonest arrays, built without Arrow's general checks, which cost more than a small array.
fn numbers<T: ArrowPrimitiveType>(
    values: &Buffer,
    rows: usize,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef, Rejection> {
    let mut values = prefix(values, size_of::<T::Native>() * rows)?;
    if !values.as_ptr().cast::<T::Native>().is_aligned() {
        values = Buffer::from_slice_ref(values.as_slice());
    }
    Ok(Arc::new(PrimitiveArray::<T>::new(values.into(), nulls)))
}

fn expand(codec: CompressionType, frame: &[u8], bytes: usize) -> Option<Vec<u8>> {
    match codec {
        CompressionType::ZSTD => zstd::bulk::decompress(frame, bytes).ok(),
        CompressionType::LZ4_FRAME => lz4::expand(frame, bytes),
        _ => None,
    }
}
