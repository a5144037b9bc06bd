//! One column of an entry. Every length is checked before Arrow sees it.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, StringArray,
    make_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Field, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::block::{Allowance, Block};

#[derive(Serialize, Deserialize)]
pub struct Column {
    name: String,
    nullable: bool,
    /// A bit for each row, clear where it is NULL. Absent if none is.
    validity: Option<Block>,
    values: Values,
}

#[derive(Serialize, Deserialize)]
enum Values {
    Boolean(Block),
    Text { lengths: Block, text: Block },
    Fixed(Fixed, Block),
}

/// A type whose values all have one width. They are stored little-endian.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Fixed {
    Int,
    BigInt,
    Double,
    Decimal { precision: u8, scale: i8 },
    Date,
    Timestamp,
}

impl Fixed {
    fn of(data_type: &DataType) -> Result<Self, Malformed> {
        Ok(match *data_type {
            DataType::Int32 => Self::Int,
            DataType::Int64 => Self::BigInt,
            DataType::Float64 => Self::Double,
            DataType::Decimal128(precision, scale) => Self::Decimal { precision, scale },
            DataType::Date32 => Self::Date,
            DataType::Timestamp(TimeUnit::Microsecond, None) => Self::Timestamp,
            _ => return Err(Malformed(format!("no stream has a column of {data_type}"))),
        })
    }

    fn data_type(self) -> DataType {
        match self {
            Self::Int => DataType::Int32,
            Self::BigInt => DataType::Int64,
            Self::Double => DataType::Float64,
            Self::Decimal { precision, scale } => DataType::Decimal128(precision, scale),
            Self::Date => DataType::Date32,
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        }
    }

    fn width(self) -> usize {
        match self {
            Self::Int | Self::Date => 4,
            Self::BigInt | Self::Double | Self::Timestamp => 8,
            Self::Decimal { .. } => 16,
        }
    }
}

/// The bytes that `array` takes before compression.
pub fn bytes(array: &dyn Array) -> usize {
    let rows = array.len();
    let values = match array.as_string_opt::<i32>() {
        Some(strings) => 4 * rows + text_of(strings).len(),
        None => array
            .data_type()
            .primitive_width()
            .map_or(rows.div_ceil(8), |width| width * rows),
    };
    values + rows.div_ceil(8)
}

fn text_of(strings: &StringArray) -> &[u8] {
    let offsets = strings.offsets();
    &strings.values()[offsets[0] as usize..offsets[strings.len()] as usize]
}

impl Column {
    /// Encodes `parts`, which all have the type of `field`, one after another.
    pub fn encode(field: &Field, parts: &[&dyn Array]) -> Result<Self, Malformed> {
        let rows = parts.iter().map(|part| part.len()).sum();
        let validity = parts.iter().any(|part| part.null_count() > 0).then(|| {
            let mut bits = BooleanBufferBuilder::new(rows);
            for part in parts {
                match part.nulls() {
                    Some(nulls) => bits.append_buffer(nulls.inner()),
                    None => bits.append_n(part.len(), true),
                }
            }
            Block::new(bits.as_slice())
        });
        let values = Values::encode(field.data_type(), parts, rows)?;
        Ok(Self {
            name: field.name().clone(),
            nullable: field.is_nullable(),
            validity,
            values,
        })
    }

    pub fn decode(
        self,
        rows: usize,
        allowance: &mut Allowance,
    ) -> Result<(Field, ArrayRef), Malformed> {
        let validity = self.validity.map(|block| bits(&block, rows, allowance));
        let nulls = validity.transpose()?.map(NullBuffer::new);
        let array = self.values.decode(rows, nulls, allowance)?;
        Ok((
            Field::new(self.name, array.data_type().clone(), self.nullable),
            array,
        ))
    }
}

impl Values {
    fn encode(data_type: &DataType, parts: &[&dyn Array], rows: usize) -> Result<Self, Malformed> {
        Ok(match data_type {
            DataType::Boolean => {
                let mut bits = BooleanBufferBuilder::new(rows);
                for part in parts {
                    bits.append_buffer(part.as_boolean().values());
                }
                Self::Boolean(Block::new(bits.as_slice()))
            }
            DataType::Utf8 => {
                let (mut lengths, mut text) = (Vec::with_capacity(4 * rows), Vec::new());
                for strings in parts.iter().map(|part| part.as_string::<i32>()) {
                    lengths.extend(
                        strings
                            .offsets()
                            .lengths()
                            .flat_map(|n| (n as u32).to_le_bytes()),
                    );
                    text.extend_from_slice(text_of(strings));
                }
                Self::Text {
                    lengths: Block::new(&lengths),
                    text: Block::new(&text),
                }
            }
            _ => {
                let fixed = Fixed::of(data_type)?;
                let mut bytes = Vec::with_capacity(rows * fixed.width());
                for part in parts {
                    let data = part.to_data();
                    let values = &data.buffers()[0][data.offset() * fixed.width()..];
                    bytes.extend_from_slice(&values[..data.len() * fixed.width()]);
                }
                Self::Fixed(fixed, Block::new(&bytes))
            }
        })
    }

    fn decode(
        &self,
        rows: usize,
        nulls: Option<NullBuffer>,
        allowance: &mut Allowance,
    ) -> Result<ArrayRef, Malformed> {
        match self {
            Self::Boolean(block) => Ok(Arc::new(BooleanArray::new(
                bits(block, rows, allowance)?,
                nulls,
            ))),
            Self::Text { lengths, text } => {
                let lengths = lengths.expand(allowance)?;
                let text = text.expand(allowance)?;
                expect_length(lengths.len(), 4 * rows)?;
                let lengths = lengths.typed_data::<u32>().iter().map(|&n| n as usize);
                expect_length(text.len(), lengths.clone().sum())?;
                let strings =
                    StringArray::try_new(OffsetBuffer::from_lengths(lengths), text, nulls);
                Ok(Arc::new(strings.map_err(Malformed::new)?))
            }
            Self::Fixed(fixed, block) => {
                let values = block.expand(allowance)?;
                expect_length(values.len(), rows * fixed.width())?;
                let data = ArrayData::builder(fixed.data_type())
                    .len(rows)
                    .add_buffer(values);
                Ok(make_array(
                    data.nulls(nulls).build().map_err(Malformed::new)?,
                ))
            }
        }
    }
}

fn bits(block: &Block, rows: usize, allowance: &mut Allowance) -> Result<BooleanBuffer, Malformed> {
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
