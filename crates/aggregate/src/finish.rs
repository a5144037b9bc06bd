//! From a complete group to its row: aggregate values, then HAVING, then the outputs.
//!
//! This is the only place where a sum is rounded or a count is narrowed. A value that does not
//! fit its type is an error, never a wrapped number.

use skewproof_query::{Aggregate, Argument, Function, Row, Shape, SqlError, Type, Value, View};

use crate::{Count, ExactSum, Group, State};

impl Group {
    /// The view's row for this complete group and how often it occurs, or `None` if the group is
    /// empty or HAVING rejects it. `key` holds the GROUP BY keys.
    pub fn finish(&self, view: &View, key: &[Value]) -> Result<Option<(Row, Count)>, SqlError> {
        if let Some(error) = &self.partial.failure {
            return Err(error.clone());
        }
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
                bigint(values.map_or(0, |values| values.len() as Count))
            }
            (State::Implied, _) => bigint(self.partial.count),
            _ => state.value(aggregate),
        }
    }
}

impl State {
    /// The result of `aggregate` from its complete state. An implied one has none of its own.
    pub fn value(&self, aggregate: &Aggregate) -> Result<Value, SqlError> {
        match self {
            Self::Count(count) => bigint(*count),
            Self::Implied | Self::Sum { values: 0, .. } => Ok(Value::Null),
            Self::Sum { total, values } => sum_or_mean(aggregate, total, *values),
            Self::Min(value) | Self::Max(value) => Ok(value.clone()),
        }
    }
}

fn bigint(count: Count) -> Result<Value, SqlError> {
    i64::try_from(count)
        .map(Value::Int)
        .map_err(|_| out_of_range("bigint out of range"))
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
    let places = match &aggregate.argument {
        Argument::Local { expr, .. } | Argument::Across(expr) => match expr.ty() {
            Type::Decimal { scale, .. } => i32::from(scale),
            _ => 0,
        },
        Argument::Star | Argument::Distinct(_) => 0,
    };
    match aggregate.ty {
        Type::Double => {
            let sum = total.to_double();
            if total.is_finite() && sum.is_infinite() {
                return Err(out_of_range("value out of range: overflow"));
            }
            Ok(Value::Double(sum / divisor as f64 / 10_f64.powi(places)))
        }
        Type::Decimal { precision, scale } => total
            .quotient(i32::from(scale) - places, divisor)
            .filter(|digits| digits.unsigned_abs() < 10_u128.saturating_pow(precision.into()))
            .map(|digits| Value::Decimal { digits, scale })
            .ok_or_else(|| out_of_range("numeric field overflow")),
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
