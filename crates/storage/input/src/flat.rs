//! A request's values in one buffer, which is how a small request waits for its entry.
//!
//! As Arrow arrays it is some forty allocations. They would be made on one core, and read and freed on
//! another, which costs several times as much as copying the values while they are still in the cache.
//!
//! The columns follow each other. Each has its count of NULLs, a bit for each row if there are any, and
//! then its values. Booleans are bits too, and texts have a length for each row. Other types have one
//! word for each row that is not NULL, and decimals two runs of those.

use arrow::array::{Array, ArrowPrimitiveType, AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type, TimeUnit,
    TimestampMicrosecondType,
};

use crate::Malformed;
use crate::column::text_of;

pub const WORD_BITS: usize = i64::BITS as usize;

#[derive(Clone)]
pub struct Flat {
    pub rows: usize,
    pub words: Vec<i64>,
    pub text: Vec<u8>,
}

impl Flat {
    pub fn with_room(rows: usize, columns: usize) -> Self {
        let words = columns * (rows + 1 + rows.div_ceil(WORD_BITS));
        Self {
            rows,
            words: Vec::with_capacity(words.min(crate::MAX_RECORDS_BYTES / 8)),
            text: Vec::new(),
        }
    }

    pub fn new(batch: &RecordBatch) -> Result<Self, Malformed> {
        let mut flat = Self::with_room(batch.num_rows(), batch.num_columns());
        (batch.columns().iter()).try_for_each(|array| flat.add_column(array.as_ref()))?;
        Ok(flat)
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader {
            rows: self.rows,
            present: self.rows,
            words: &self.words,
            text: &self.text,
        }
    }

    fn add_column(&mut self, array: &dyn Array) -> Result<(), Malformed> {
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        (self.words).push(nulls.map_or(0, |nulls| nulls.null_count() as i64));
        if let Some(nulls) = nulls {
            self.add_bits(nulls.inner());
        }
        match array.data_type() {
            DataType::Null => {}
            DataType::Boolean => self.add_bits(array.as_boolean().values()),
            DataType::Utf8 => {
                let strings = array.as_string::<i32>();
                (self.words).extend(strings.offsets().lengths().map(|length| length as i64));
                self.text.extend_from_slice(text_of(strings));
            }
            DataType::Binary => {
                for value in array
                    .as_binary::<i32>()
                    .iter()
                    .map(Option::unwrap_or_default)
                {
                    self.words.push(value.len() as i64);
                    self.text.extend_from_slice(value);
                }
            }
            DataType::Int32 => self.add_present::<Int32Type>(array, i64::from),
            DataType::Int64 => self.add_present::<Int64Type>(array, |value| value),
            DataType::Float64 => self.add_present::<Float64Type>(array, |it| it.to_bits() as i64),
            DataType::Date32 => self.add_present::<Date32Type>(array, i64::from),
            DataType::Timestamp(TimeUnit::Microsecond, _) => {
                self.add_present::<TimestampMicrosecondType>(array, |micros| micros);
            }
            DataType::Decimal128(..) => {
                let high =
                    |digits: i128| (digits.wrapping_sub((digits as i64).into()) >> 64) as i64;
                self.add_present::<Decimal128Type>(array, |digits| digits as i64);
                self.add_present::<Decimal128Type>(array, high);
            }
            other => return Err(Malformed(format!("no stream has a column of {other}"))),
        }
        Ok(())
    }

    fn add_bits(&mut self, bits: &BooleanBuffer) {
        let (chunks, count) = (bits.bit_chunks(), self.rows.div_ceil(WORD_BITS));
        (self.words).extend(chunks.iter_padded().take(count).map(u64::cast_signed));
    }

    fn add_present<T: ArrowPrimitiveType>(
        &mut self,
        array: &dyn Array,
        word: impl Fn(T::Native) -> i64,
    ) {
        let array = array.as_primitive::<T>();
        let values = array.values();
        match array.nulls().filter(|nulls| nulls.null_count() > 0) {
            Some(nulls) => (self.words).extend(nulls.valid_indices().map(|row| word(values[row]))),
            None => self.words.extend(values.iter().map(|&value| word(value))),
        }
    }
}

/// What is left of a [`Flat`]. Each column must be begun, and then read as its type requires.
pub struct Reader<'a> {
    pub rows: usize,
    /// The rows that are not NULL in the column that has been begun.
    present: usize,
    words: &'a [i64],
    text: &'a [u8],
}

impl<'a> Reader<'a> {
    /// Returns whether the next column has any NULL. If so, its validity must be read first.
    pub fn begin_column(&mut self) -> bool {
        self.present = self.rows - self.take(1)[0] as usize;
        self.present < self.rows
    }

    pub fn validity(&mut self, out: &mut BooleanBufferBuilder) {
        match self.present < self.rows {
            true => self.bits(out),
            false => out.append_n(self.rows, true),
        }
    }

    pub fn bits(&mut self, out: &mut BooleanBufferBuilder) {
        let words = self.take(self.rows.div_ceil(WORD_BITS));
        for (word, first) in words.iter().zip((0..).step_by(WORD_BITS)) {
            out.append_packed_range(0..WORD_BITS.min(self.rows - first), &word.to_le_bytes());
        }
    }

    /// A word for each row that is not NULL.
    pub fn present(&mut self) -> &'a [i64] {
        self.take(self.present)
    }

    /// Each row's length, and the bytes of them all.
    pub fn texts(&mut self) -> (&'a [i64], &'a [u8]) {
        let (lengths, text);
        lengths = self.take(self.rows);
        (text, self.text) = self.text.split_at(lengths.iter().sum::<i64>() as usize);
        (lengths, text)
    }

    fn take(&mut self, count: usize) -> &'a [i64] {
        let taken;
        (taken, self.words) = self.words.split_at(count);
        taken
    }
}
