//! From the complete state of an aggregate to its value.
//!
//! This is the only place where a sum is rounded or a count is narrowed. A value that does not
//! fit its type is an error, never a wrapped number.

use std::collections::BTreeMap;

use skewproof_query::{
    Aggregate, Argument, Arithmetic, Function, MAX_PRECISION, OfValues, SqlError, Type, Value, View,
};

use crate::{Count, ExactSum, Group, State};

/// The SQLSTATE of a value that does not fit its type.
pub(crate) const OUT_OF_RANGE: &str = "22003";

/// The most that the packed rows of a `string_agg` or an `array_agg` may take.
const MAX_LIST_BYTES: usize = 16 << 20;

const TOO_MANY_FOR_A_PERCENTILE: &str = "bigint out of range: too many values for a percentile";
const TOO_LONG: &str = "numeric field overflow: a sum of more than 38 digits is not supported";

impl Group {
    /// The value of one of the view's aggregates over these combinations.
    pub fn aggregate(&self, view: &View, index: usize) -> Result<Value, SqlError> {
        let (aggregate, state) = view
            .aggregates
            .get(index)
            .zip(self.partial.states.get(index))
            .ok_or_else(|| SqlError::internal("a group lacks an aggregate"))?;
        match (state, &aggregate.argument) {
            (State::Implied, Argument::Distinct(key)) => {
                let values = self.distinct.get(key - view.group_keys);
                let values =
                    values.ok_or_else(|| SqlError::internal("a group lacks its values"))?;
                match aggregate.function {
                    Function::Count => {
                        let counted = self.counted.get(key - view.group_keys);
                        let counted = Count::from(*counted.unwrap_or(&0));
                        count_as(values.len() as Count + counted, aggregate.ty)
                    }
                    Function::Percentile(bits) => percentile(values, f64::from_bits(bits)),
                    Function::OfValues(function) => of_values(function, values, aggregate.ty),
                    _ => Ok(values.keys().next().cloned().unwrap_or_default()),
                }
            }
            (State::Implied, _) => count_as(self.partial.count, aggregate.ty),
            _ => state.value(aggregate),
        }
    }
}

impl State {
    /// Whether the mean of these exact numbers is `digits / 10^scale`, with no rounding. It is also
    /// false if they are too long to tell.
    pub fn has_mean(&self, aggregate: &Aggregate, digits: i128, scale: u8) -> bool {
        let Self::Sum { total, values } = self else {
            return false;
        };
        let shifted = |number: i128, places| number.checked_mul(10_i128.checked_pow(places)?);
        let is_equal = || {
            let product = digits.checked_mul(i128::try_from(*values).ok()?)?;
            let product = shifted(product, places_of(aggregate).cast_unsigned())?;
            Some(product == shifted(total.quotient(0, 1)?, scale.into())?)
        };
        is_equal() == Some(true)
    }

    /// The result of `aggregate` from its complete state. An implied one has none of its own.
    pub fn value(&self, aggregate: &Aggregate) -> Result<Value, SqlError> {
        match self {
            Self::Count(count) => count_as(*count, aggregate.ty),
            Self::Implied | Self::Sum { values: 0, .. } => Ok(Value::Null),
            Self::Sum { total, values } => sum_or_mean(aggregate, total, *values),
            Self::Min(value) | Self::Max(value) | Self::Latest(value) => Ok(value.clone()),
        }
    }
}

/// A count as a BIGINT, or as a decimal of 38 digits.
fn count_as(count: Count, ty: Type) -> Result<Value, SqlError> {
    const TOO_MANY_DIGITS: i128 = 10_i128.pow(MAX_PRECISION as u32);
    match (ty, i64::try_from(count), i128::try_from(count)) {
        (Type::Decimal { .. }, _, Ok(digits @ ..TOO_MANY_DIGITS)) => {
            Ok(Value::Decimal { digits, scale: 0 })
        }
        (Type::Decimal { .. }, ..) => Err(out_of_range(
            "numeric field overflow: a count of more than 38 digits is not supported",
        )),
        (_, Ok(count), _) => Ok(Value::Int(count)),
        _ => Err(out_of_range(
            "bigint out of range (a count that is written as count(...)::numeric has 38 digits)",
        )),
    }
}

/// As `percentile_disc` chooses it.
fn percentile(values: &BTreeMap<Value, Count>, fraction: f64) -> Result<Value, SqlError> {
    Ok(nth(values, (fraction * number_of(values)?).ceil()))
}

fn number_of(values: &BTreeMap<Value, Count>) -> Result<f64, SqlError> {
    let all = (values.values()).fold(0, |all: Count, count| all.saturating_add(*count));
    match i64::try_from(all) {
        Ok(all) => Ok(all as f64),
        Err(_) => Err(out_of_range(TOO_MANY_FOR_A_PERCENTILE)),
    }
}

/// The value at this position from 1, or the last if there are too few.
fn nth(values: &BTreeMap<Value, Count>, position: f64) -> Value {
    let mut passed = 0;
    let found = values.iter().find(|(_, count)| {
        passed += *count;
        passed >= position as Count
    });
    found
        .or(values.last_key_value())
        .map_or(Value::Null, |(value, _)| value.clone())
}

fn of_values(
    function: OfValues,
    values: &BTreeMap<Value, Count>,
    ty: Type,
) -> Result<Value, SqlError> {
    let Some(first) = values.keys().next() else {
        return Ok(Value::Null);
    };
    match function {
        OfValues::Interpolated(bits) | OfValues::InterpolatedDescending(bits) => {
            let count = number_of(values)?;
            let value = |at: f64| match function {
                OfValues::Interpolated(_) => nth(values, at + 1.0),
                _ => nth(values, count - at),
            };
            let position = f64::from_bits(bits) * (count - 1.0);
            Ok(match [position.floor(), position.ceil()].map(value) {
                [Value::Double(low), Value::Double(high)] if position.fract() > 0.0 => {
                    Value::Double(low + position.fract() * (high - low))
                }
                [low, _] => low,
            })
        }
        OfValues::List | OfValues::DistinctList => {
            let mut list = String::new();
            for (value, count) in values {
                let Value::Text(row) = value else { continue };
                let copies = if function == OfValues::List {
                    usize::try_from(*count).unwrap_or(usize::MAX)
                } else {
                    1
                };
                if row.len().saturating_mul(copies) > MAX_LIST_BYTES - list.len() {
                    return Err(out_of_range(
                        "a string_agg or array_agg of more than 16 MiB is not supported",
                    ));
                }
                list.extend(std::iter::repeat_n(&**row, copies));
            }
            Ok(list.as_str().into())
        }
        OfValues::DistinctSum | OfValues::DistinctAvg => {
            let scale = if let Value::Decimal { scale, .. } = first {
                *scale
            } else {
                0
            };
            let aggregate = Aggregate {
                function: if function == OfValues::DistinctSum {
                    Function::Sum
                } else {
                    Function::Avg
                },
                argument: Argument::Across(skewproof_query::Expr::Column(
                    0,
                    Type::decimal(MAX_PRECISION, scale),
                )),
                ty,
            };
            let mut state = State::empty(&aggregate);
            values.keys().for_each(|value| state.add(value, 1));
            state.value(&aggregate)
        }
    }
}

/// The scale of the values that are summed.
fn places_of(aggregate: &Aggregate) -> i32 {
    match &aggregate.argument {
        Argument::Local { expr, .. } | Argument::Across(expr) => match expr.ty() {
            Type::Decimal { scale, .. } => i32::from(scale),
            _ => 0,
        },
        Argument::Star | Argument::Distinct(_) => 0,
    }
}

fn sum_or_mean(aggregate: &Aggregate, total: &ExactSum, values: Count) -> Result<Value, SqlError> {
    if aggregate.function == Function::Tally && i64::try_from(values).is_err() {
        return Err(out_of_range(TOO_MANY_FOR_A_PERCENTILE));
    } else if values == Count::MAX {
        return Err(out_of_range("too many values to sum"));
    }
    let divisor = if matches!(aggregate.function, Function::Avg) {
        values
    } else {
        1
    };
    let places = places_of(aggregate);
    match aggregate.ty {
        Type::Text => Ok(total.to_text()),
        Type::Double if aggregate.function == Function::Sum && total.is_negative_zero(values) => {
            Ok(Value::Double(-0.0))
        }
        Type::Double => {
            let sum = total.to_double();
            if total.is_finite() && sum.is_infinite() {
                return Err(out_of_range("value out of range: overflow"));
            }
            Ok(Value::Double(sum / divisor as f64 / 10_f64.powi(places)))
        }
        Type::Numeric => {
            let digits = total.quotient(0, 1).ok_or_else(|| out_of_range(TOO_LONG))?;
            let sum = Value::Decimal {
                digits,
                scale: places as u8,
            };
            let count =
                i128::try_from(divisor).map_err(|_| out_of_range("too many values to sum"))?;
            Arithmetic::Divide.apply(
                &sum,
                &Value::Decimal {
                    digits: count,
                    scale: 0,
                },
                Type::Numeric,
            )
        }
        Type::Decimal { precision, scale } => total
            .quotient(i32::from(scale) - places, divisor)
            .filter(|digits| digits.unsigned_abs() < 10_u128.saturating_pow(precision.into()))
            .map(|digits| Value::Decimal { digits, scale })
            .ok_or_else(|| out_of_range(TOO_LONG)),
        _ => total
            .quotient(-places, divisor)
            .and_then(|sum| i64::try_from(sum).ok())
            .map(Value::Int)
            .ok_or_else(|| out_of_range("bigint out of range")),
    }
}

fn out_of_range(message: &str) -> SqlError {
    SqlError::new(OUT_OF_RANGE, message)
}
