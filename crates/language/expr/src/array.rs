//! Between values and Arrow arrays of the types that [`Type::arrow`] names.

use std::borrow::Borrow;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BinaryArray, BooleanArray, PrimitiveArray,
    StringBuilder,
};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type, TimeUnit,
    TimestampMicrosecondType,
};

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
            DataType::Timestamp(TimeUnit::Microsecond, zone) => {
                let micros = array.as_primitive::<TimestampMicrosecondType>().value(row);
                match zone {
                    Some(_) => Self::TimestampTz(micros),
                    None => Self::Timestamp(micros),
                }
            }
            DataType::Binary => {
                postcard::from_bytes(array.as_binary::<i32>().value(row)).unwrap_or_default()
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
        Type::Text | Type::Char(_) | Type::Uuid | Type::Jsonb => text_array(values),
        Type::SmallInt | Type::Int => primitive::<Int32Type>(ty, values, |value| match value {
            Value::Int(value) => i32::try_from(*value).ok(),
            _ => None,
        }),
        Type::BigInt => primitive::<Int64Type>(ty, values, |value| match value {
            Value::Int(value) => Some(*value),
            _ => None,
        }),
        Type::Double | Type::Real => primitive::<Float64Type>(ty, values, |value| match value {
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
        Type::TimestampTz => {
            primitive::<TimestampMicrosecondType>(ty, values, |value| match value {
                Value::TimestampTz(micros) => Some(*micros),
                _ => None,
            })
        }
        Type::Numeric | Type::Interval | Type::Array(_) => serialized(values),
    }
}

fn serialized(values: impl Iterator<Item = impl Borrow<Value>>) -> Result<ArrayRef, SqlError> {
    let mut total = 0;
    let mut serialize = |value: &Value| {
        let bytes = postcard::to_stdvec(value).map_err(SqlError::internal)?;
        total += bytes.len();
        i32::try_from(total)
            .map_err(|_| SqlError::new("54000", "a batch holds more than 2 GiB"))?;
        Ok((!value.is_null()).then_some(bytes))
    };
    let array: Result<BinaryArray, SqlError> =
        values.map(|value| serialize(value.borrow())).collect();
    Ok(Arc::new(array?))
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
