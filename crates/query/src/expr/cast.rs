//! Conversions between types, from text included.

use std::num::IntErrorKind;

use arrow::datatypes::i256;

use super::number::{Wide, integer};
use super::{MAX_PRECISION, time};
use crate::{SqlError, Type, Value};

impl Value {
    /// What `CAST(value AS ty)` gives.
    pub fn cast(&self, ty: Type) -> Result<Self, SqlError> {
        match (self, ty) {
            (Self::Null, _)
            | (Self::Text(_), Type::Text)
            | (Self::Boolean(_), Type::Boolean)
            | (Self::Double(_), Type::Double)
            | (Self::Date(_), Type::Date)
            | (Self::Timestamp(_), Type::Timestamp) => Ok(self.clone()),
            (Self::Text(text), _) => Self::parse(text, ty),
            (Self::Boolean(value), Type::Text) => Ok(value.to_string().as_str().into()),
            (_, Type::Text) => Ok(self.to_string().as_str().into()),
            (Self::Boolean(value), Type::Int) => Ok(Self::Int((*value).into())),
            (Self::Int(value), Type::Boolean) => Ok(Self::Boolean(*value != 0)),
            (Self::Int(value), Type::Int | Type::BigInt) => integer(Some(*value), ty),
            (Self::Int(value), Type::Double) => Ok(Self::Double(*value as f64)),
            (Self::Int(value), Type::Decimal { .. }) => Wide::new((*value).into(), 0).value(ty),
            (Self::Double(value), Type::Int | Type::BigInt) => {
                let whole = (!value.is_nan()).then_some(value.round_ties_even() as i128);
                integer(whole.and_then(|whole| whole.try_into().ok()), ty)
            }
            // PostgreSQL keeps the 15 digits of a double that are always meaningful.
            (Self::Double(value), Type::Decimal { .. }) => parse_wide(&format!("{value:.14e}"))
                .ok_or_else(|| SqlError::out_of_range(ty))?
                .value(ty),
            (Self::Decimal { digits, scale }, Type::Double) => decimal_to_double(*digits, *scale),
            (Self::Decimal { digits, scale }, Type::Int | Type::BigInt | Type::Decimal { .. }) => {
                Wide::new(*digits, *scale).value(ty)
            }
            (Self::Date(days), Type::Timestamp) => time::midnight(*days),
            (Self::Timestamp(micros), Type::Date) => Ok(time::day_of(*micros)),
            _ => Err(SqlError::new(
                "42846",
                format!("cannot cast {self} to {ty}"),
            )),
        }
    }

    /// Reads PostgreSQL's text format. Dates and timestamps must be in ISO order.
    pub fn parse(text: &str, ty: Type) -> Result<Self, SqlError> {
        let invalid = || {
            SqlError::new(
                "22P02",
                format!("invalid input syntax for type {ty}: \"{text}\""),
            )
        };
        let trimmed = text.trim_ascii();
        match ty {
            Type::Text => Ok(text.into()),
            Type::Boolean => parse_boolean(trimmed)
                .map(Self::Boolean)
                .ok_or_else(invalid),
            Type::Int | Type::BigInt => match trimmed.parse::<i64>() {
                Err(error)
                    if !matches!(
                        error.kind(),
                        IntErrorKind::PosOverflow | IntErrorKind::NegOverflow
                    ) =>
                {
                    Err(invalid())
                }
                parsed => integer(parsed.ok(), ty),
            },
            Type::Double => {
                let value: f64 = trimmed.parse().map_err(|_| invalid())?;
                let mut mantissa = trimmed
                    .bytes()
                    .take_while(|byte| !byte.is_ascii_alphabetic());
                if (value == 0.0 || value.is_infinite())
                    && mantissa.any(|byte| matches!(byte, b'1'..=b'9'))
                {
                    return Err(SqlError::out_of_range(ty));
                }
                Ok(Self::Double(value))
            }
            Type::Decimal { .. } => parse_wide(trimmed).ok_or_else(invalid)?.value(ty),
            Type::Date => Ok(time::day_of(time::parse(trimmed, ty)?)),
            Type::Timestamp => time::parse(trimmed, ty).map(Self::Timestamp),
        }
    }
}

/// Whether every value of the exact type `from` is also one of the exact type `to`.
pub(crate) fn is_lossless(from: Type, to: Type) -> bool {
    match (from.whole_digits(), to) {
        (Some(_), Type::Int) => from == Type::Int,
        (Some(_), Type::BigInt) => from.is_integer(),
        (Some(whole), Type::Decimal { precision, scale }) => {
            scale >= from.scale() && whole + scale <= precision
        }
        _ => false,
    }
}

pub(super) fn can_fail(from: Type, to: Type) -> bool {
    let is_total = to == Type::Text
        || (from.is_number() && to == Type::Double)
        || (from, to) == (Type::Boolean, Type::Int);
    !is_total && !is_lossless(from, to)
}

/// A decimal with just the digits that `text` gives it.
pub(crate) fn parse_decimal(text: &str) -> Result<Value, SqlError> {
    let wide = parse_wide(text.trim_ascii()).ok_or_else(|| {
        SqlError::new(
            "22P02",
            format!("invalid input syntax for type numeric: \"{text}\""),
        )
    })?;
    let scale = u8::try_from(wide.scale.max(0))
        .ok()
        .filter(|&scale| scale <= MAX_PRECISION);
    let scale = scale.ok_or_else(|| SqlError::out_of_range("numeric"))?;
    wide.value(Type::Decimal {
        precision: MAX_PRECISION,
        scale,
    })
}

/// Reads `[sign] digits [. digits] [e exponent]`. Digits past the 70th cannot affect a rounding to 38.
fn parse_wide(text: &str) -> Option<Wide> {
    const KEPT_DIGITS: usize = 70;
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let all = || whole.bytes().chain(fraction.bytes());
    if all().next().is_none() || !all().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let mut significant = all().skip_while(|&byte| byte == b'0');
    let digits = significant
        .by_ref()
        .take(KEPT_DIGITS)
        .fold(i256::ZERO, |digits, byte| {
            digits
                .wrapping_mul(i256::from_i128(10))
                .wrapping_add(i256::from_i128((byte - b'0').into()))
        });
    let scale = i32::try_from(fraction.len()).ok()? - i32::try_from(significant.count()).ok()?;
    Some(Wide {
        digits: if mantissa.starts_with('-') {
            digits.wrapping_neg()
        } else {
            digits
        },
        scale: scale.checked_sub(exponent.parse().ok()?)?,
    })
}

fn parse_boolean(text: &str) -> Option<bool> {
    let text = text.to_ascii_lowercase();
    let abbreviates = |words: [&str; 4]| words.iter().any(|word| word.starts_with(&text));
    let (yes, no) = (
        abbreviates(["true", "yes", "on", "1"]),
        abbreviates(["false", "no", "off", "0"]),
    );
    (yes != no).then_some(yes)
}

/// The nearest double. One division is correctly rounded when both its operands are exact.
fn decimal_to_double(mut digits: i128, mut scale: u8) -> Result<Value, SqlError> {
    // A quotient such as `ts / 1e6` ends in zeros, without which it need not go through text.
    for zeros in [8, 4, 2, 1] {
        let factor = 10i128.pow(zeros.into());
        if scale >= zeros
            && digits.unsigned_abs() >= 1 << f64::MANTISSA_DIGITS
            && digits % factor == 0
        {
            (digits, scale) = (digits / factor, scale - zeros);
        }
    }
    if digits.unsigned_abs() < 1 << f64::MANTISSA_DIGITS && scale <= 18 {
        return Ok(Value::Double(
            digits as f64 / 10u64.pow(scale.into()) as f64,
        ));
    }
    Value::parse(&format!("{digits}e-{scale}"), Type::Double)
}
