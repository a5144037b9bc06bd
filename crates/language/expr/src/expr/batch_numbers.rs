//! Comparisons and arithmetic over whole columns. Each gives `None` if it cannot, or if a row fails.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array};
use arrow::compute::kernels::{cmp, numeric};
use arrow::compute::{binary, try_binary};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int32Type, Int64Type};
use arrow::error::ArrowError;

use super::batch::Operand;
use super::{Arithmetic, Comparison};
use crate::value::canonical;
use crate::{MAX_PRECISION, SqlError, Type};

pub(super) fn compare(
    comparison: Comparison,
    left: &Operand,
    right: &Operand,
) -> Option<BooleanArray> {
    let kernel = match comparison {
        Comparison::Equal => cmp::eq,
        Comparison::NotEqual => cmp::neq,
        Comparison::Less => cmp::lt,
        Comparison::LessOrEqual => cmp::lt_eq,
        Comparison::Greater => cmp::gt,
        Comparison::GreaterOrEqual => cmp::gt_eq,
    };
    kernel(&comparable(left, right.ty)?, &comparable(right, left.ty)?).ok()
}

/// Arrow orders doubles by their bits, which tells -0 from 0 and one NaN from another. It compares
/// decimals only with those of their own type.
fn comparable(operand: &Operand, other: Type) -> Option<Operand> {
    let array = match (operand.ty, other) {
        (own @ Type::Decimal { .. }, Type::Decimal { scale, .. }) if own != other => {
            let (precision, scale) = (MAX_PRECISION, own.scale().max(scale));
            as_decimals(operand, Type::Decimal { precision, scale })?
        }
        _ if let Some(doubles) = operand.array.as_primitive_opt::<Float64Type>() => {
            Arc::new(doubles.unary::<_, Float64Type>(canonical))
        }
        _ => operand.array.clone(),
    };
    Some(Operand { array, ..*operand })
}

/// Integers or decimals as decimals of type `ty`, unless one would be rounded or does not fit.
pub(super) fn as_decimals(operand: &Operand, ty: Type) -> Option<ArrayRef> {
    let Type::Decimal { precision, scale } = ty else {
        return None;
    };
    let unit = 10_i128.checked_pow(scale.checked_sub(operand.ty.scale())?.into())?;
    let most = (10_i128.checked_pow(precision.into())? - 1) / unit;
    let scaled = |digits: i128| match (-most..=most).contains(&digits) {
        true => Ok(digits * unit),
        false => Err(()),
    };
    let array = &operand.array;
    let digits: Result<Decimal128Array, ()> = match array.data_type() {
        DataType::Int32 => (array.as_primitive::<Int32Type>()).try_unary(|it| scaled(it.into())),
        DataType::Int64 => (array.as_primitive::<Int64Type>()).try_unary(|it| scaled(it.into())),
        _ => (array.as_primitive_opt::<Decimal128Type>()?).try_unary(scaled),
    };
    Some(Arc::new(digits.ok()?.with_data_type(ty.arrow())))
}

pub(super) fn arithmetic(
    operator: Arithmetic,
    left: &Operand,
    right: &Operand,
    ty: Type,
    rows: usize,
) -> Option<ArrayRef> {
    // Below the cap a decimal's precision has room for any result, which is then exact.
    let is_roomy = matches!(ty, Type::Decimal { precision, .. } if precision < MAX_PRECISION);
    if is_roomy && let Some(result) = short_decimals(operator, left, right, ty) {
        return Some(result);
    }
    if matches!(ty, Type::Int | Type::BigInt) || is_roomy {
        let kernel = match operator {
            Arithmetic::Add => numeric::add,
            Arithmetic::Subtract => numeric::sub,
            Arithmetic::Multiply => numeric::mul,
            Arithmetic::Divide => numeric::div,
            Arithmetic::Remainder => numeric::rem,
        };
        let result = kernel(left, right).ok()?;
        return match result.as_primitive_opt::<Decimal128Type>() {
            Some(digits) => Some(Arc::new(digits.clone().with_data_type(ty.arrow()))),
            None => Some(result),
        };
    }
    let failed = |error: SqlError| ArrowError::ComputeError(error.message);
    let (lefts, rights) = (left.spread(rows)?, right.spread(rows)?);
    if *lefts.data_type() == DataType::Float64 {
        let (lefts, rights) = (
            lefts.as_primitive_opt::<Float64Type>()?,
            rights.as_primitive_opt::<Float64Type>()?,
        );
        let result = try_binary::<_, _, _, Float64Type>(lefts, rights, |a, b| {
            operator.doubles(a, b).map_err(failed)
        });
        return Some(Arc::new(result.ok()?));
    }
    let (lefts, rights) = (
        lefts.as_primitive_opt::<Decimal128Type>()?,
        rights.as_primitive_opt::<Decimal128Type>()?,
    );
    let result = try_binary::<_, _, _, Decimal128Type>(lefts, rights, |a, b| {
        let result = operator.short_decimals((a, left.ty.scale()), (b, right.ty.scale()));
        result
            .map(|(digits, _)| digits)
            .ok_or_else(|| failed(SqlError::out_of_range(ty)))
    });
    Some(Arc::new(result.ok()?.with_data_type(ty.arrow())))
}

/// A sum, difference or product of decimals whose digits all fit 64 bits, and so cannot overflow
/// 128. That spares Arrow's check of each row, which costs several times the arithmetic.
fn short_decimals(
    operator: Arithmetic,
    left: &Operand,
    right: &Operand,
    ty: Type,
) -> Option<ArrayRef> {
    let [a, b] = [left, right].map(|operand| {
        let digits = operand.array.as_primitive_opt::<Decimal128Type>()?;
        let is_short = |all, &digits: &i128| all & (digits == i128::from(digits as i64));
        let is_usable = !operand.is_constant || digits.is_valid(0);
        (is_usable && digits.values().iter().fold(true, is_short)).then_some(digits)
    });
    let unit =
        |operand: &Operand| 10_i64.checked_pow(ty.scale().checked_sub(operand.ty.scale())?.into());
    let (of_a, of_b, is_product) = match operator {
        Arithmetic::Add => (unit(left)?, unit(right)?, false),
        Arithmetic::Subtract => (unit(left)?, -unit(right)?, false),
        Arithmetic::Multiply if ty.scale() == left.ty.scale() + right.ty.scale() => (0, 0, true),
        _ => return None,
    };
    let times = |digits: i128, by: i64| i128::from(digits as i64) * i128::from(by);
    let apply = |a: i128, b: i128| {
        if is_product {
            times(a, b as i64)
        } else {
            times(a, of_a) + times(b, of_b)
        }
    };
    let (a, b) = (a?, b?);
    let result: Decimal128Array = match (left.is_constant, right.is_constant) {
        (true, false) => b.unary(|b| apply(a.values()[0], b)),
        (false, true) => a.unary(|a| apply(a, b.values()[0])),
        _ => binary(a, b, apply).ok()?,
    };
    Some(Arc::new(result.with_data_type(ty.arrow())))
}
