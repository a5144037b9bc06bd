//! Column types and streams, and how each looks in Arrow.

use std::fmt;

use arrow::datatypes::{DataType, Field, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::{MAX_PRECISION, SqlError};

/// The type of a column or an expression.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Type {
    /// True or false.
    Boolean,
    /// A 16-bit integer.
    SmallInt,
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
    /// An exact number of any length. Each value has its own scale, so 1.0 equals 1.00 but prints
    /// differently.
    Numeric,
    /// UTF-8, ordered by bytes.
    Text,
    /// A calendar day.
    Date,
    /// A time to the microsecond, without a zone.
    Timestamp,
    /// An instant, to the microsecond. It is shown in UTC.
    TimestampTz,
    /// A length of time.
    Interval,
    /// A list, whose first index is 1.
    Array(Element),
    /// A 32-bit float, held as the double that is equal to it.
    Real,
    /// A text of exactly this many characters, padded with spaces.
    Char(u16),
    /// Held as its text.
    Uuid,
    /// Held as its text. Two cannot be compared.
    Jsonb,
}

/// The type of an array's items: any but an array, a REAL, a CHAR and a JSONB.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each is the `Type` of the same name")]
pub enum Element {
    Boolean,
    SmallInt,
    Int,
    BigInt,
    Double,
    Numeric,
    Text,
    Date,
    Timestamp,
    TimestampTz,
    Interval,
    Uuid,
}

impl Element {
    /// Every variant.
    pub const ALL: [Self; 12] = [
        Self::Boolean,
        Self::SmallInt,
        Self::Int,
        Self::BigInt,
        Self::Double,
        Self::Numeric,
        Self::Text,
        Self::Date,
        Self::Timestamp,
        Self::TimestampTz,
        Self::Interval,
        Self::Uuid,
    ];

    /// The type of one item.
    pub fn ty(self) -> Type {
        match self {
            Self::Boolean => Type::Boolean,
            Self::SmallInt => Type::SmallInt,
            Self::Int => Type::Int,
            Self::BigInt => Type::BigInt,
            Self::Double => Type::Double,
            Self::Numeric => Type::Numeric,
            Self::Text => Type::Text,
            Self::Date => Type::Date,
            Self::Timestamp => Type::Timestamp,
            Self::TimestampTz => Type::TimestampTz,
            Self::Interval => Type::Interval,
            Self::Uuid => Type::Uuid,
        }
    }
}

impl Type {
    /// The Arrow type of a column of these values. What is not [stored](Self::is_stored) is serialized.
    pub fn arrow(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::SmallInt | Self::Int => DataType::Int32,
            Self::BigInt => DataType::Int64,
            Self::Double | Self::Real => DataType::Float64,
            Self::Decimal { precision, scale } => {
                DataType::Decimal128(precision, scale.cast_signed())
            }
            Self::Text | Self::Char(_) | Self::Uuid | Self::Jsonb => DataType::Utf8,
            Self::Date => DataType::Date32,
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
            Self::Numeric | Self::Interval | Self::Array(_) => DataType::Binary,
        }
    }

    /// Whether the state of a join can hold it. Values of the other types can be equal
    /// and yet print differently, so a view keeps them as text.
    pub fn is_stored(self) -> bool {
        !matches!(self, Self::Numeric | Self::Interval | Self::Array(_))
    }

    /// The type of an array of these values. There are no arrays of arrays.
    pub fn array(self) -> Option<Self> {
        let mut elements = Element::ALL.into_iter();
        elements
            .find(|element| element.ty() == self.bare())
            .map(Self::Array)
    }

    /// The type of the items, if this is an array.
    pub fn element(self) -> Option<Self> {
        match self {
            Self::Array(element) => Some(element.ty()),
            _ => None,
        }
    }

    /// Without a decimal's precision and scale.
    pub fn bare(self) -> Self {
        match self {
            Self::Decimal { .. } => Self::Numeric,
            other => other,
        }
    }

    /// The name in `pg_type`.
    pub fn internal_name(self) -> String {
        match self {
            Self::Boolean => "bool".into(),
            Self::SmallInt => "int2".into(),
            Self::Int => "int4".into(),
            Self::BigInt => "int8".into(),
            Self::Double => "float8".into(),
            Self::Real => "float4".into(),
            Self::Char(_) => "bpchar".into(),
            Self::TimestampTz => "timestamptz".into(),
            Self::Array(element) => format!("_{}", element.ty().internal_name()),
            other => other.bare().to_string(),
        }
    }

    /// The type's name in PostgreSQL's `information_schema`.
    pub fn full_name(self) -> String {
        match self {
            Self::Timestamp => "timestamp without time zone".into(),
            Self::Char(_) => "character".into(),
            Self::Array(element) => format!("{}[]", element.ty().full_name()),
            other => other.bare().to_string(),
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
    pub fn whole_digits(self) -> Option<u8> {
        match self {
            Self::SmallInt => Some(5),
            Self::Int => Some(10),
            Self::BigInt => Some(19),
            Self::Decimal { precision, scale } => Some(precision.saturating_sub(scale)),
            _ => None,
        }
    }

    /// A decimal with as many of `whole_digits` as there is room for.
    pub fn decimal(whole_digits: u8, scale: u8) -> Self {
        Self::Decimal {
            precision: whole_digits.saturating_add(scale).clamp(1, MAX_PRECISION),
            scale,
        }
    }

    /// Whether it is SMALLINT, INT or BIGINT.
    pub fn is_integer(self) -> bool {
        matches!(self, Self::SmallInt | Self::Int | Self::BigInt)
    }

    /// Whether it is a number that is not a float.
    pub fn is_exact(self) -> bool {
        self.is_integer() || self.bare() == Self::Numeric
    }

    /// Whether arithmetic takes it.
    pub fn is_number(self) -> bool {
        self.is_exact() || self.is_float()
    }

    /// Whether it is REAL or DOUBLE PRECISION.
    pub fn is_float(self) -> bool {
        matches!(self, Self::Real | Self::Double)
    }

    /// Whether it is TEXT or CHAR, to which every type can be cast or assigned.
    pub fn is_string(self) -> bool {
        matches!(self, Self::Text | Self::Char(_))
    }

    /// Refuses a type whose values cannot be compared, sorted or grouped.
    pub fn require_order(self) -> Result<(), SqlError> {
        let what = "comparing, sorting or grouping jsonb values";
        match self {
            Self::Jsonb => Err(SqlError::unsupported(what)),
            _ => Ok(()),
        }
    }

    /// Whether it is a date or a timestamp.
    pub fn is_time(self) -> bool {
        self == Self::Date || self.is_timestamp()
    }

    /// Whether it is TIMESTAMP, with or without a time zone.
    pub fn is_timestamp(self) -> bool {
        matches!(self, Self::Timestamp | Self::TimestampTz)
    }

    /// The type that both convert to without being asked, and without changing how they print.
    pub fn common(self, other: Self) -> Option<Self> {
        if self == other {
            Some(self)
        } else if self.is_integer() && other.is_integer() {
            Some(self.max(other))
        } else if self.scale() == other.scale()
            && let Some(both) = self.covering(other)
        {
            Some(both)
        } else if self.is_exact() && other.is_exact() {
            Some(Self::Numeric)
        } else if let (Some(left), Some(right)) = (self.element(), other.element()) {
            left.common(right)?.array()
        } else if self.is_number() && other.is_number() {
            let has_double = self == Self::Double || other == Self::Double;
            Some(if has_double { Self::Double } else { Self::Real })
        } else if self.is_string() && other.is_string() {
            Some(Self::Text)
        } else {
            (self.is_time() && other.is_time()).then_some(self.max(other))
        }
    }

    /// The decimal with a fixed scale that holds every number of both types, if there is one.
    pub fn covering(self, other: Self) -> Option<Self> {
        let whole = self.whole_digits()?.max(other.whole_digits()?);
        let scale = self.scale().max(other.scale());
        (whole + scale <= MAX_PRECISION).then(|| Self::decimal(whole, scale))
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Boolean => "boolean",
            Self::SmallInt => "smallint",
            Self::Int => "integer",
            Self::BigInt => "bigint",
            Self::Double => "double precision",
            Self::Decimal { precision, scale } => return write!(f, "numeric({precision},{scale})"),
            Self::Numeric => "numeric",
            Self::Text => "text",
            Self::Date => "date",
            Self::Timestamp => "timestamp",
            Self::TimestampTz => "timestamp with time zone",
            Self::Interval => "interval",
            Self::Real => "real",
            Self::Char(length) => return write!(f, "character({length})"),
            Self::Uuid => "uuid",
            Self::Jsonb => "jsonb",
            Self::Array(element) => return write!(f, "{}[]", element.ty()),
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
    /// What else its type says in PostgreSQL.
    #[serde(default)]
    pub declared: Declared,
}

/// A part of a PostgreSQL type that changes no value, and so is no part of [`Type`]. Only the binder
/// reads it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Declared {
    /// There is none.
    #[default]
    Nothing,
    /// A text, or each text of an array, is a VARCHAR. Beside a CHAR it is compared as one.
    Varchar,
    /// A decimal's precision was written, and not worked out from an expression.
    Precision,
    /// A text of the catalogs, or each text of an array, is a `name`.
    Name,
    /// An array of the catalogs is an `int2vector`.
    Vector,
}

impl Column {
    /// The column as an Arrow field.
    pub fn field(&self) -> Field {
        Field::new(&self.name, self.ty.arrow(), self.nullable)
    }
}
