//! One column of an entry. Every length is checked before Arrow sees it.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BinaryArray, BooleanArray, BooleanBufferBuilder,
    Decimal128Array, NullArray, PrimitiveArray, StringArray,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{
    DataType, Date32Type, Field, Float64Type, Int32Type, Int64Type, TimeUnit,
    TimestampMicrosecondType,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::{Allowance, Block};
use crate::flat::Reader;
use crate::words::Words;
use crate::{Malformed, readings};

/// One encoded column. `B` is an owned buffer when the column is written, and a slice of the entry
/// when it is read.
#[derive(Serialize, Deserialize)]
pub struct Column<'a, B> {
    name: &'a str,
    nullable: bool,
    /// A bit for each row, clear where it is NULL. Absent if none is.
    validity: Option<Block<B>>,
    values: Values<B>,
}

/// Booleans and texts have a value for every row, and the others only for rows that are not NULL.
#[derive(Serialize, Deserialize)]
enum Values<B> {
    Boolean(Block<B>),
    Text {
        lengths: Words<B>,
        text: Block<B>,
    },
    Int(Words<B>),
    BigInt(Words<B>),
    Double(Words<B>),
    Date(Words<B>),
    Timestamp(Words<B>),
    /// The digits are `low + (high << 64)`, both signed, so `high` is mostly zero.
    Decimal {
        precision: u8,
        scale: i8,
        low: Words<B>,
        high: Words<B>,
    },
    TimestampTz(Words<B>),
    /// The serialized values of a NUMERIC without a precision.
    Binary {
        lengths: Words<B>,
        bytes: Block<B>,
    },
    /// It only keeps the place of a column that has been dropped.
    Absent,
    /// Doubles, each of which is `digits / 10^decimals`.
    Reading {
        decimals: u8,
        digits: Words<B>,
    },
}

/// The bytes that `array` takes before compression.
pub fn bytes(array: &dyn Array) -> usize {
    let rows = array.len();
    let values = match array.as_string_opt::<i32>() {
        Some(strings) => 4 * rows + text_of(strings).len(),
        None if let Some(values) = array.as_binary_opt::<i32>() => {
            4 * rows + values.offsets().lengths().sum::<usize>()
        }
        None => array
            .data_type()
            .primitive_width()
            .map_or(rows.div_ceil(8), |width| width * rows),
    };
    values + rows.div_ceil(8)
}

pub fn text_of(strings: &StringArray) -> &[u8] {
    let offsets = strings.offsets();
    &strings.values()[offsets[0] as usize..offsets[strings.len()] as usize]
}

impl<'a> Column<'a, Bytes> {
    pub fn absent() -> Self {
        Self {
            name: "",
            nullable: true,
            validity: None,
            values: Values::Absent,
        }
    }

    /// Encodes the next column of each of `parts`, which all have the type of `field`.
    pub fn encode(field: &'a Field, parts: &mut [Reader]) -> Result<Self, Malformed> {
        let has_nulls = (parts.iter_mut()).fold(false, |any, part| any | part.begin_column());
        let validity = has_nulls.then(|| {
            let mut bits = BooleanBufferBuilder::new(0);
            parts.iter_mut().for_each(|part| part.validity(&mut bits));
            Block::new(bits.as_slice())
        });
        let values = match field.data_type() {
            // One with a name has been passed over, and packing it would lose its values.
            DataType::Null if field.name().is_empty() => Values::Absent,
            data_type => Values::encode(data_type, parts)?,
        };
        Ok(Self {
            name: field.name(),
            nullable: field.is_nullable(),
            validity,
            values,
        })
    }
}

impl Column<'_, &[u8]> {
    /// About the memory that its `rows` values take once decoded, found without decoding them.
    pub fn decoded_bytes(&self, rows: usize) -> usize {
        match &self.values {
            Values::Boolean(_) => rows.div_ceil(8),
            Values::Text { text: bytes, .. } | Values::Binary { bytes, .. } => {
                4 * rows + bytes.expanded_bytes()
            }
            Values::Int(_) | Values::Date(_) => 4 * rows,
            Values::BigInt(_)
            | Values::Double(_)
            | Values::Reading { .. }
            | Values::Timestamp(_)
            | Values::TimestampTz(_) => 8 * rows,
            Values::Decimal { .. } => 16 * rows,
            Values::Absent => 0,
        }
    }

    /// Skips decoding, and returns a placeholder so that later columns keep their indexes.
    pub fn pass_over(self, rows: usize) -> (Field, ArrayRef) {
        let field = Field::new(self.name, DataType::Null, true);
        (field, Arc::new(NullArray::new(rows)))
    }

    pub fn decode(
        self,
        rows: usize,
        allowance: &mut Allowance,
    ) -> Result<(Field, ArrayRef), Malformed> {
        let validity = self.validity.map(|block| bits(&block, rows, allowance));
        let nulls = validity.transpose()?.map(NullBuffer::new);
        let array = self.values.decode(Rows {
            count: rows,
            nulls,
            allowance,
        })?;
        Ok((
            Field::new(self.name, array.data_type().clone(), self.nullable),
            array,
        ))
    }
}

impl Values<Bytes> {
    fn encode(data_type: &DataType, parts: &mut [Reader]) -> Result<Self, Malformed> {
        Ok(match *data_type {
            DataType::Boolean => {
                let mut bits = BooleanBufferBuilder::new(0);
                parts.iter_mut().for_each(|part| part.bits(&mut bits));
                Self::Boolean(Block::new(bits.as_slice()))
            }
            DataType::Utf8 => {
                let (lengths, text) = texts(parts);
                Self::Text { lengths, text }
            }
            DataType::Binary => {
                let (lengths, bytes) = texts(parts);
                Self::Binary { lengths, bytes }
            }
            DataType::Int32 => Self::Int(words(parts)),
            DataType::Int64 => Self::BigInt(words(parts)),
            DataType::Float64 => {
                let bits = present(parts);
                match readings::to_digits(&bits) {
                    Some((decimals, digits)) => Self::Reading {
                        decimals,
                        digits: Words::encode(&digits),
                    },
                    None => Self::Double(Words::encode(&bits)),
                }
            }
            DataType::Date32 => Self::Date(words(parts)),
            DataType::Timestamp(TimeUnit::Microsecond, None) => Self::Timestamp(words(parts)),
            DataType::Timestamp(TimeUnit::Microsecond, Some(_)) => Self::TimestampTz(words(parts)),
            DataType::Decimal128(precision, scale) => Self::Decimal {
                precision,
                scale,
                low: words(parts),
                high: words(parts),
            },
            _ => return Err(Malformed(format!("no stream has a column of {data_type}"))),
        })
    }
}

impl Values<&[u8]> {
    fn decode(&self, mut rows: Rows) -> Result<ArrayRef, Malformed> {
        match self {
            Self::Boolean(block) => Ok(Arc::new(BooleanArray::new(
                bits(block, rows.count, rows.allowance)?,
                rows.nulls,
            ))),
            Self::Text { lengths, text }
            | Self::Binary {
                lengths,
                bytes: text,
            } => {
                let lengths = lengths.decode(rows.count, rows.allowance)?;
                let lengths = lengths.iter().map(|&length| length as u32 as usize);
                let text = text.expand(rows.allowance)?;
                expect_length(text.len(), lengths.clone().sum())?;
                let offsets = OffsetBuffer::from_lengths(lengths);
                let array =
                    match self {
                        Self::Text { .. } => StringArray::try_new(offsets, text, rows.nulls)
                            .map(|it| Arc::new(it) as _),
                        _ => BinaryArray::try_new(offsets, text, rows.nulls)
                            .map(|it| Arc::new(it) as _),
                    };
                array.map_err(Malformed::new)
            }
            Self::Absent => Ok(Arc::new(NullArray::new(rows.count))),
            Self::Int(words) => rows.array::<Int32Type>(words, |word| word as i32),
            Self::BigInt(words) => rows.array::<Int64Type>(words, |word| word),
            Self::Double(words) => {
                rows.array::<Float64Type>(words, |word| f64::from_bits(word as u64))
            }
            Self::Reading { decimals, digits } => {
                rows.array::<Float64Type>(digits, readings::from_digits(*decimals))
            }
            Self::Date(words) => rows.array::<Date32Type>(words, |word| word as i32),
            Self::Timestamp(words) => rows.array::<TimestampMicrosecondType>(words, |word| word),
            Self::TimestampTz(words) => {
                let micros = rows.words(words)?.into();
                let array = PrimitiveArray::<TimestampMicrosecondType>::new(micros, rows.nulls);
                Ok(Arc::new(array.with_timezone_utc()))
            }
            Self::Decimal {
                precision,
                scale,
                low,
                high,
            } => {
                let halves = rows.words(low)?.into_iter().zip(rows.words(high)?);
                let digits =
                    halves.map(|(low, high)| i128::from(low).wrapping_add(i128::from(high) << 64));
                let array = Decimal128Array::new(digits.collect(), rows.nulls);
                Ok(Arc::new(
                    array.with_data_type(DataType::Decimal128(*precision, *scale)),
                ))
            }
        }
    }
}

fn words(parts: &mut [Reader]) -> Words<Bytes> {
    Words::encode(&present(parts))
}

/// The values that are not NULL.
fn present<'a>(parts: &mut [Reader<'a>]) -> Cow<'a, [i64]> {
    if let [only] = parts {
        return only.present().into();
    }
    let mut words = Vec::with_capacity(parts.iter().map(|part| part.rows).sum());
    (parts.iter_mut()).for_each(|part| words.extend_from_slice(part.present()));
    words.into()
}

fn texts(parts: &mut [Reader]) -> (Words<Bytes>, Block<Bytes>) {
    let (lengths, texts): (Vec<_>, Vec<_>) = parts.iter_mut().map(Reader::texts).unzip();
    (
        Words::encode(&lengths.concat()),
        Block::new(&texts.concat()),
    )
}

/// The rows of a column that is being decoded.
struct Rows<'a> {
    count: usize,
    nulls: Option<NullBuffer>,
    allowance: &'a mut Allowance,
}

impl Rows<'_> {
    /// A word for every row, zero where it is NULL.
    fn words(&mut self, words: &Words<&[u8]>) -> Result<Vec<i64>, Malformed> {
        let Some(nulls) = &self.nulls else {
            return words.decode(self.count, self.allowance);
        };
        self.allowance.spend(8 * nulls.null_count())?;
        let present = words.decode(self.count - nulls.null_count(), self.allowance)?;
        let mut spread = vec![0; self.count];
        for (row, word) in nulls.valid_indices().zip(present) {
            spread[row] = word;
        }
        Ok(spread)
    }

    fn array<T: ArrowPrimitiveType>(
        mut self,
        words: &Words<&[u8]>,
        value: impl Fn(i64) -> T::Native,
    ) -> Result<ArrayRef, Malformed> {
        let values: Vec<_> = self.words(words)?.into_iter().map(value).collect();
        Ok(Arc::new(PrimitiveArray::<T>::new(
            values.into(),
            self.nulls,
        )))
    }
}

fn bits(
    block: &Block<&[u8]>,
    rows: usize,
    allowance: &mut Allowance,
) -> Result<BooleanBuffer, Malformed> {
    let bytes = block.expand(allowance)?;
    expect_length(bytes.len(), rows.div_ceil(8))?;
    Ok(BooleanBuffer::new(bytes, 0, rows))
}

fn expect_length(found: usize, expected: usize) -> Result<(), Malformed> {
    if found == expected {
        return Ok(());
    }
    Err(Malformed(format!(
        "a column has {found} bytes where {expected} belong"
    )))
}
