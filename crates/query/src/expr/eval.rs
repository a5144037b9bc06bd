//! Evaluation of one row: the definition of what each operator means.
//!
//! Arguments are evaluated from left to right, and the first failure is the result.

use super::{Expr, Operator, ill_typed};
use crate::{SqlError, Type, Value};

impl Expr {
    /// The result for one row.
    pub fn eval(&self, row: &[Value]) -> Result<Value, SqlError> {
        match self {
            Self::Column(index, _) => row.get(*index).cloned().ok_or_else(ill_typed),
            Self::Literal(value, _) => Ok(value.clone()),
            Self::Call(operator, args, ty) => call(*operator, args, *ty, row),
        }
    }
}

fn call(operator: Operator, args: &[Expr], ty: Type, row: &[Value]) -> Result<Value, SqlError> {
    let mut values = args.iter().map(|arg| arg.eval(row));
    match (operator, args) {
        (Operator::And, _) => connective(false, values),
        (Operator::Or, _) => connective(true, values),
        (Operator::Try, [arg]) => Ok(arg.eval(row).unwrap_or_default()),
        (Operator::IsNull, [arg]) => Ok(Value::Boolean(arg.eval(row)?.is_null())),
        (Operator::IsDistinctFrom, [left, right]) => {
            Ok(Value::Boolean(left.eval(row)? != right.eval(row)?))
        }
        (Operator::Case, [branches @ .., otherwise]) => {
            for [condition, result] in branches.as_chunks().0 {
                if condition.eval(row)?.is_true() {
                    return result.eval(row);
                }
            }
            otherwise.eval(row)
        }
        (Operator::Coalesce, _) => values
            .find(|value| !matches!(value, Ok(Value::Null)))
            .unwrap_or(Ok(Value::Null)),
        (Operator::Least, _) => values.try_fold(Value::Null, |least, value| Ok(least.min(value?))),
        (Operator::Greatest, _) => values.try_fold(Value::Null, |greatest, value| {
            Ok(match (greatest, value?) {
                (Value::Null, value) | (value, Value::Null) => value,
                (greatest, value) => greatest.max(value),
            })
        }),
        (Operator::In, [sought, list @ ..]) => {
            let sought = sought.eval(row)?;
            let equals = |item: Value| match sought.is_null() || item.is_null() {
                true => Value::Null,
                false => Value::Boolean(item == sought),
            };
            connective(true, list.iter().map(|item| item.eval(row).map(equals)))
        }
        (_, [only]) => strict(operator, &[only.eval(row)?], ty),
        (_, [left, right]) => strict(operator, &[left.eval(row)?, right.eval(row)?], ty),
        _ => strict(operator, &values.collect::<Result<Vec<_>, _>>()?, ty),
    }
}

/// AND, which false decides, or OR, which true decides.
fn connective(
    decisive: bool,
    values: impl Iterator<Item = Result<Value, SqlError>>,
) -> Result<Value, SqlError> {
    let mut result = Value::Boolean(!decisive);
    for value in values {
        match value? {
            Value::Boolean(value) if value == decisive => return Ok(Value::Boolean(decisive)),
            Value::Null => result = Value::Null,
            _ => {}
        }
    }
    Ok(result)
}

/// An operator that needs every argument, and is NULL if any is.
fn strict(operator: Operator, values: &[Value], ty: Type) -> Result<Value, SqlError> {
    if values.iter().any(Value::is_null) {
        return Ok(Value::Null);
    }
    match (operator, values) {
        (Operator::Not, [Value::Boolean(value)]) => Ok(Value::Boolean(!value)),
        (Operator::Compare(comparison), [left, right]) => {
            Ok(Value::Boolean(comparison.holds(left.cmp(right))))
        }
        (Operator::Arithmetic(arithmetic), [left, right]) => arithmetic.apply(left, right, ty),
        (Operator::Cast, [value]) => value.cast(ty),
        (Operator::Math(function), _) => function.apply(values, ty),
        (Operator::Text(function), _) => function.apply(values),
        (Operator::Time(function), _) => function.apply(values, ty),
        _ => Err(ill_typed()),
    }
}
