//! Conversions between types.

use super::string::checked_length;
use super::time::{checked_micros, day_of};
use crate::interval::DAY;
use crate::{Numeric, SqlError, Type, Value};

impl Value {
    /// The value from which [`Self::cast`] gives this one's cast from the type `from` to `to`. A REAL
    /// and a CHAR need that, since their values do not tell them from a double and a TEXT.
    pub fn before_cast(self, from: Type, to: Type) -> Self {
        match (&self, from) {
            (Self::Text(padded), Type::Char(_)) => padded.trim_end_matches(' ').into(),
            (Self::Double(_), Type::Real) if to.is_string() => self.printed_as(from).into_owned(),
            (&Self::Double(real), Type::Real) if to.bare() == Type::Numeric => {
                Self::Double(format!("{real:.5e}").parse().unwrap_or(real))
            }
            _ => self,
        }
    }

    /// What `CAST(value AS ty)` gives, except that a text which is too long for a CHAR is an error.
    pub fn cast(&self, ty: Type) -> Result<Self, SqlError> {
        match (self, ty) {
            (Self::Null, _)
            | (Self::Text(_), Type::Text)
            | (Self::Boolean(_), Type::Boolean)
            | (Self::Double(_), Type::Double)
            | (Self::Decimal { .. } | Self::LongDecimal(_), Type::Numeric)
            | (Self::Date(_), Type::Date)
            | (Self::Interval(_), Type::Interval) => Ok(self.clone()),
            (Self::Text(text), _) => Self::parse(text, ty),
            (_, Type::Char(_)) => self.cast(Type::Text)?.cast(ty),
            (&Self::Double(double), Type::Real) => {
                let real = f64::from(double as f32);
                let is_lost = (real == 0.0 || real.is_infinite()) && real != double;
                (!is_lost)
                    .then_some(Self::Double(real))
                    .ok_or_else(|| SqlError::out_of_range(ty))
            }
            (&Self::Int(value), Type::Real) => Ok(Self::Double((value as f32).into())),
            (Self::Decimal { .. } | Self::LongDecimal(_), Type::Real) => {
                Self::parse(&self.to_string(), ty)
            }
            (Self::Boolean(value), Type::Text) => Ok(value.to_string().as_str().into()),
            // Each level of nesting can double the backslashes.
            (Self::Array(_), Type::Text) => {
                let text = self.to_string();
                checked_length(text.len()).map(|()| text.as_str().into())
            }
            (_, Type::Text) => Ok(self.to_string().as_str().into()),
            (Self::Boolean(value), Type::Int) => Ok(Self::Int((*value).into())),
            (Self::Int(value), Type::Boolean) => Ok(Self::Boolean(*value != 0)),
            (Self::Int(value), Type::Double) => Ok(Self::Double(*value as f64)),
            (Self::Int(value), _) if ty.is_exact() => rescaled((*value).into(), 0, ty),
            (Self::Double(value), _) if ty.is_integer() => Self::exact(
                (!value.is_nan()).then_some(value.round_ties_even() as i128),
                ty,
            ),
            (Self::Double(value), _) if ty.is_exact() => Numeric::of_double(*value)?.fit(ty),
            (Self::Decimal { digits, scale }, Type::Double) => decimal_to_double(*digits, *scale),
            (Self::Decimal { digits, scale }, _) if ty.is_exact() => rescaled(*digits, *scale, ty),
            (Self::LongDecimal(number), Type::Double) => Self::parse(&number.to_string(), ty),
            (Self::LongDecimal(number), _) if ty.is_exact() => Numeric::clone(number).fit(ty),
            (Self::Date(days), _) if ty.is_time() => {
                checked_micros(i64::from(*days).checked_mul(DAY)).map(|at| Self::instant(at, ty))
            }
            (Self::Timestamp(at) | Self::TimestampTz(at), Type::Date) => Ok(day_of(*at)),
            (Self::Timestamp(at) | Self::TimestampTz(at), _) if ty.is_time() => {
                Ok(Self::instant(*at, ty))
            }
            (Self::Array(items), Type::Array(element)) => {
                let items = items.iter().map(|item| item.cast(element.ty()));
                items.collect::<Result<_, _>>().map(Self::Array)
            }
            _ => Err(SqlError::new(
                "42846",
                format!("cannot cast {self} to {ty}"),
            )),
        }
    }
}

/// `digits / 10^scale` as an exact type, rounded half away from zero.
fn rescaled(digits: i128, scale: u8, ty: Type) -> Result<Value, SqlError> {
    if ty == Type::Numeric {
        return Ok(Value::Decimal { digits, scale });
    }
    let factor = 10_i128.checked_pow(scale.abs_diff(ty.scale()).into());
    let digits = factor.and_then(|factor| match scale <= ty.scale() {
        true => digits.checked_mul(factor),
        false => rounded_quotient(digits, factor),
    });
    Value::exact(digits, ty)
}

/// The quotient, rounded half away from zero.
pub(super) fn rounded_quotient(dividend: i128, divisor: i128) -> Option<i128> {
    let quotient = dividend.checked_div(divisor)?;
    let remainder = (dividend - quotient * divisor).unsigned_abs();
    if remainder < divisor.unsigned_abs() - remainder {
        return Some(quotient);
    }
    quotient.checked_add(dividend.signum() * divisor.signum())
}

/// Whether every value of the exact type `from` is also one of the exact type `to`.
pub fn is_lossless(from: Type, to: Type) -> bool {
    match (from.whole_digits(), to) {
        (Some(_), Type::SmallInt | Type::Int | Type::BigInt) => from.is_integer() && from <= to,
        (Some(whole), Type::Decimal { precision, scale }) => {
            scale >= from.scale() && whole + scale <= precision
        }
        (Some(_), Type::Numeric) => true,
        _ => false,
    }
}

pub(super) fn can_fail(from: Type, to: Type) -> bool {
    let is_total = (to == Type::Text && from.element().is_none())
        || (from.whole_digits().is_some() && to == Type::Double)
        || (from.is_timestamp() && to.is_time())
        || matches!(
            (from, to),
            (Type::Boolean, Type::Int) | (Type::Real, Type::Double)
        );
    !is_total && !is_lossless(from, to)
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
