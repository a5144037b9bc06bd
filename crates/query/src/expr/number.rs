//! Arithmetic that fails where PostgreSQL's does, instead of wrapping or going infinite.
//!
//! Decimals are computed in 256 bits, where the product of any two fits, and then rounded half
//! away from zero to the result's scale.

use arrow::datatypes::i256;
use serde::{Deserialize, Serialize};

use super::ill_typed;
use crate::{SqlError, Type, Value};

/// The most digits that a decimal holds.
pub const MAX_PRECISION: u8 = 38;

/// The least scale of a decimal quotient or average.
pub(crate) const QUOTIENT_SCALE: u8 = 16;

/// An operator on two numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Arithmetic {
    /// `+`
    Add,
    /// `-`
    Subtract,
    /// `*`
    Multiply,
    /// `/`, which truncates integers.
    Divide,
    /// `%`, with the sign of the dividend.
    Remainder,
}

impl Arithmetic {
    pub(super) fn apply(self, left: &Value, right: &Value, ty: Type) -> Result<Value, SqlError> {
        match (left, right) {
            (Value::Int(left), Value::Int(right)) => integer(self.integers(*left, *right)?, ty),
            (Value::Double(left), Value::Double(right)) => {
                self.doubles(*left, *right).map(Value::Double)
            }
            (
                &Value::Decimal {
                    digits: left,
                    scale: left_scale,
                },
                &Value::Decimal {
                    digits: right,
                    scale: right_scale,
                },
            ) => {
                let digits = self.decimals(
                    Wide::new(left, left_scale),
                    Wide::new(right, right_scale),
                    ty,
                )?;
                Ok(Value::Decimal {
                    digits,
                    scale: ty.scale(),
                })
            }
            _ => Err(ill_typed()),
        }
    }

    /// `None` if the result does not fit in 64 bits.
    fn integers(self, left: i64, right: i64) -> Result<Option<i64>, SqlError> {
        Ok(match self {
            Self::Add => left.checked_add(right),
            Self::Subtract => left.checked_sub(right),
            Self::Multiply => left.checked_mul(right),
            _ if right == 0 => return Err(division_by_zero()),
            Self::Divide => left.checked_div(right),
            Self::Remainder => Some(left.wrapping_rem(right)),
        })
    }

    #[inline]
    pub(super) fn doubles(self, left: f64, right: f64) -> Result<f64, SqlError> {
        let (result, may_be_zero) = match self {
            Self::Add => (left + right, true),
            Self::Subtract => (left - right, true),
            Self::Multiply => (left * right, left == 0.0 || right == 0.0),
            Self::Divide if right == 0.0 && !left.is_nan() => return Err(division_by_zero()),
            Self::Divide => (left / right, left == 0.0 || right.is_infinite()),
            Self::Remainder => return Err(ill_typed()),
        };
        double(
            result,
            left.is_infinite() || right.is_infinite(),
            may_be_zero,
        )
    }

    /// The digits of the result at the scale of `ty`.
    pub(super) fn decimals(self, left: Wide, right: Wide, ty: Type) -> Result<i128, SqlError> {
        if matches!(self, Self::Divide | Self::Remainder) && right.digits == i256::ZERO {
            return Err(division_by_zero());
        }
        let scale = left.scale.max(right.scale);
        let aligned = |combine: fn(i256, i256) -> Option<i256>| {
            Some(Wide {
                digits: combine(left.at(scale)?, right.at(scale)?)?,
                scale,
            })
        };
        let result = match self {
            Self::Add => aligned(i256::checked_add),
            Self::Subtract => aligned(i256::checked_sub),
            Self::Remainder => aligned(i256::checked_rem),
            Self::Multiply => Some(Wide {
                digits: left.digits.wrapping_mul(right.digits),
                scale: left.scale + right.scale,
            }),
            Self::Divide => {
                let scale = i32::from(ty.scale());
                let digits = left
                    .at(scale + right.scale)
                    .and_then(|dividend| rounded_quotient(dividend, right.digits));
                digits.map(|digits| Wide { digits, scale })
            }
        };
        result.ok_or_else(|| SqlError::out_of_range(ty))?.fit(ty)
    }
}

/// A decimal in the middle of a computation: `digits / 10^scale`. The scale may be negative.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wide {
    pub digits: i256,
    pub scale: i32,
}

impl Wide {
    pub fn new(digits: i128, scale: u8) -> Self {
        Self {
            digits: i256::from_i128(digits),
            scale: scale.into(),
        }
    }

    /// The digits at another scale, rounded half away from zero. `None` if they overflow.
    pub fn at(self, scale: i32) -> Option<i256> {
        if scale == self.scale || self.digits == i256::ZERO {
            return Some(self.digits);
        }
        match power_of_ten(scale.abs_diff(self.scale)) {
            Some(factor) if scale > self.scale => self.digits.checked_mul(factor),
            Some(factor) => rounded_quotient(self.digits, factor),
            None => (scale < self.scale).then_some(i256::ZERO),
        }
    }

    /// The digits of the nearest value of the decimal type `ty`.
    pub fn fit(self, ty: Type) -> Result<i128, SqlError> {
        let Type::Decimal { precision, scale } = ty else {
            return Err(ill_typed());
        };
        let bound = 10u128.pow(precision.min(MAX_PRECISION).into());
        let digits = self.at(scale.into()).and_then(i256::to_i128);
        digits
            .filter(|digits| digits.unsigned_abs() < bound)
            .ok_or_else(|| SqlError::out_of_range(ty))
    }

    /// The nearest value of the integer or decimal type `ty`.
    pub fn value(self, ty: Type) -> Result<Value, SqlError> {
        match ty {
            Type::Decimal { scale, .. } => Ok(Value::Decimal {
                digits: self.fit(ty)?,
                scale,
            }),
            _ => integer(
                self.at(0)
                    .and_then(i256::to_i128)
                    .and_then(|whole| whole.try_into().ok()),
                ty,
            ),
        }
    }
}

pub(super) fn power_of_ten(exponent: u32) -> Option<i256> {
    10i128
        .checked_pow(exponent)
        .map(i256::from_i128)
        .or_else(|| i256::from_i128(10).checked_pow(exponent))
}

fn rounded_quotient(dividend: i256, divisor: i256) -> Option<i256> {
    let quotient = dividend.checked_div(divisor)?;
    let remainder = dividend.checked_rem(divisor)?.checked_abs()?;
    if remainder < divisor.checked_abs()?.wrapping_sub(remainder) {
        return Some(quotient);
    }
    quotient.checked_add(dividend.signum().wrapping_mul(divisor.signum()))
}

/// Checks that a result, if there is one, fits the integer type `ty`.
pub(super) fn integer(result: Option<i64>, ty: Type) -> Result<Value, SqlError> {
    let result = result.filter(|&result| ty != Type::Int || i32::try_from(result).is_ok());
    result
        .map(Value::Int)
        .ok_or_else(|| SqlError::out_of_range(ty))
}

/// Checks that a result is infinite or zero only where its operands allow it.
#[inline]
pub(super) fn double(
    result: f64,
    may_be_infinite: bool,
    may_be_zero: bool,
) -> Result<f64, SqlError> {
    if result.is_infinite() && !may_be_infinite {
        Err(SqlError::new("22003", "value out of range: overflow"))
    } else if result == 0.0 && !may_be_zero {
        Err(SqlError::new("22003", "value out of range: underflow"))
    } else {
        Ok(result)
    }
}

fn division_by_zero() -> SqlError {
    SqlError::new("22012", "division by zero")
}
