//! One SQL value, ordered and compared as PostgreSQL groups and sorts.
//!
//! NaN equals itself and is the largest double, -0 equals 0, text goes by bytes and NULL comes last.
//! Values of different variants are never equal: the compiler casts before it compares.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::i256;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The values of one record or result row.
pub type Row = Vec<Value>;

/// One value of any [`Type`](crate::Type). It displays as PostgreSQL's text format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Value {
    /// Missing, of any type.
    #[default]
    Null,
    /// A BOOLEAN.
    Boolean(bool),
    /// An INT or a BIGINT.
    Int(i64),
    /// A DOUBLE PRECISION.
    Double(f64),
    /// A DECIMAL: `digits / 10^scale`.
    Decimal {
        /// The number without its point.
        digits: i128,
        /// Digits after the point.
        scale: u8,
    },
    /// A TEXT.
    Text(Arc<str>),
    /// Days since 1970-01-01.
    Date(i32),
    /// Microseconds since 1970-01-01.
    Timestamp(i64),
}

pub(crate) const NULL_FINGERPRINT: u64 = 0x9e37_79b9_7f4a_7c15;

pub(crate) fn double_fingerprint(value: f64) -> u64 {
    canonical(value).to_bits()
}

pub(crate) fn decimal_fingerprint(digits: i128) -> u64 {
    i64::try_from(digits).map_or_else(|_| xxh3_64(&digits.to_le_bytes()), i64::cast_unsigned)
}

pub(crate) fn text_fingerprint(text: &str) -> u64 {
    xxh3_64(text.as_bytes())
}

/// The one double that stands for all those equal to `value`.
pub(crate) fn canonical(value: f64) -> f64 {
    const NAN: f64 = f64::from_bits(0x7ff8_0000_0000_0000);
    if value.is_nan() { NAN } else { value + 0.0 }
}

impl Value {
    /// Whether this is NULL.
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// Whether a condition with this result keeps its row.
    pub fn is_true(&self) -> bool {
        matches!(self, Self::Boolean(true))
    }

    /// The same number for equal values of one type; an integer's is itself. It is not mixed.
    /// Stored state is placed by it, so it must never change.
    #[inline]
    pub fn fingerprint(&self) -> u64 {
        match self {
            Self::Null => NULL_FINGERPRINT,
            Self::Boolean(value) => u64::from(*value),
            Self::Int(value) | Self::Timestamp(value) => value.cast_unsigned(),
            Self::Double(value) => double_fingerprint(*value),
            Self::Decimal { digits, .. } => decimal_fingerprint(*digits),
            Self::Text(text) => text_fingerprint(text),
            Self::Date(days) => i64::from(*days).cast_unsigned(),
        }
    }

    fn rank(&self) -> u8 {
        match self {
            Self::Boolean(_) => 0,
            Self::Int(_) => 1,
            Self::Double(_) => 2,
            Self::Decimal { .. } => 3,
            Self::Text(_) => 4,
            Self::Date(_) => 5,
            Self::Timestamp(_) => 6,
            Self::Null => 7,
        }
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl Ord for Value {
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Int(a), Self::Int(b)) | (Self::Timestamp(a), Self::Timestamp(b)) => a.cmp(b),
            (Self::Double(a), Self::Double(b)) => canonical(*a).total_cmp(&canonical(*b)),
            (Self::Boolean(a), Self::Boolean(b)) => a.cmp(b),
            (Self::Text(a), Self::Text(b)) => a.cmp(b),
            (Self::Date(a), Self::Date(b)) => a.cmp(b),
            (
                &Self::Decimal {
                    digits: a,
                    scale: left,
                },
                &Self::Decimal {
                    digits: b,
                    scale: right,
                },
            ) => {
                if left == right {
                    return a.cmp(&b);
                }
                let widen = |digits, scale: u8| {
                    let factor =
                        i256::from_i128(10).wrapping_pow(u32::from(left.max(right) - scale));
                    i256::from_i128(digits).wrapping_mul(factor)
                };
                widen(a, left).cmp(&widen(b, right))
            }
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Int(a), Self::Int(b)) => a == b,
            _ => self.cmp(other).is_eq(),
        }
    }
}

impl Eq for Value {}

impl Hash for Value {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            // 1.5 equals 1.50, so trailing zeros must not count.
            &Self::Decimal { mut digits, .. } => {
                while digits != 0 && digits % 10 == 0 {
                    digits /= 10;
                }
                state.write_i128(digits);
            }
            other => state.write_u64(other.fingerprint()),
        }
    }
}
