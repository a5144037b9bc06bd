//! From the Arrow type that a producer chose to the column's, checked value by value.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, Decimal128Array, PrimitiveArray, new_null_array,
};
use arrow::datatypes::{
    DataType, Date32Type, Date64Type, Decimal32Type, Decimal64Type, Decimal128Type, Float32Type,
    Float64Type, Int8Type, Int16Type, Int32Type, Int64Type, TimeUnit, TimestampMicrosecondType,
    TimestampMillisecondType, TimestampNanosecondType, TimestampSecondType, UInt8Type, UInt16Type,
    UInt32Type, UInt64Type,
};
use skewproof_query::{Column, Type};

use super::exact::Exact;
use crate::Rejection;

const NANOS_PER_DAY: i128 = 86_400_000_000_000;

/// `array` as the type of `column`.
pub fn convert(array: ArrayRef, column: &Column) -> Result<ArrayRef, Rejection> {
    let found = array.data_type();
    // PostgreSQL's clients cannot read a text that has a zero byte.
    if let Some(texts) = array
        .as_string_opt::<i32>()
        .filter(|texts| texts.values().contains(&0))
        && let Some(row) = texts
            .iter()
            .position(|text| text.is_some_and(|text| text.contains('\0')))
    {
        return Err(Rejection::mismatch(column, "a zero byte").at_row(row));
    }
    // Arrow does not hold a decimal to its precision, so decimals are always checked.
    if *found == column.ty.arrow() && !matches!(column.ty, Type::Decimal { .. }) {
        return Ok(array);
    }
    let mismatch = || Rejection::mismatch(column, format!("an array of {found}")).at_row(0);
    let numbers = || numbers(&array).ok_or_else(mismatch);
    let nanos = || nanos(&array).ok_or_else(mismatch);
    let whole = |Exact { digits, .. }, unit: i128| (digits % unit == 0).then_some(digits / unit);
    match column.ty {
        _ if array.logical_null_count() == array.len() => {
            Ok(new_null_array(&column.ty.arrow(), array.len()))
        }
        Type::Double if *found == DataType::Float32 => Ok(Arc::new(
            array
                .as_primitive::<Float32Type>()
                .unary::<_, Float64Type>(f64::from),
        )),
        Type::Double => each::<Float64Type>(numbers()?, column, Exact::to_double),
        Type::Int => each::<Int32Type>(numbers()?, column, Exact::to_integer),
        Type::BigInt => each::<Int64Type>(numbers()?, column, Exact::to_integer),
        Type::Decimal { precision, scale } => {
            each::<Decimal128Type>(numbers()?, column, |number| {
                number.to_decimal(precision, scale)
            })
        }
        Type::Date => each::<Date32Type>(nanos()?, column, |time| {
            whole(time, NANOS_PER_DAY)?.try_into().ok()
        }),
        Type::Timestamp => each::<TimestampMicrosecondType>(nanos()?, column, |time| {
            whole(time, 1000)?.try_into().ok()
        }),
        Type::Boolean | Type::Text => Err(mismatch()),
    }
}

/// An array's values as digits, and their scale.
type Widened = (Decimal128Array, i8);

fn each<T: ArrowPrimitiveType>(
    (digits, scale): Widened,
    column: &Column,
    narrow: impl Fn(Exact) -> Option<T::Native>,
) -> Result<ArrayRef, Rejection> {
    let narrow = |digits| {
        narrow(Exact {
            digits,
            scale: scale.into(),
        })
    };
    let array: PrimitiveArray<T> = digits
        .try_unary(|digits| narrow(digits).ok_or(digits))
        .map_err(|bad| {
            let row = digits
                .iter()
                .position(|digits| digits == Some(bad))
                .unwrap_or(0);
            Rejection::mismatch(column, "a value that it cannot hold exactly").at_row(row)
        })?;
    Ok(Arc::new(array.with_data_type(column.ty.arrow())))
}

fn widen<T: ArrowPrimitiveType<Native: Into<i128>>>(
    array: &dyn Array,
    factor: i128,
) -> Decimal128Array {
    array
        .as_primitive::<T>()
        .unary(|value| value.into() * factor)
}

fn numbers(array: &dyn Array) -> Option<Widened> {
    Some(match *array.data_type() {
        DataType::Int8 => (widen::<Int8Type>(array, 1), 0),
        DataType::Int16 => (widen::<Int16Type>(array, 1), 0),
        DataType::Int32 => (widen::<Int32Type>(array, 1), 0),
        DataType::Int64 => (widen::<Int64Type>(array, 1), 0),
        DataType::UInt8 => (widen::<UInt8Type>(array, 1), 0),
        DataType::UInt16 => (widen::<UInt16Type>(array, 1), 0),
        DataType::UInt32 => (widen::<UInt32Type>(array, 1), 0),
        DataType::UInt64 => (widen::<UInt64Type>(array, 1), 0),
        DataType::Decimal32(_, scale) => (widen::<Decimal32Type>(array, 1), scale),
        DataType::Decimal64(_, scale) => (widen::<Decimal64Type>(array, 1), scale),
        DataType::Decimal128(_, scale) => (array.as_primitive().clone(), scale),
        _ => return None,
    })
}

/// Nanoseconds since 1970. Arrow keeps a time that has a zone in UTC, and so it stays.
fn nanos(array: &dyn Array) -> Option<Widened> {
    let nanos = match array.data_type() {
        DataType::Date32 => widen::<Date32Type>(array, NANOS_PER_DAY),
        DataType::Date64 => widen::<Date64Type>(array, 1_000_000),
        DataType::Timestamp(TimeUnit::Second, _) => {
            widen::<TimestampSecondType>(array, 1_000_000_000)
        }
        DataType::Timestamp(TimeUnit::Millisecond, _) => {
            widen::<TimestampMillisecondType>(array, 1_000_000)
        }
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            widen::<TimestampMicrosecondType>(array, 1000)
        }
        DataType::Timestamp(TimeUnit::Nanosecond, _) => widen::<TimestampNanosecondType>(array, 1),
        _ => return None,
    };
    Some((nanos, 0))
}
