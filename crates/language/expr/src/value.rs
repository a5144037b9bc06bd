//! One SQL value, ordered and compared as PostgreSQL groups and sorts.
//!
//! NaN equals itself and is the largest double, -0 equals 0, text goes by bytes and NULL comes last.
//! Decimals compare by their numbers, whatever their scales, and intervals by their spans. Otherwise
//! values of different variants are never equal: the compiler casts before it compares.

use std::cmp::Ordering;
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, de};
use skewproof_hash::Seed;

use crate::{Interval, Numeric, Type};

/// The values of one record or result row.
pub type Row = Vec<Value>;

/// One value of any [`Type`]. It displays as PostgreSQL's text format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Value {
    /// Missing, of any type.
    #[default]
    Null,
    /// A BOOLEAN.
    Boolean(bool),
    /// A SMALLINT, an INT or a BIGINT.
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
    Text(#[serde(deserialize_with = "shared_text")] Arc<str>),
    /// Days since 1970-01-01.
    Date(i32),
    /// Microseconds since 1970-01-01.
    Timestamp(i64),
    /// Microseconds since 1970-01-01 in UTC.
    TimestampTz(i64),
    /// An INTERVAL.
    Interval(Interval),
    /// A NUMERIC with more than 38 digits, or more than 38 places.
    LongDecimal(Arc<Numeric>),
    /// The items of an array, which all have one type or are NULL.
    Array(Arc<[Value]>),
}

/// Decodes a text with one allocation, where serde's own way takes two.
fn shared_text<'a, D: Deserializer<'a>>(from: D) -> Result<Arc<str>, D::Error> {
    struct Shared;

    impl de::Visitor<'_> for Shared {
        type Value = Arc<str>;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("a string")
        }

        #[inline]
        fn visit_str<E>(self, text: &str) -> Result<Arc<str>, E> {
            Ok(text.into())
        }
    }

    from.deserialize_str(Shared)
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

    /// Whether no function can tell the two apart. That is more than being equal, as 0 and -0 are,
    /// or 1.0 and 1.00, or a month and 30 days.
    pub fn is_identical(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Double(a), Self::Double(b)) => a.to_bits() == b.to_bits(),
            (Self::Decimal { scale: a, .. }, Self::Decimal { scale: b, .. }) => {
                a == b && self == other
            }
            (Self::LongDecimal(a), Self::LongDecimal(b)) => a.scale == b.scale && self == other,
            (Self::Interval(a), Self::Interval(b)) => {
                (a.months, a.days, a.micros) == (b.months, b.days, b.micros)
            }
            (Self::Array(a), Self::Array(b)) => {
                a.len() == b.len() && a.iter().zip(&**b).all(|(a, b)| a.is_identical(b))
            }
            _ => std::mem::discriminant(self) == std::mem::discriminant(other) && self == other,
        }
    }

    /// The value of the timestamp type `ty` that is so many microseconds after 1970 began.
    pub fn instant(micros: i64, ty: Type) -> Self {
        match ty {
            Type::TimestampTz => Self::TimestampTz(micros),
            _ => Self::Timestamp(micros),
        }
    }

    /// The same number for equal values of one stored type. Without `seed`, nobody can predict it or find
    /// two values that share it, so routing, sampling and serving may mix fingerprints with fixed
    /// functions. It must not be shown to users. Stored state is placed by it, so it must never change.
    #[inline]
    pub fn fingerprint(&self, seed: &Seed) -> u64 {
        let of_bytes = |bytes: &[u8]| seed.hash(self.rank().into(), bytes);
        seed.scramble(match self {
            Self::Null => return of_bytes(&[]),
            Self::Text(text) => return of_bytes(text.as_bytes()),
            Self::Boolean(value) => u64::from(*value),
            Self::Int(value) | Self::Timestamp(value) | Self::TimestampTz(value) => {
                value.cast_unsigned()
            }
            Self::Double(value) => canonical(*value).to_bits(),
            Self::Decimal { digits, .. } => match i64::try_from(*digits) {
                Ok(digits) => digits.cast_unsigned(),
                Err(_) => return of_bytes(&digits.to_le_bytes()),
            },
            Self::Date(days) => i64::from(*days).cast_unsigned(),
            Self::Interval(_) | Self::LongDecimal(_) | Self::Array(_) => {
                seed.mixer().hash_one(self)
            }
        })
    }

    fn rank(&self) -> u8 {
        match self {
            Self::Boolean(_) => 0,
            Self::Int(_) => 1,
            Self::Double(_) => 2,
            Self::Decimal { .. } | Self::LongDecimal(_) => 3,
            Self::Text(_) => 4,
            Self::Date(_) => 5,
            Self::Timestamp(_) => 6,
            Self::TimestampTz(_) => 7,
            Self::Interval(_) => 8,
            Self::Array(_) => 9,
            Self::Null => 10,
        }
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Int(a), Self::Int(b))
            | (Self::Timestamp(a), Self::Timestamp(b))
            | (Self::TimestampTz(a), Self::TimestampTz(b)) => a.cmp(b),
            (Self::Double(a), Self::Double(b)) => canonical(*a).total_cmp(&canonical(*b)),
            (Self::Boolean(a), Self::Boolean(b)) => a.cmp(b),
            (Self::Text(a), Self::Text(b)) => a.cmp(b),
            (Self::Date(a), Self::Date(b)) => a.cmp(b),
            (
                Self::Decimal { digits: a, scale },
                Self::Decimal {
                    digits: b,
                    scale: other,
                },
            ) if scale == other => a.cmp(b),
            _ => self.cmp_rare(other),
        }
    }
}

impl Value {
    /// The comparisons that the join never makes, kept out of line.
    #[inline(never)]
    fn cmp_rare(&self, other: &Self) -> Ordering {
        if let (
            &Self::Decimal {
                digits: a,
                scale: left,
            },
            &Self::Decimal {
                digits: b,
                scale: right,
            },
        ) = (self, other)
        {
            let widen = |digits: i128, scale: u8| {
                digits.checked_mul(10_i128.checked_pow((left.max(right) - scale).into())?)
            };
            if let (Some(a), Some(b)) = (widen(a, left), widen(b, right)) {
                return a.cmp(&b);
            }
        }
        self.rank()
            .cmp(&other.rank())
            .then_with(|| match (self, other) {
                (Self::Interval(a), Self::Interval(b)) => a.span().cmp(&b.span()),
                (Self::Array(a), Self::Array(b)) => a.cmp(b),
                _ => Numeric::of(self)
                    .zip(Numeric::of(other))
                    .map_or(Ordering::Equal, |(a, b)| a.compare(b)),
            })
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
            (Self::Text(a), Self::Text(b)) => Arc::ptr_eq(a, b) || a == b,
            _ => self.cmp(other).is_eq(),
        }
    }
}

impl Eq for Value {}

/// Unequal values write different data. If two wrote the same, keys of n columns could be made to
/// collide 2^n ways, whatever the hasher's seed.
impl Hash for Value {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        if let Self::LongDecimal(number) = self
            && let Ok(short @ Self::Decimal { .. }) = Numeric::clone(number).trimmed().into_value()
        {
            return short.hash(state);
        }
        state.write_u8(self.rank());
        match self {
            Self::Null => {}
            Self::Boolean(value) => value.hash(state),
            Self::Int(value) | Self::Timestamp(value) | Self::TimestampTz(value) => {
                value.hash(state)
            }
            Self::Double(value) => canonical(*value).to_bits().hash(state),
            // 1.5 equals 1.50, so zeros at the end of the fraction must not count.
            &Self::Decimal {
                mut digits,
                mut scale,
            } => {
                while scale > 0 && digits % 10 == 0 {
                    (digits, scale) = (digits / 10, scale - 1);
                }
                (digits, scale).hash(state);
            }
            Self::Text(text) => text.hash(state),
            Self::Date(days) => days.hash(state),
            Self::LongDecimal(number) => Numeric::clone(number).trimmed().to_string().hash(state),
            Self::Interval(interval) => interval.span().hash(state),
            Self::Array(items) => items.hash(state),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn only_equal_values_share_a_hash_or_a_fingerprint() {
        let seed = Seed::draw();
        let decimal = |digits, scale| Value::Decimal { digits, scale };
        let hash = |value: &Value| seed.mixer().hash_one(value);
        assert_eq!(hash(&decimal(15, 1)), hash(&decimal(1500, 3)));
        assert_eq!(hash(&decimal(0, 0)), hash(&decimal(0, 3)));
        assert_eq!(hash(&Value::Double(-0.0)), hash(&Value::Double(0.0)));

        let powers = (0..38).map(|power| decimal(10_i128.pow(power), 2));
        let texts = ["", "\0", "\0\0"].map(Value::from);
        let column = Vec::from_iter(powers.chain(texts).chain([Value::Null, decimal(0, 2)]));
        let hashes = BTreeSet::from_iter(column.iter().map(hash));
        let fingerprints = BTreeSet::from_iter(column.iter().map(|value| value.fingerprint(&seed)));
        assert_eq!([hashes.len(), fingerprints.len()], [column.len(); 2]);
    }
}
