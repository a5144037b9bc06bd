//! Arithmetic that fails where PostgreSQL's does, instead of wrapping or going infinite.
//!
//! Sums, differences, products and remainders of decimals are exact. A quotient has the scale that
//! PostgreSQL chooses for its operands. Each is tried in 128 bits first.

use serde::{Deserialize, Serialize};

use super::cast::rounded_quotient;
use super::ill_typed;
use crate::numeric::Leading;
use crate::{Interval, MAX_PRECISION, Numeric, SqlError, Type, Value};

/// An operator on two numbers. Intervals can also be added, subtracted, and scaled by a double.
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

/// The digits and the scale of a [`Value::Decimal`].
pub(super) type Short = (i128, u8);

impl Arithmetic {
    /// The result, of type `ty`, for two operands that are not NULL.
    pub fn apply(self, left: &Value, right: &Value, ty: Type) -> Result<Value, SqlError> {
        match (left, right) {
            (Value::Int(left), Value::Int(right)) => integer(self.integers(*left, *right)?, ty),
            (Value::Double(left), Value::Double(right)) => {
                self.doubles(*left, *right).map(Value::Double)
            }
            (Value::Interval(left), _) => self.interval(*left, right).map(Value::Interval),
            (
                &Value::Decimal {
                    digits: a,
                    scale: of_a,
                },
                &Value::Decimal {
                    digits: b,
                    scale: of_b,
                },
            ) if let Some((digits, scale)) = self.short_decimals((a, of_a), (b, of_b)) => {
                Ok(Value::Decimal { digits, scale })
            }
            _ => {
                let (left, right) = Numeric::of(left)
                    .zip(Numeric::of(right))
                    .ok_or_else(ill_typed)?;
                self.long_decimals(left, right)?.fit(ty)
            }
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

    /// `None` if the result or a step towards it is too long, or if there is no result.
    #[inline]
    pub(super) fn short_decimals(self, (a, of_a): Short, (b, of_b): Short) -> Option<Short> {
        const BOUND: u128 = 10_u128.pow(MAX_PRECISION as u32);
        let shifted =
            |digits: i128, places: u8| digits.checked_mul(10_i128.checked_pow(places.into())?);
        let larger = of_a.max(of_b);
        let aligned = |combine: fn(i128, i128) -> Option<i128>| {
            combine(shifted(a, larger - of_a)?, shifted(b, larger - of_b)?)
        };
        let (digits, scale) = match self {
            Self::Add => (aligned(i128::checked_add)?, larger),
            Self::Subtract => (aligned(i128::checked_sub)?, larger),
            Self::Remainder => (aligned(i128::checked_rem)?, larger),
            Self::Multiply => (a.checked_mul(b)?, of_a.checked_add(of_b)?),
            Self::Divide => {
                let leading =
                    |digits: i128, scale: u8| Leading::of(digits.unsigned_abs(), scale.into());
                let scale = leading(a, of_a).quotient_scale(leading(b, of_b), larger.into());
                let scale = u8::try_from(scale).ok()?;
                let dividend = shifted(a, (scale - of_a).checked_add(of_b)?)?;
                (rounded_quotient(dividend, b)?, scale)
            }
        };
        (digits.unsigned_abs() < BOUND && scale <= MAX_PRECISION).then_some((digits, scale))
    }

    pub(super) fn long_decimals(self, left: Numeric, right: Numeric) -> Result<Numeric, SqlError> {
        Ok(match self {
            Self::Add => left.aligned(right, |a, b| a + b),
            Self::Subtract => left.aligned(right, |a, b| a - b),
            Self::Multiply => left.times(&right),
            _ if right.is_zero() => return Err(division_by_zero()),
            Self::Remainder => left.aligned(right, |a, b| a % b),
            Self::Divide => {
                let scale = left
                    .leading()
                    .quotient_scale(right.leading(), left.scale.max(right.scale));
                left.over(&right, scale)
            }
        })
    }

    fn interval(self, left: Interval, right: &Value) -> Result<Interval, SqlError> {
        let result = match (self, right) {
            (Self::Add, Value::Interval(right)) => left.checked_add(*right),
            (Self::Subtract, Value::Interval(right)) => right
                .checked_neg()
                .and_then(|right| left.checked_add(right)),
            (Self::Multiply, Value::Double(factor)) => left.scaled(|field| field * factor),
            (Self::Divide, Value::Double(0.0)) => return Err(division_by_zero()),
            (Self::Divide, Value::Double(divisor)) => left.scaled(|field| field / divisor),
            _ => return Err(ill_typed()),
        };
        result.ok_or_else(Interval::out_of_range)
    }
}

/// Checks that a result, if there is one, fits the integer type `ty`.
pub(super) fn integer(result: Option<i64>, ty: Type) -> Result<Value, SqlError> {
    Value::exact(result.map(i128::from), ty)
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

pub(super) fn division_by_zero() -> SqlError {
    SqlError::new("22012", "division by zero")
}
