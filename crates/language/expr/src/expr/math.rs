//! Functions of numbers.

use std::f64::consts::PI;

use serde::{Deserialize, Serialize};

use super::number::{division_by_zero, double, integer};
use super::{Arithmetic, ill_typed, inexact};
use crate::numeric::MAX_DIGITS;
use crate::{Interval, MAX_PRECISION, Numeric, SqlError, Type, Value};

/// A function of numbers. Those without a description mean what their namesakes in PostgreSQL do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are PostgreSQL's")]
pub enum MathFunction {
    /// Unary minus, of an interval too.
    Negate,
    Abs,
    Sign,
    Ceil,
    Floor,
    /// Ties go to even for a double, and away from zero for a decimal, which may be given places.
    Round,
    Trunc,
    /// The number of a decimal's places.
    Scale,
    /// A decimal without what is beyond this many places.
    HighPart(u8),
    /// What is beyond this many places of a decimal, moved up to the point. It must fit the call's type exactly.
    LowPart(u8),
    /// The whole part of a quotient of decimals.
    Div,
    Sqrt,
    Exp,
    Ln,
    /// To base 10, or of a second argument to the base of the first.
    Log,
    Power,
    Sin,
    Cos,
    Tan,
    Asin,
    Acos,
    /// Of a slope, or of its rise and its run.
    Atan,
    Degrees,
    Radians,
    WidthBucket,
    BitAnd,
    BitOr,
    BitXor,
    BitNot,
    ShiftLeft,
    ShiftRight,
}

impl MathFunction {
    pub(super) fn apply(self, values: &[Value], ty: Type) -> Result<Value, SqlError> {
        use Value::{Double, Int};
        match (self, values) {
            (Self::Negate, [Int(value)]) => integer(value.checked_neg(), ty),
            (Self::Negate, [Value::Interval(value)]) => value
                .checked_neg()
                .map(Value::Interval)
                .ok_or_else(Interval::out_of_range),
            (Self::Abs, [Int(value)]) => integer(value.checked_abs(), ty),
            (Self::BitNot, [Int(value)]) => Ok(Int(!value)),
            (_, [Int(left), Int(right)]) => self.of_bits(*left, *right, ty).map(Int),
            (Self::Scale, [Value::Decimal { scale, .. }]) => Ok(Int((*scale).into())),
            (Self::WidthBucket, [value, low, high, Int(count)]) => {
                integer(width_bucket([value, low, high], *count)?, ty)
            }
            (Self::Power, [Double(base), Double(exponent)]) => power(*base, *exponent).map(Double),
            (Self::Atan, [Double(rise), Double(run)]) => Ok(Double(rise.atan2(*run))),
            (_, [Double(value)]) => self.of_double(*value).map(Double),
            (Self::HighPart(places), [value]) => {
                let high = Numeric::of(value)
                    .ok_or_else(ill_typed)?
                    .truncated(places.into());
                high.fit(ty).map_err(|_| {
                    too_wide(format_args!(
                        "{} digits before the point",
                        MAX_PRECISION - places
                    ))
                })
            }
            (Self::LowPart(places), [value]) => low_part(value, places.into(), ty),
            (_, [first, rest @ ..]) => {
                let first = Numeric::of(first).ok_or_else(ill_typed)?;
                self.of_decimal(first, rest.first().and_then(Numeric::of))?
                    .fit(ty)
            }
            _ => Err(ill_typed()),
        }
    }

    /// A shift counts its distance modulo the width, and does not check for overflow.
    fn of_bits(self, left: i64, right: i64, ty: Type) -> Result<i64, SqlError> {
        let distance = right as u32 % if ty == Type::BigInt { 64 } else { 32 };
        let bits = match self {
            Self::BitAnd => left & right,
            Self::BitOr => left | right,
            Self::BitXor => left ^ right,
            Self::ShiftLeft => left << distance,
            Self::ShiftRight => left >> distance,
            _ => return Err(ill_typed()),
        };
        Ok(match ty {
            Type::SmallInt => (bits as i16).into(),
            Type::Int => (bits as i32).into(),
            _ => bits,
        })
    }

    fn of_double(self, value: f64) -> Result<f64, SqlError> {
        let beyond_domain = || SqlError::new("22003", "input is out of range");
        Ok(match self {
            Self::Negate => -value,
            Self::Abs => value.abs(),
            Self::Sign => f64::from(i8::from(value > 0.0) - i8::from(value < 0.0)),
            Self::Ceil => value.ceil(),
            Self::Floor => value.floor(),
            Self::Round => value.round_ties_even(),
            Self::Trunc => value.trunc(),
            Self::Sqrt if value < 0.0 => return Err(negative_root()),
            Self::Sqrt => value.sqrt(),
            Self::Exp => double(value.exp(), value.is_infinite(), value.is_infinite())?,
            Self::Ln | Self::Log if value <= 0.0 => return Err(no_logarithm()),
            Self::Ln => value.ln(),
            Self::Log => value.log10(),
            Self::Sin | Self::Cos | Self::Tan if value.is_infinite() => return Err(beyond_domain()),
            Self::Asin | Self::Acos if value.abs() > 1.0 => return Err(beyond_domain()),
            Self::Sin => value.sin(),
            Self::Cos => value.cos(),
            Self::Tan => value.tan(),
            Self::Asin => value.asin(),
            Self::Acos => value.acos(),
            Self::Atan => value.atan(),
            Self::Degrees => Arithmetic::Divide.doubles(value, PI / 180.0)?,
            Self::Radians => Arithmetic::Multiply.doubles(value, PI / 180.0)?,
            _ => return Err(ill_typed()),
        })
    }

    fn of_decimal(self, value: Numeric, second: Option<Numeric>) -> Result<Numeric, SqlError> {
        // Beyond this many places a rounding changes nothing, or else is too long anyway.
        let places = |places: Option<Numeric>| {
            let places = places.and_then(|places| i32::try_from(places.digits).ok());
            places.unwrap_or(0).clamp(-MAX_DIGITS - 1, MAX_DIGITS + 1)
        };
        Ok(match (self, second) {
            (Self::Negate, _) => Numeric::new(-value.digits, value.scale),
            (Self::Abs, _) => Numeric::new(value.digits.into_parts().1, value.scale),
            (Self::Sign, _) if value.is_negative() => Numeric::new(-1, 0),
            (Self::Sign, _) => Numeric::new(u8::from(!value.is_zero()), 0),
            (Self::Ceil, _) => whole_towards(value, 1),
            (Self::Floor, _) => whole_towards(value, -1),
            (Self::Round, count) => value.rounded(places(count)),
            (Self::Trunc, count) => value.truncated(places(count)),
            (Self::Scale, _) => Numeric::new(value.scale, 0),
            (Self::Div, Some(divisor)) if divisor.is_zero() => return Err(division_by_zero()),
            (Self::Div, Some(divisor)) => {
                Numeric::new(value.aligned(divisor, |a, b| a / b).digits, 0)
            }
            (Self::Sqrt, _) => inexact::sqrt(value)?,
            (Self::Exp, _) => inexact::exp(&value)?,
            (Self::Ln, _) => inexact::ln(&value)?,
            (Self::Log, None) => inexact::log(&Numeric::new(10, 0), &value)?,
            (Self::Log, Some(of)) => inexact::log(&value, &of)?,
            (Self::Power, Some(exponent)) => inexact::power(&value, &exponent)?,
            _ => return Err(ill_typed()),
        })
    }
}

fn low_part(value: &Value, places: i32, ty: Type) -> Result<Value, SqlError> {
    let value = Numeric::of(value).ok_or_else(ill_typed)?;
    let rest = value.clone().aligned(value.truncated(places), |a, b| a - b);
    let low = Numeric::new(rest.digits, rest.scale - places);
    let most = i32::from(ty.scale());
    if low.scale > most && low.clone().trimmed().scale > most {
        return Err(too_wide(format_args!("{} places", places + most)));
    }
    low.fit(ty)
}

fn too_wide(limit: std::fmt::Arguments) -> SqlError {
    SqlError::new(
        "22003",
        format!("a view's sum of numbers with more than {limit} is not supported"),
    )
}

/// The nearest whole number on the side that has the sign of `step`.
fn whole_towards(value: Numeric, step: i8) -> Numeric {
    let whole = value.clone().truncated(0);
    let is_short = value.compare(whole.clone()) == step.cmp(&0);
    Numeric::new(whole.digits + if is_short { step } else { 0 }, 0)
}

fn power(base: f64, exponent: f64) -> Result<f64, SqlError> {
    let is_whole = exponent.is_nan() || exponent.floor() == exponent;
    check_power(base == 0.0 && exponent < 0.0, base < 0.0 && !is_whole)?;
    let infinite = base.is_infinite() || exponent.is_infinite();
    double(base.powf(exponent), infinite, infinite || base == 0.0)
}

pub(super) fn check_power(inverts_zero: bool, is_complex: bool) -> Result<(), SqlError> {
    let message = match (inverts_zero, is_complex) {
        (true, _) => "zero raised to a negative power is undefined",
        (_, true) => "a negative number raised to a non-integer power yields a complex result",
        _ => return Ok(()),
    };
    Err(SqlError::new("2201F", message))
}

pub(super) fn negative_root() -> SqlError {
    SqlError::new("2201F", "cannot take square root of a negative number")
}

pub(super) fn no_logarithm() -> SqlError {
    SqlError::new(
        "2201E",
        "cannot take logarithm of zero or a negative number",
    )
}

/// `None` if the width of the range overflows.
fn width_bucket(numbers: [&Value; 3], count: i64) -> Result<Option<i64>, SqlError> {
    let [value, low, high] = numbers;
    let is = |number: &Value, test: fn(f64) -> bool| matches!(number, Value::Double(double) if test(*double));
    let is_unbounded = |bound| is(bound, |double| !double.is_finite());
    if count <= 0
        || low == high
        || is(value, f64::is_nan)
        || is_unbounded(low)
        || is_unbounded(high)
    {
        let message =
            "width_bucket needs a number, two different finite bounds and a positive count";
        return Err(SqlError::new("2201G", message));
    }
    let direction = low.cmp(high);
    if value.cmp(low) == direction {
        return Ok(Some(0));
    }
    if value.cmp(high) != direction {
        return Ok(Some(count + 1));
    }
    if let [
        Value::Double(value),
        Value::Double(low),
        Value::Double(high),
    ] = numbers
    {
        let bucket = count as f64 * (value - low) / (high - low) + 1.0;
        return Ok(bucket.is_finite().then_some(bucket as i64));
    }
    let past_low = |number: &Value| {
        let (number, low) = Numeric::of(number)
            .zip(Numeric::of(low))
            .ok_or_else(ill_typed)?;
        Arithmetic::Subtract.long_decimals(number, low)
    };
    let scaled = past_low(value)?.times(&Numeric::new(count, 0));
    let before = Arithmetic::Divide.long_decimals(scaled, past_low(high)?)?;
    Ok(i64::try_from(before.truncated(0).digits + 1).ok())
}
