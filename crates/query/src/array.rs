//! Between values and Arrow arrays of the types that [`Type::arrow`] names.

use std::borrow::Borrow;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, PrimitiveArray, StringBuilder,
};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type, TimeUnit,
    TimestampMicrosecondType,
};

use crate::value::{NULL_FINGERPRINT, decimal_fingerprint, double_fingerprint, text_fingerprint};
use crate::{SqlError, Type, Value};

impl Value {
    /// The value at `row`, which must exist. An array of a type that is not ours reads as NULL.
    pub fn from_array(array: &dyn Array, row: usize) -> Self {
        if array.is_null(row) {
            return Self::Null;
        }
        match array.data_type() {
            DataType::Boolean => Self::Boolean(array.as_boolean().value(row)),
            DataType::Int32 => Self::Int(array.as_primitive::<Int32Type>().value(row).into()),
            DataType::Int64 => Self::Int(array.as_primitive::<Int64Type>().value(row)),
            DataType::Float64 => Self::Double(array.as_primitive::<Float64Type>().value(row)),
            DataType::Decimal128(_, scale) => Self::Decimal {
                digits: array.as_primitive::<Decimal128Type>().value(row),
                scale: scale.cast_unsigned(),
            },
            DataType::Utf8 => array.as_string::<i32>().value(row).into(),
            DataType::Date32 => Self::Date(array.as_primitive::<Date32Type>().value(row)),
            DataType::Timestamp(TimeUnit::Microsecond, _) => {
                Self::Timestamp(array.as_primitive::<TimestampMicrosecondType>().value(row))
            }
            _ => Self::Null,
        }
    }
}

/// An array of `values`, each of which must be NULL or of type `ty`.
pub fn to_array(
    ty: Type,
    values: impl IntoIterator<Item = impl Borrow<Value>>,
) -> Result<ArrayRef, SqlError> {
    let values = values.into_iter();
    match ty {
        Type::Boolean => {
            let array: Result<BooleanArray, _> = values
                .map(|value| match value.borrow() {
                    Value::Boolean(value) => Ok(Some(*value)),
                    other => null_or_mismatch(other, ty),
                })
                .collect();
            Ok(Arc::new(array?))
        }
        Type::Text => text_array(values),
        Type::Int => primitive::<Int32Type>(ty, values, |value| match value {
            Value::Int(value) => i32::try_from(*value).ok(),
            _ => None,
        }),
        Type::BigInt => primitive::<Int64Type>(ty, values, |value| match value {
            Value::Int(value) => Some(*value),
            _ => None,
        }),
        Type::Double => primitive::<Float64Type>(ty, values, |value| match value {
            Value::Double(value) => Some(*value),
            _ => None,
        }),
        Type::Decimal { .. } => primitive::<Decimal128Type>(ty, values, |value| match value {
            Value::Decimal { digits, scale } if *scale == ty.scale() => Some(*digits),
            _ => None,
        }),
        Type::Date => primitive::<Date32Type>(ty, values, |value| match value {
            Value::Date(days) => Some(*days),
            _ => None,
        }),
        Type::Timestamp => primitive::<TimestampMicrosecondType>(ty, values, |value| match value {
            Value::Timestamp(micros) => Some(*micros),
            _ => None,
        }),
    }
}

fn primitive<T: ArrowPrimitiveType>(
    ty: Type,
    values: impl Iterator<Item = impl Borrow<Value>>,
    native: impl Fn(&Value) -> Option<T::Native>,
) -> Result<ArrayRef, SqlError> {
    let array: Result<PrimitiveArray<T>, _> = values
        .map(|value| match native(value.borrow()) {
            None => null_or_mismatch(value.borrow(), ty),
            some => Ok(some),
        })
        .collect();
    Ok(Arc::new(array?.with_data_type(ty.arrow())))
}

fn text_array(values: impl Iterator<Item = impl Borrow<Value>>) -> Result<ArrayRef, SqlError> {
    let mut builder = StringBuilder::new();
    for value in values {
        match value.borrow() {
            Value::Text(text)
                if i32::try_from(builder.values_slice().len() + text.len()).is_err() =>
            {
                return Err(SqlError::new(
                    "54000",
                    "a batch holds more than 2 GiB of text",
                ));
            }
            Value::Text(text) => builder.append_value(text),
            other => builder.append_option(null_or_mismatch::<&str>(other, Type::Text)?),
        }
    }
    Ok(Arc::new(builder.finish()))
}

fn null_or_mismatch<T>(value: &Value, ty: Type) -> Result<Option<T>, SqlError> {
    match value {
        Value::Null => Ok(None),
        _ => Err(SqlError::new(
            "42804",
            format!("{value} is not of type {ty}"),
        )),
    }
}

/// [`Value::fingerprint`] of every row.
pub fn fingerprints(array: &dyn Array) -> Vec<u64> {
    fn each<T: ArrowPrimitiveType>(
        array: &dyn Array,
        print: impl Fn(T::Native) -> u64,
    ) -> Vec<u64> {
        array
            .as_primitive::<T>()
            .values()
            .iter()
            .map(|&value| print(value))
            .collect()
    }
    let mut prints = match array.data_type() {
        DataType::Int32 => each::<Int32Type>(array, |value| i64::from(value).cast_unsigned()),
        DataType::Int64 => each::<Int64Type>(array, i64::cast_unsigned),
        DataType::Float64 => each::<Float64Type>(array, double_fingerprint),
        DataType::Decimal128(..) => each::<Decimal128Type>(array, decimal_fingerprint),
        DataType::Utf8 => {
            let texts = array.as_string::<i32>();
            (0..texts.len())
                .map(|row| text_fingerprint(texts.value(row)))
                .collect()
        }
        _ => (0..array.len())
            .map(|row| Value::from_array(array, row).fingerprint())
            .collect(),
    };
    for (print, valid) in prints.iter_mut().zip(array.nulls().into_iter().flatten()) {
        if !valid {
            *print = NULL_FINGERPRINT;
        }
    }
    prints
}
