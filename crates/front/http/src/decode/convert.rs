//! From the Arrow type that a producer chose to the column's, checked value by value.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowNumericType, ArrowPrimitiveType, AsArray, Decimal128Array,
    PrimitiveArray, new_null_array,
};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{
    DataType, Date32Type, Date64Type, Decimal32Type, Decimal64Type, Decimal128Type, Float32Type,
    Float64Type, Int8Type, Int16Type, Int32Type, Int64Type, TimeUnit, TimestampMicrosecondType,
    TimestampMillisecondType, TimestampNanosecondType, TimestampSecondType, UInt8Type, UInt16Type,
    UInt32Type, UInt64Type,
};
use skewproof_query::{Column, Stream, Type, Value};

use super::exact::Exact;
use super::parsed::Parsed;
use super::table::parse_column;
use crate::Rejection;

const INEXACT: &str = "a value that it cannot hold exactly";
const NANOS_PER_DAY: i128 = 86_400_000_000_000;

/// `array` as the type of `column`.
pub fn convert(array: ArrayRef, column: &Column, stream: &Stream) -> Result<ArrayRef, Rejection> {
    let found = array.data_type();
    let is_read_as_text = match column.ty {
        Type::Timestamp | Type::TimestampTz => found.is_numeric() || *found == DataType::Utf8,
        Type::Date => *found == DataType::Utf8,
        _ => false,
    };
    if is_read_as_text {
        // Arrow's formatter trusts a decimal's precision, which the sender chose.
        if found.is_decimal()
            && let Some((digits, scale)) = numbers(&array)
        {
            let written = |digits| format!("{digits}e{}", -i32::from(scale));
            let texts = Vec::from_iter(digits.iter().map(|it| it.map(written)));
            return parse_column(stream, column, texts.iter().map(Option::as_deref));
        }
        // The shortest digits of a float32 may be a minute away from its value.
        let array = match found {
            DataType::Float32 => cast(&array, &DataType::Float64).map_err(Rejection::invalid)?,
            _ => array,
        };
        let texts = cast(&array, &DataType::Utf8).map_err(Rejection::invalid)?;
        return parse_column(stream, column, texts.as_string::<i32>().iter());
    }
    let array = retype(array, column)?;
    let beyond = match column.ty {
        Type::Date => first_beyond_calendar::<Date32Type>(&array, Value::Date),
        Type::Timestamp | Type::TimestampTz => {
            first_beyond_calendar::<TimestampMicrosecondType>(&array, Value::Timestamp)
        }
        _ => None,
    };
    match beyond {
        Some(row) => Err(Rejection::mismatch(column, "a time beyond the calendar").at_row(row)),
        None => Ok(array),
    }
}

fn first_beyond_calendar<T: ArrowNumericType>(
    array: &ArrayRef,
    value: fn(T::Native) -> Value,
) -> Option<usize> {
    let times = array.as_primitive_opt::<T>()?;
    let is_beyond = |time: Option<T::Native>| time.is_some_and(|it| !value(it).is_in_calendar());
    (is_beyond(min(times)) || is_beyond(max(times))).then(|| times.iter().position(is_beyond))?
}

fn retype(array: ArrayRef, column: &Column) -> Result<ArrayRef, Rejection> {
    let found = array.data_type();
    refuse_zero_bytes(&array, column)?;
    // These types take fewer values than their Arrow types do.
    let is_narrower = matches!(
        column.ty,
        Type::Decimal { .. }
            | Type::SmallInt
            | Type::Real
            | Type::Char(_)
            | Type::Uuid
            | Type::Jsonb
    );
    if *found == column.ty.arrow() && !is_narrower {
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
        Type::Double | Type::Real if *found == DataType::Float32 => Ok(Arc::new(
            array
                .as_primitive::<Float32Type>()
                .unary::<_, Float64Type>(f64::from),
        )),
        Type::Double => each::<Float64Type>(numbers()?, column, Exact::to_double),
        Type::Real if let Some(doubles) = array.as_primitive_opt::<Float64Type>() => {
            let is_lost = |double: f64| f64::from(double as f32) != double && !double.is_nan();
            match doubles
                .iter()
                .position(|double| double.is_some_and(is_lost))
            {
                Some(row) => Err(Rejection::mismatch(column, INEXACT).at_row(row)),
                None => Ok(array),
            }
        }
        Type::Real => each::<Float64Type>(numbers()?, column, Exact::to_real),
        Type::SmallInt | Type::Int | Type::BigInt if *found == DataType::Float64 => {
            retype(integers(&array, column)?, column)
        }
        Type::SmallInt => each::<Int32Type>(numbers()?, column, |number| {
            number.to_integer::<i16>().map(i32::from)
        }),
        Type::Char(_) | Type::Uuid | Type::Jsonb | Type::Numeric
            if let Some(texts) = array.as_string_opt::<i32>() =>
        {
            parse_each(texts.iter(), column)
        }
        Type::Numeric => {
            let (digits, scale) = numbers()?;
            let written = |digits| format!("{digits}e{}", -i32::from(scale));
            parse_each(digits.iter().map(|digits| digits.map(written)), column)
        }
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
        Type::Timestamp | Type::TimestampTz => {
            each::<TimestampMicrosecondType>(nanos()?, column, |time| {
                nearest_micros(time.digits).try_into().ok()
            })
        }
        _ => Err(mismatch()),
    }
}

/// pandas turns integers into doubles if any is missing. Beyond 2^53 that may have changed them.
fn integers(array: &ArrayRef, column: &Column) -> Result<ArrayRef, Rejection> {
    let doubles = array.as_primitive::<Float64Type>();
    let is_lost = |it: f64| it.fract() != 0.0 || it.abs() >= (1u64 << 53) as f64;
    match doubles.iter().position(|it| it.is_some_and(is_lost)) {
        Some(row) => Err(Rejection::mismatch(column, INEXACT).at_row(row)),
        None => Ok(Arc::new(doubles.unary::<_, Int64Type>(|it| it as i64))),
    }
}

/// Halves go to the even microsecond, as they do in a time that is written as text.
fn nearest_micros(nanos: i128) -> i128 {
    let (micros, rest) = (nanos.div_euclid(1000), nanos.rem_euclid(1000));
    micros + i128::from(rest + (micros & 1) > 500)
}

/// PostgreSQL's clients cannot read a text that has a zero byte.
fn refuse_zero_bytes(array: &ArrayRef, column: &Column) -> Result<(), Rejection> {
    if let Some(texts) = array
        .as_string_opt::<i32>()
        .filter(|texts| texts.values().contains(&0))
        && let Some(row) = texts
            .iter()
            .position(|text| text.is_some_and(|text| text.contains('\0')))
    {
        return Err(Rejection::mismatch(column, "a zero byte").at_row(row));
    }
    Ok(())
}

pub(super) fn parse_each(
    texts: impl Iterator<Item = Option<impl AsRef<str>>>,
    column: &Column,
) -> Result<ArrayRef, Rejection> {
    let mut values = Parsed::new(column.ty);
    for (row, text) in texts.enumerate() {
        let text = text.as_ref().map(AsRef::as_ref);
        let mismatch = || Rejection::mismatch(column, format!("{:?}", text.unwrap_or_default()));
        values.push(text).ok_or_else(|| mismatch().at_row(row))?;
    }
    values.finish()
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
            Rejection::mismatch(column, INEXACT).at_row(row)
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
