//! Decimals of any length, with PostgreSQL's rules for the scale of each result.
//!
//! Nearly every decimal fits [`Value::Decimal`], and is computed in 128 bits. This is the general
//! case that those computations fall back to. A value has exactly one form: it is a
//! [`Value::LongDecimal`] only if it does not fit the short one.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use num_bigint::{BigInt, Sign};
use serde::{Deserialize, Serialize};

use crate::{SqlError, Type, Value};

/// The most digits that a column's decimal holds.
pub const MAX_PRECISION: u8 = 38;

/// The most digits on each side of the point of any decimal. It bounds the cost of an operation.
pub(crate) const MAX_DIGITS: i32 = 2000;

/// PostgreSQL gives an inexact result at least this many significant digits.
const SIGNIFICANT_DIGITS: i32 = 16;

/// PostgreSQL gives an inexact result at most this many places.
const MAX_INEXACT_SCALE: i32 = 1000;

/// The number `digits / 10^scale`, which prints with `scale` places.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Numeric {
    pub(crate) digits: BigInt,
    /// Negative only in the middle of a computation.
    pub scale: i32,
}

/// The first digit of a number in base 10,000, in which PostgreSQL estimates a result's size.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Leading {
    /// The power of 10,000 that the digit counts.
    pub weight: i32,
    pub digit: u32,
}

impl Leading {
    /// Of `magnitude / 10^scale`.
    pub fn of(magnitude: u128, scale: i32) -> Self {
        let Some(log) = magnitude.checked_ilog10() else {
            return Self::default();
        };
        let exponent = log.cast_signed() - scale;
        let kept = exponent.rem_euclid(4).cast_unsigned();
        let digit = match log.checked_sub(kept) {
            Some(dropped) => magnitude / 10_u128.pow(dropped),
            None => magnitude * 10_u128.pow(kept - log),
        };
        Self {
            weight: exponent.div_euclid(4),
            digit: digit as u32,
        }
    }

    /// The scale of a quotient, given the larger of its operands' scales.
    pub fn quotient_scale(self, divisor: Self, least: i32) -> i32 {
        let weight = self.weight - divisor.weight - i32::from(self.digit <= divisor.digit);
        inexact_scale(4 * weight, least)
    }
}

/// The scale of an inexact result near `10^exponent`.
pub(crate) fn inexact_scale(exponent: i32, least: i32) -> i32 {
    (SIGNIFICANT_DIGITS - exponent)
        .max(least)
        .clamp(0, MAX_INEXACT_SCALE)
}

pub(crate) fn power_of_ten(exponent: u32) -> BigInt {
    match 10_u128.checked_pow(exponent) {
        Some(small) => small.into(),
        None => BigInt::from(10).pow(exponent),
    }
}

/// The quotient, rounded half away from zero.
pub(crate) fn rounded_quotient(dividend: &BigInt, divisor: &BigInt) -> BigInt {
    let magnitude =
        (dividend.magnitude() * 2_u8 + divisor.magnitude()) / (divisor.magnitude() * 2_u8);
    BigInt::from_biguint(dividend.sign() * divisor.sign(), magnitude)
}

impl Numeric {
    pub(crate) fn new(digits: impl Into<BigInt>, scale: i32) -> Self {
        Self {
            digits: digits.into(),
            scale,
        }
    }

    /// The number that an integer or a decimal stands for.
    pub fn of(value: &Value) -> Option<Self> {
        match value {
            Value::Int(int) => Some(Self::new(*int, 0)),
            Value::Decimal { digits, scale } => Some(Self::new(*digits, (*scale).into())),
            Value::LongDecimal(long) => Some(Self::clone(long)),
            _ => None,
        }
    }

    /// Reads `[sign] digits [. digits] [e exponent]`.
    pub fn parse(text: &str) -> Result<Self, SqlError> {
        let invalid = || SqlError::invalid_text("numeric", text);
        let trimmed = text.trim_matches(crate::input::is_space);
        let (mantissa, exponent) = trimmed.split_once(['e', 'E']).unwrap_or((trimmed, "0"));
        let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
        if ["nan", "inf", "infinity"]
            .iter()
            .any(|name| name.eq_ignore_ascii_case(unsigned))
        {
            return Err(SqlError::new(
                "22003",
                "NaN or Infinity as a numeric is not supported",
            ));
        }
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let digits = [whole, fraction].concat();
        if !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(invalid());
        }
        let scale =
            fraction.len() as i64 - i64::from(exponent.parse::<i32>().map_err(|_| invalid())?);
        let length = digits.trim_start_matches('0').len() as i64;
        if scale.abs().max(length - scale) > MAX_DIGITS.into() {
            return Err(too_long());
        }
        let magnitude: BigInt = digits.parse().map_err(|_| invalid())?;
        let is_negative = mantissa.starts_with('-');
        let number = Self::new(
            if is_negative { -magnitude } else { magnitude },
            scale as i32,
        );
        Ok(number.padded(0))
    }

    /// PostgreSQL keeps the 15 digits of a double that are always meaningful.
    pub(crate) fn of_double(double: f64) -> Result<Self, SqlError> {
        Ok(Self::parse(&format!("{double:.14e}"))?.trimmed())
    }

    /// The nearest double, which may be zero or infinite.
    pub fn to_double(&self) -> f64 {
        let text = format!("{}e{}", self.digits, -self.scale);
        text.parse().unwrap_or(f64::NAN)
    }

    /// The value, with its own scale.
    pub fn into_value(self) -> Result<Value, SqlError> {
        let number = self.padded(0);
        if let (Ok(digits), Ok(scale @ ..=MAX_PRECISION)) =
            (i128::try_from(&number.digits), u8::try_from(number.scale))
            && digits.unsigned_abs() < 10_u128.pow(MAX_PRECISION.into())
        {
            return Ok(Value::Decimal { digits, scale });
        }
        if number.scale.max(number.length() - number.scale) > MAX_DIGITS {
            return Err(too_long());
        }
        Ok(Value::LongDecimal(Arc::new(number)))
    }

    /// The nearest value of an integer or decimal type.
    pub(crate) fn fit(self, ty: Type) -> Result<Value, SqlError> {
        if ty == Type::Numeric {
            return self.into_value();
        }
        let digits = i128::try_from(self.rounded(ty.scale().into()).digits);
        Value::exact(digits.ok(), ty)
    }

    pub(crate) fn is_zero(&self) -> bool {
        self.digits.sign() == Sign::NoSign
    }

    pub(crate) fn is_negative(&self) -> bool {
        self.digits.sign() == Sign::Minus
    }

    /// How many digits there are, without leading zeros.
    pub fn length(&self) -> i32 {
        self.digits.magnitude().to_string().len() as i32
    }

    pub(crate) fn leading(&self) -> Leading {
        let dropped = (self.length() - 8).max(0);
        let first = self.digits.magnitude() / power_of_ten(dropped.cast_unsigned()).magnitude();
        Leading::of(first.try_into().unwrap_or_default(), self.scale - dropped)
    }

    /// The same number with at least `scale` places.
    pub(crate) fn padded(self, scale: i32) -> Self {
        if scale <= self.scale {
            return self;
        }
        Self::new(
            self.digits * power_of_ten(scale.abs_diff(self.scale)),
            scale,
        )
    }

    /// With exactly `scale` places, rounded half away from zero.
    pub(crate) fn rounded(self, scale: i32) -> Self {
        if scale >= self.scale {
            return self.padded(scale);
        }
        let factor = power_of_ten(scale.abs_diff(self.scale));
        Self::new(rounded_quotient(&self.digits, &factor), scale)
    }

    /// With exactly `scale` places, rounded towards zero.
    pub(crate) fn truncated(self, scale: i32) -> Self {
        if scale >= self.scale {
            return self.padded(scale);
        }
        Self::new(
            self.digits / power_of_ten(scale.abs_diff(self.scale)),
            scale,
        )
    }

    /// The same number without zeros at the end of its fraction.
    pub(crate) fn trimmed(self) -> Self {
        let text = self.digits.to_string();
        let zeros = text.len() - text.trim_end_matches('0').len();
        let scale = if self.is_zero() {
            0
        } else {
            (self.scale - zeros as i32).max(0)
        };
        self.truncated(scale)
    }

    /// Combines the digits of two numbers, once they have the same scale.
    pub(crate) fn aligned(self, other: Self, combine: fn(BigInt, BigInt) -> BigInt) -> Self {
        let scale = self.scale.max(other.scale);
        Self::new(
            combine(self.padded(scale).digits, other.padded(scale).digits),
            scale,
        )
    }

    pub(crate) fn times(&self, other: &Self) -> Self {
        Self::new(&self.digits * &other.digits, self.scale + other.scale)
    }

    /// The quotient at `scale` places, by a divisor that is not zero.
    pub(crate) fn over(self, divisor: &Self, scale: i32) -> Self {
        let dividend = self.padded(scale + divisor.scale);
        let divisor = divisor.clone().padded(dividend.scale - scale);
        Self::new(rounded_quotient(&dividend.digits, &divisor.digits), scale)
    }

    pub(crate) fn compare(self, other: Self) -> Ordering {
        self.aligned(other, |a, b| a - b).digits.cmp(&BigInt::ZERO)
    }
}

pub(crate) fn too_long() -> SqlError {
    SqlError::new(
        "22003",
        format!(
            "a numeric with more than {MAX_DIGITS} digits on one side of the point is not supported"
        ),
    )
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scale = self.scale.max(0) as usize;
        crate::text::write_decimal(f, self.is_negative(), self.digits.magnitude(), scale)
    }
}

impl From<Numeric> for String {
    fn from(number: Numeric) -> Self {
        number.to_string()
    }
}

impl TryFrom<String> for Numeric {
    type Error = SqlError;

    fn try_from(text: String) -> Result<Self, SqlError> {
        Self::parse(&text)
    }
}

impl Value {
    /// The value of an integer or decimal type that has these digits, if there are any and they fit.
    pub fn exact(digits: Option<i128>, ty: Type) -> Result<Self, SqlError> {
        let value = digits.and_then(|digits| match ty {
            Type::SmallInt => i16::try_from(digits).ok().map(|int| Self::Int(int.into())),
            Type::Int => i32::try_from(digits).ok().map(|int| Self::Int(int.into())),
            Type::BigInt => i64::try_from(digits).ok().map(Self::Int),
            Type::Decimal { precision, scale } => {
                let bound = 10_u128.pow(precision.min(MAX_PRECISION).into());
                (digits.unsigned_abs() < bound).then_some(Self::Decimal { digits, scale })
            }
            _ => None,
        });
        value.ok_or_else(|| match ty {
            // A view's sum casts to this, where the user wrote no such type.
            Type::Decimal {
                precision: MAX_PRECISION,
                ..
            } => SqlError::new(
                "22003",
                format!("{ty} out of range (at most {MAX_PRECISION} digits are supported here)"),
            ),
            _ => SqlError::out_of_range(ty),
        })
    }
}
