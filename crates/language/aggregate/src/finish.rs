//! From a complete group to its row: aggregate values, then HAVING, then the outputs.
//!
//! This is the only place where a sum is rounded or a count is narrowed. A value that does not
//! fit its type is an error, never a wrapped number.

use std::collections::BTreeMap;

use skewproof_query::{
    Aggregate, Argument, Arithmetic, Function, OnError, Row, Shape, SqlError, Type, Value, View,
};

use crate::{Count, ExactSum, Failure, Group, State};

const TOO_LONG: &str = "numeric field overflow: a sum of more than 38 digits is not supported";

impl Group {
    /// The view's row for this complete group and how often it occurs, or `None` if the group is
    /// empty, HAVING rejects it, or it fails and is skipped. `key` holds the GROUP BY keys.
    pub fn finish(
        &self,
        view: &View,
        key: &[Value],
        on_error: OnError,
    ) -> Result<Option<(Row, Count)>, SqlError> {
        let failures = self.partial.failure.as_ref();
        if let Some(failure) = failures.and_then(|failures| failures.least())
            && on_error == OnError::Fail
        {
            return Err(failure.explain(view));
        }
        self.row(view, key).or_else(|error| match on_error {
            _ if self.is_too_large() => Err(error),
            OnError::Skip => Ok(None),
            OnError::Fail => Err(group_failure(view, key, &error).explain(view)),
        })
    }

    /// The failure of a sum, HAVING or an output over this complete group's good combinations.
    pub fn own_failure(&self, view: &View, key: &[Value]) -> Option<Failure> {
        let error = self.row(view, key).err().filter(|_| !self.is_too_large())?;
        Some(group_failure(view, key, &error))
    }

    /// Whether the group has more combinations than a BIGINT can count. No single bad record causes
    /// that, so `on_error = 'skip'` does not skip such a group.
    fn is_too_large(&self) -> bool {
        bigint(self.partial.count).is_err()
    }

    fn row(&self, view: &View, key: &[Value]) -> Result<Option<(Row, Count)>, SqlError> {
        if self.partial.count == 0 && !matches!(view.shape, Shape::Total) {
            return Ok(None);
        }
        let mut inputs = Vec::with_capacity(key.len() + view.aggregates.len());
        inputs.extend_from_slice(key);
        for index in 0..view.aggregates.len() {
            inputs.push(self.aggregate(view, index)?);
        }
        if let Some(having) = &view.having
            && having.eval(&inputs)? != Value::Boolean(true)
        {
            return Ok(None);
        }
        let row = view
            .outputs
            .iter()
            .map(|output| output.eval(&inputs))
            .collect::<Result<_, _>>()?;
        let copies = if matches!(view.shape, Shape::Bag) {
            self.partial.count
        } else {
            1
        };
        Ok(Some((row, copies)))
    }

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
                        bigint(values.len() as Count + Count::from(*counted.unwrap_or(&0)))
                    }
                    Function::Percentile(bits) => percentile(values, f64::from_bits(bits)),
                    _ => Ok(values.keys().next().cloned().unwrap_or_default()),
                }
            }
            (State::Implied, _) => bigint(self.partial.count),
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
            Self::Count(count) => bigint(*count),
            Self::Implied | Self::Sum { values: 0, .. } => Ok(Value::Null),
            Self::Sum { total, values } => sum_or_mean(aggregate, total, *values),
            Self::Min(value) | Self::Max(value) | Self::Latest(value) => Ok(value.clone()),
        }
    }
}

/// Names each key by the column that shows it, or else by its variable.
fn group_failure(view: &View, key: &[Value], error: &SqlError) -> Failure {
    let name = |index: usize| {
        let mut columns = view.outputs.iter().zip(&view.columns);
        let column = columns.find(|(output, _)| output.as_column() == Some(index));
        let variable = view.keys[index]
            .as_column()
            .map(|at| &view.variables[at].name);
        let name = column.map(|(_, column)| &column.name).or(variable);
        name.map_or("key", String::as_str)
    };
    let subject = if key.is_empty() { "total" } else { "group" };
    Failure::new(
        error,
        subject,
        (0..key.len()).map(name).zip(key.iter().cloned()),
    )
}

fn bigint(count: Count) -> Result<Value, SqlError> {
    i64::try_from(count)
        .map(Value::Int)
        .map_err(|_| out_of_range("bigint out of range"))
}

/// As `percentile_disc` chooses it.
fn percentile(values: &BTreeMap<Value, Count>, fraction: f64) -> Result<Value, SqlError> {
    let all = (values.values()).fold(0, |all: Count, count| all.saturating_add(*count));
    bigint(all)?;
    let position = ((fraction * all as f64).ceil() as Count).min(all);
    let mut passed = 0;
    let found = values.iter().find(|(_, count)| {
        passed += *count;
        passed >= position
    });
    Ok(found.map_or(Value::Null, |(value, _)| value.clone()))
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
    if values == Count::MAX {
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
    SqlError::new("22003", message)
}
