//! Texts that sort as decimals and intervals do, and are equal exactly when those are.
//!
//! A view's state holds only values that print the same when they are equal. So it joins, groups and
//! ranks by these texts in place of 1.0 and 1.00, or of `1 day` and `24:00:00`. The text for an
//! array tells only whether arrays are equal, as nothing ranks them.

use super::ill_typed;
use crate::numeric::MAX_DIGITS;
use crate::value::canonical;
use crate::{Numeric, SqlError, Value};

/// Sorts before every character of a key, so a key followed by it still sorts as the key does.
pub const KEY_END: &str = "!";

pub fn sort_key(value: &Value) -> Result<Value, SqlError> {
    let key = match value {
        Value::Array(items) => {
            let keys = items.iter().map(|item| match item {
                Value::Double(double) => Ok(Value::Double(canonical(*double))),
                Value::Decimal { .. } | Value::LongDecimal(_) | Value::Interval(_) => {
                    sort_key(item)
                }
                _ => Ok(item.clone()),
            });
            Value::Array(keys.collect::<Result<_, _>>()?).to_string()
        }
        Value::Interval(interval) => format!("{:032x}", interval.span() ^ i128::MIN),
        _ => decimal(&Numeric::of(value).ok_or_else(ill_typed)?),
    };
    Ok(key.as_str().into())
}

/// The sign, the place of the first digit, and the digits. Those of a negative number are inverted,
/// and end with a character above them all, so that of two that start alike the longer is the less.
fn decimal(number: &Numeric) -> String {
    if number.is_zero() {
        return "0".into();
    }
    let digits = number.digits.magnitude().to_string();
    let place = digits.len() as i32 - number.scale + MAX_DIGITS;
    let magnitude = format!("{place:04}{}", digits.trim_end_matches('0'));
    if !number.is_negative() {
        return format!("1{magnitude}");
    }
    let inverted = magnitude
        .bytes()
        .map(|digit| char::from(b'9' - (digit - b'0')));
    format!("-{}~", inverted.collect::<String>())
}
