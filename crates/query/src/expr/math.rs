//! Functions of numbers.

use arrow::datatypes::i256;
use serde::{Deserialize, Serialize};

use super::ill_typed;
use super::number::{Wide, double, integer, power_of_ten};
use crate::{SqlError, Type, Value};

/// A function of numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MathFunction {
    /// Unary minus.
    Negate,
    /// The magnitude.
    Abs,
    /// -1, 0 or 1.
    Sign,
    /// Rounds up to a whole number.
    Ceil,
    /// Rounds down to a whole number.
    Floor,
    /// Rounds to this many places: ties go to even for a double, away from zero for a decimal.
    Round(i8),
    /// Rounds towards zero to this many places.
    Trunc(i8),
    /// The square root of a double.
    Sqrt,
    /// e to the power of a double.
    Exp,
    /// The natural logarithm of a double.
    Ln,
    /// The common logarithm of a double.
    Log10,
    /// One double to the power of another.
    Power,
    /// `&` on two integers.
    BitAnd,
    /// `|` on two integers.
    BitOr,
}

impl MathFunction {
    pub(super) fn apply(self, values: &[Value], ty: Type) -> Result<Value, SqlError> {
        match (self, values) {
            (Self::Negate, [Value::Int(value)]) => integer(value.checked_neg(), ty),
            (Self::Abs, [Value::Int(value)]) => integer(value.checked_abs(), ty),
            (Self::BitAnd, [Value::Int(left), Value::Int(right)]) => Ok(Value::Int(left & right)),
            (Self::BitOr, [Value::Int(left), Value::Int(right)]) => Ok(Value::Int(left | right)),
            (Self::Power, [Value::Double(base), Value::Double(exponent)]) => {
                power(*base, *exponent).map(Value::Double)
            }
            (_, [Value::Double(value)]) => self.of_double(*value).map(Value::Double),
            (_, [Value::Decimal { digits, scale }]) => self
                .of_decimal(Wide::new(*digits, *scale))
                .ok_or_else(|| SqlError::out_of_range(ty))?
                .value(ty),
            _ => Err(ill_typed()),
        }
    }

    fn of_double(self, value: f64) -> Result<f64, SqlError> {
        Ok(match self {
            Self::Negate => -value,
            Self::Abs => value.abs(),
            Self::Sign => f64::from(i8::from(value > 0.0) - i8::from(value < 0.0)),
            Self::Ceil => value.ceil(),
            Self::Floor => value.floor(),
            Self::Round(_) => value.round_ties_even(),
            Self::Trunc(_) => value.trunc(),
            Self::Sqrt if value < 0.0 => {
                return Err(SqlError::new(
                    "2201F",
                    "cannot take square root of a negative number",
                ));
            }
            Self::Sqrt => value.sqrt(),
            Self::Exp => double(value.exp(), value.is_infinite(), value.is_infinite())?,
            Self::Ln | Self::Log10 if value <= 0.0 => {
                return Err(SqlError::new(
                    "2201E",
                    "cannot take logarithm of zero or a negative number",
                ));
            }
            Self::Ln => value.ln(),
            Self::Log10 => value.log10(),
            Self::Power | Self::BitAnd | Self::BitOr => return Err(ill_typed()),
        })
    }

    fn of_decimal(self, value: Wide) -> Option<Wide> {
        let Wide { digits, scale } = value;
        // Drops the digits after `places`, and steps away from zero if they had the sign `outwards`.
        let cut = |places: i32, outwards: i256| {
            let places = places.min(scale);
            let factor = power_of_ten(scale.abs_diff(places))?;
            let step = if digits.checked_rem(factor)?.signum() == outwards {
                outwards
            } else {
                i256::ZERO
            };
            Some(Wide {
                digits: digits.checked_div(factor)?.wrapping_add(step),
                scale: places,
            })
        };
        match self {
            Self::Negate => Some(Wide {
                digits: digits.wrapping_neg(),
                scale,
            }),
            Self::Abs => Some(Wide {
                digits: digits.wrapping_abs(),
                scale,
            }),
            Self::Sign => Some(Wide {
                digits: digits.signum(),
                scale: 0,
            }),
            Self::Ceil => cut(0, i256::ONE),
            Self::Floor => cut(0, i256::MINUS_ONE),
            Self::Trunc(places) => cut(places.into(), i256::ZERO),
            Self::Round(places) => Some(Wide {
                digits: value.at(places.into())?,
                scale: places.into(),
            }),
            _ => None,
        }
    }
}

fn power(base: f64, exponent: f64) -> Result<f64, SqlError> {
    if base == 0.0 && exponent < 0.0 {
        return Err(SqlError::new(
            "2201F",
            "zero raised to a negative power is undefined",
        ));
    }
    if base < 0.0 && !exponent.is_nan() && exponent.floor() != exponent {
        return Err(SqlError::new(
            "2201F",
            "a negative number raised to a non-integer power yields a complex result",
        ));
    }
    let infinite = base.is_infinite() || exponent.is_infinite();
    double(base.powf(exponent), infinite, infinite || base == 0.0)
}
