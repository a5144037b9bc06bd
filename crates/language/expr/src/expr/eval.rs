//! Evaluation of one row: the definition of what each operator means.
//!
//! Arguments are evaluated from left to right, and the first failure is the result.

use std::borrow::Cow;

use super::pack::{pack, unpack, unpack_each};
use super::sort_key::sort_key;
use super::{Expr, Operator, TextFunction, cost, ill_typed};
use crate::{SqlError, Type, Value};

/// Handling this many bytes takes about as long as handling one row.
pub(super) const COST_OF_A_ROW: usize = 32;

/// Where an expression reads its columns from.
pub trait Columns {
    /// The value of the column with this index.
    fn column(&self, index: usize) -> Result<Value, SqlError>;

    /// The same value, if it lies ready. That saves copying it.
    #[inline]
    fn lend(&self, _index: usize) -> Option<&Value> {
        None
    }

    /// Is told the cost of each step, and may end the evaluation. See [`Metered`](crate::Metered).
    /// By default the cost only counts towards the slice of time in which the evaluation runs.
    #[inline]
    fn spend(&self, cost: impl FnOnce() -> usize) -> Result<(), SqlError> {
        skewproof_slice::spend(1 + cost() / COST_OF_A_ROW);
        Ok(())
    }
}

impl Columns for [Value] {
    #[inline]
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        self.get(index).cloned().ok_or_else(ill_typed)
    }

    #[inline]
    fn lend(&self, index: usize) -> Option<&Value> {
        self.get(index)
    }
}

impl Expr {
    /// The result for one row.
    pub fn eval(&self, row: &[Value]) -> Result<Value, SqlError> {
        self.eval_in(row)
    }

    /// The result for a row whose columns may be computed as they are read.
    pub fn eval_in<R: Columns + ?Sized>(&self, row: &R) -> Result<Value, SqlError> {
        match self {
            Self::Column(index, _) => row.column(*index),
            Self::Literal(value, _) => Ok(value.clone()),
            Self::Call(operator, args, ty) => call(*operator, args, *ty, row),
        }
    }

    #[inline]
    pub(super) fn eval_and_spend<R: Columns + ?Sized>(&self, row: &R) -> Result<Value, SqlError> {
        let value = self.eval_in(row)?;
        row.spend(|| cost::of_value(&value))?;
        Ok(value)
    }

    /// The same for an operator that only looks at the value.
    #[inline]
    fn look<'a, R: Columns + ?Sized>(&'a self, row: &'a R) -> Result<Cow<'a, Value>, SqlError> {
        let value = match self {
            Self::Literal(value, _) => value,
            Self::Column(index, _) if let Some(value) = row.lend(*index) => value,
            _ => return self.eval_and_spend(row).map(Cow::Owned),
        };
        row.spend(|| cost::of_value(value))?;
        Ok(Cow::Borrowed(value))
    }
}

fn call<R: Columns + ?Sized>(
    operator: Operator,
    args: &[Expr],
    ty: Type,
    row: &R,
) -> Result<Value, SqlError> {
    let mut values = args.iter().map(|arg| arg.eval_and_spend(row));
    let apply = |values: &[Value]| {
        row.spend(|| cost::of_call(operator, values, ty))?;
        strict(operator, values, ty)
    };
    match (operator, args) {
        (Operator::And, _) => connective(false, values),
        (Operator::Or, _) => connective(true, values),
        (Operator::Try, [arg]) => Ok(arg.eval_in(row).unwrap_or_default()),
        (Operator::IsNull, [arg]) => Ok(Value::Boolean(arg.eval_and_spend(row)?.is_null())),
        (Operator::IsDistinctFrom, [left, right]) => Ok(Value::Boolean(
            left.eval_and_spend(row)? != right.eval_and_spend(row)?,
        )),
        (Operator::Case, [branches @ .., otherwise]) => {
            for [condition, result] in branches.as_chunks().0 {
                if condition.eval_and_spend(row)?.is_true() {
                    return result.eval_in(row);
                }
            }
            otherwise.eval_in(row)
        }
        (Operator::Coalesce, _) => values
            .find(|value| !matches!(value, Ok(Value::Null)))
            .unwrap_or(Ok(Value::Null)),
        (Operator::Least, _) => values.try_fold(Value::Null, |least, value| Ok(least.min(value?))),
        (Operator::Greatest, _) => values.try_fold(Value::Null, |greatest, value| {
            Ok(match (greatest, value?) {
                (Value::Null, value) | (value, Value::Null) => value,
                // Of equal values, such as 1.0 and 1.00, the first is kept.
                (greatest, value) => value.max(greatest),
            })
        }),
        (Operator::In, [sought, list @ ..]) => {
            let sought = sought.eval_and_spend(row)?;
            let equals = |item: Value| match sought.is_null() || item.is_null() {
                true => Value::Null,
                false => Value::Boolean(item == sought),
            };
            connective(
                true,
                list.iter().map(|item| item.eval_and_spend(row).map(equals)),
            )
        }
        (Operator::Compare(_) | Operator::Unpack, [left, right]) => {
            of_borrowed(operator, &*left.look(row)?, &*right.look(row)?, ty)
        }
        (Operator::Pack, _) => pack(args.iter().map(|arg| arg.look(row))),
        (Operator::NegativeZeros, _) => super::zero_signs::of_values(values),
        (Operator::Array(function), _) => {
            let values = values.collect::<Result<Vec<_>, _>>()?;
            row.spend(|| cost::of_call(operator, &values, ty))?;
            function.apply(&values)
        }
        (Operator::Json(function), _) => {
            let values = values.collect::<Result<Vec<_>, _>>()?;
            row.spend(|| cost::of_call(operator, &values, ty))?;
            function.apply(&values, ty)
        }
        (Operator::Text(function @ (TextFunction::Join | TextFunction::Interpolate)), _) => {
            match values.collect::<Result<Vec<_>, _>>()? {
                values if values.first().is_some_and(Value::is_null) => Ok(Value::Null),
                values => function.apply(&values),
            }
        }
        (Operator::Cast, [only]) if matches!(only.ty(), Type::Real | Type::Char(_)) => {
            apply(&[only.eval_and_spend(row)?.before_cast(only.ty(), ty)])
        }
        (_, [only]) => apply(&[only.eval_and_spend(row)?]),
        (_, [left, right]) => apply(&[left.eval_and_spend(row)?, right.eval_and_spend(row)?]),
        (_, [first, second, third]) => apply(&[
            first.eval_and_spend(row)?,
            second.eval_and_spend(row)?,
            third.eval_and_spend(row)?,
        ]),
        _ => apply(&values.collect::<Result<Vec<_>, _>>()?),
    }
}

/// The operators that are too common to copy their arguments for.
#[inline]
fn of_borrowed(
    operator: Operator,
    left: &Value,
    right: &Value,
    ty: Type,
) -> Result<Value, SqlError> {
    match (operator, left, right) {
        (_, Value::Null, _) | (_, _, Value::Null) => Ok(Value::Null),
        (Operator::Compare(comparison), ..) => {
            Ok(Value::Boolean(comparison.holds(left.cmp(right))))
        }
        (Operator::Unpack, Value::Text(packed), Value::Int(index)) => {
            unpack(packed, *index as usize, ty).ok_or_else(ill_typed)
        }
        _ => Err(ill_typed()),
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
        (Operator::Arithmetic(arithmetic), [left, right]) => arithmetic.apply(left, right, ty),
        (Operator::Cast, [value]) => value.cast(ty),
        (Operator::JsonMember, [Value::Text(document), key]) => {
            super::json::member(document, key, ty)
        }
        (Operator::SortKey, [value]) => sort_key(value),
        (
            Operator::UnpackEach,
            [
                Value::Text(rows),
                Value::Int(index),
                Value::Int(width @ 1..),
            ],
        ) => unpack_each(rows, *index as usize, *width as usize).ok_or_else(ill_typed),
        (Operator::Series, [start, end, step]) => {
            super::list::series(start, end, step, ty.element().unwrap_or(ty))
        }
        (Operator::Statistic(function), _) => function.apply(values, ty),
        (Operator::OneRow, [Value::Boolean(true)]) => Err(SqlError::several_rows()),
        (Operator::OneRow, [_]) => Ok(Value::Boolean(true)),
        (Operator::SignedZero, [Value::Double(double), Value::Int(signs), Value::Int(bits)]) => {
            let is_negative = *double == 0.0 && signs & bits != 0;
            Ok(Value::Double(if is_negative {
                -0.0
            } else {
                *double + 0.0
            }))
        }
        (Operator::Math(function), _) => function.apply(values, ty),
        (Operator::Text(function), _) => function.apply(values),
        (Operator::Time(function), _) => function.apply(values, ty),
        (Operator::Zoned(function), _) => function.apply(values, ty),
        _ => Err(ill_typed()),
    }
}
