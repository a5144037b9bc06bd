//! Column types and streams, and how each looks in Arrow.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::expr::MAX_PRECISION;

/// The type of a column or an expression.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Type {
    /// True or false.
    Boolean,
    /// A 32-bit integer.
    Int,
    /// A 64-bit integer.
    BigInt,
    /// A 64-bit float.
    Double,
    /// An exact number. Every value of the type has exactly its scale.
    Decimal {
        /// Digits in all, at most 38.
        precision: u8,
        /// Digits after the point.
        scale: u8,
    },
    /// UTF-8, ordered by bytes.
    Text,
    /// A calendar day.
    Date,
    /// A time to the microsecond, without a zone.
    Timestamp,
}

impl Type {
    /// The Arrow type of an array of these values.
    pub fn arrow(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Int => DataType::Int32,
            Self::BigInt => DataType::Int64,
            Self::Double => DataType::Float64,
            Self::Decimal { precision, scale } => {
                DataType::Decimal128(precision, scale.cast_signed())
            }
            Self::Text => DataType::Utf8,
            Self::Date => DataType::Date32,
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        }
    }

    /// Digits after the point: zero for anything but a decimal.
    pub fn scale(self) -> u8 {
        match self {
            Self::Decimal { scale, .. } => scale,
            _ => 0,
        }
    }

    /// The most digits before the point, if this is an integer or a decimal.
    pub(crate) fn whole_digits(self) -> Option<u8> {
        match self {
            Self::Int => Some(10),
            Self::BigInt => Some(19),
            Self::Decimal { precision, scale } => Some(precision.saturating_sub(scale)),
            _ => None,
        }
    }

    /// A decimal with as many of `whole_digits` as there is room for.
    pub(crate) fn decimal(whole_digits: u8, scale: u8) -> Self {
        Self::Decimal {
            precision: whole_digits.saturating_add(scale).clamp(1, MAX_PRECISION),
            scale,
        }
    }

    pub(crate) fn is_integer(self) -> bool {
        matches!(self, Self::Int | Self::BigInt)
    }

    pub(crate) fn is_exact(self) -> bool {
        self.whole_digits().is_some()
    }

    /// Whether arithmetic takes it.
    pub fn is_number(self) -> bool {
        self.is_exact() || self == Self::Double
    }

    pub(crate) fn is_time(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp)
    }

    /// The type that both convert to without being asked.
    pub(crate) fn common(self, other: Self) -> Option<Self> {
        if self == other {
            Some(self)
        } else if self.is_integer() && other.is_integer() {
            Some(Self::BigInt)
        } else if let (Some(left), Some(right)) = (self.whole_digits(), other.whole_digits()) {
            Some(Self::decimal(
                left.max(right),
                self.scale().max(other.scale()),
            ))
        } else if self.is_number() && other.is_number() {
            Some(Self::Double)
        } else {
            (self.is_time() && other.is_time()).then_some(Self::Timestamp)
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Boolean => "boolean",
            Self::Int => "integer",
            Self::BigInt => "bigint",
            Self::Double => "double precision",
            Self::Decimal { precision, scale } => return write!(f, "numeric({precision},{scale})"),
            Self::Text => "text",
            Self::Date => "date",
            Self::Timestamp => "timestamp",
        })
    }
}

/// A column of a stream, a view or a result.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    /// Lower case, unless it was quoted.
    pub name: String,
    /// The type of its values.
    pub ty: Type,
    /// Whether it may hold NULL.
    pub nullable: bool,
}

impl Column {
    /// The column as an Arrow field.
    pub fn field(&self) -> Field {
        Field::new(&self.name, self.ty.arrow(), self.nullable)
    }
}

/// An append-only table.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stream {
    /// Never given to another stream or view, even after a drop.
    pub id: u64,
    /// Lower case, unless it was quoted.
    pub name: String,
    /// In the order declared.
    pub columns: Vec<Column>,
    /// The Kafka topic that it copies, if any.
    pub topic: Option<crate::Topic>,
    /// For how many microseconds, at least, the log keeps its records; `None` is for ever.
    pub retention_micros: Option<i64>,
    /// The statement that created it.
    pub sql: String,
}

impl Stream {
    /// The schema of every batch of the stream's records.
    pub fn schema(&self) -> SchemaRef {
        Arc::new(Schema::new(
            self.columns.iter().map(Column::field).collect::<Vec<_>>(),
        ))
    }
}
