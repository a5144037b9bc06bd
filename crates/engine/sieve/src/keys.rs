//! Integers that stand for values. Equal values have equal keys, and a greater number has a greater key.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::RangeInclusive;

use arrow::array::{Array, AsArray};
use arrow::datatypes::{Float64Type, Int32Type, Int64Type};
use skewproof_query::{Accepted, ColumnTest, Comparison, Type, Value};

/// Stands for a value. NULL passes no test, so it may have any key.
pub type Key = u64;

/// The key of a value, if values of its type have keys.
pub fn key_of(value: &Value) -> Option<Key> {
    Some(match value {
        Value::Null => 0,
        Value::Int(int) | Value::Timestamp(int) | Value::TimestampTz(int) => of_int(*int),
        Value::Date(days) => of_int((*days).into()),
        Value::Boolean(flag) => (*flag).into(),
        Value::Double(double) => of_double(*double),
        Value::Text(text) => BuildHasherDefault::<DefaultHasher>::default().hash_one(text),
        _ => return None,
    })
}

/// The same for each value of an array.
pub fn keys_of_array(array: &dyn Array) -> Option<Vec<Key>> {
    if let Some(ints) = array.as_primitive_opt::<Int64Type>() {
        Some(ints.values().iter().map(|it| of_int(*it)).collect())
    } else if let Some(ints) = array.as_primitive_opt::<Int32Type>() {
        Some(
            ints.values()
                .iter()
                .map(|it| of_int((*it).into()))
                .collect(),
        )
    } else if let Some(doubles) = array.as_primitive_opt::<Float64Type>() {
        Some(doubles.values().iter().map(|it| of_double(*it)).collect())
    } else {
        (0..array.len())
            .map(|row| key_of(&Value::from_array(array, row)))
            .collect()
    }
}

/// Ascending ranges that hold the key of every value that passes `test`.
pub(crate) fn accepted_by(test: &ColumnTest) -> Option<Vec<RangeInclusive<Key>>> {
    Some(match &test.accepted {
        _ if matches!(test.ty, Type::Char(_) | Type::Jsonb) => return None,
        Accepted::OneOf(values) => {
            let keys: BTreeSet<_> = values.iter().map(key_of).collect::<Option<_>>()?;
            keys.into_iter().map(|key| key..=key).collect()
        }
        Accepted::Compared(_, Value::Text(_)) => return None,
        Accepted::Compared(Comparison::Less | Comparison::LessOrEqual, value) => {
            vec![0..=key_of(value)?]
        }
        Accepted::Compared(Comparison::Greater | Comparison::GreaterOrEqual, value) => {
            vec![key_of(value)?..=Key::MAX]
        }
        Accepted::Compared(Comparison::Equal | Comparison::NotEqual, _) => return None,
    })
}

fn of_int(int: i64) -> Key {
    int.cast_unsigned() ^ 1 << 63
}

fn of_double(double: f64) -> Key {
    match (double + 0.0).to_bits().cast_signed() {
        _ if double.is_nan() => Key::MAX,
        bits @ ..0 => of_int(bits ^ i64::MAX),
        bits => of_int(bits),
    }
}
