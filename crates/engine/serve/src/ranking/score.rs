//! Scores: doubles that rise as an entry sorts earlier, and cost far less than its exact value.
//!
//! A score is close to the exact value but not equal to it, so whoever compares it with a
//! threshold must leave a little room.

use serde::{Deserialize, Serialize};
use skewproof_query::Value;

/// What entries are ranked by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ranked {
    /// An aggregate of the view, over the entry's combinations in this cell.
    Aggregate(usize),
    /// A key of the view.
    Key(usize),
}

/// An order on entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ranking {
    /// The value to sort on.
    pub by: Ranked,
    /// Whether larger values come first.
    pub descending: bool,
    /// Whether NULL comes first.
    pub nulls_first: bool,
}

impl Ranking {
    /// The score of a finished value: never NaN, and never lower for a value that sorts earlier.
    pub fn score(&self, value: &Value) -> f64 {
        let number = match value {
            Value::Null if self.nulls_first => return f64::INFINITY,
            Value::Null => return f64::NEG_INFINITY,
            Value::Double(double) if double.is_nan() => f64::INFINITY,
            Value::Boolean(flag) => f64::from(u8::from(*flag)),
            Value::Int(int) | Value::Timestamp(int) | Value::TimestampTz(int) => *int as f64,
            Value::Date(days) => f64::from(*days),
            Value::Double(double) => *double,
            Value::Decimal { digits, scale } => *digits as f64 / 10_f64.powi(i32::from(*scale)),
            Value::LongDecimal(number) => number.to_double(),
            Value::Interval(interval) => interval.span() as f64,
            Value::Array(_) => 0.0,
            Value::Text(text) => {
                let start = text.bytes().chain(std::iter::repeat(0)).take(8);
                start.fold(0, |number, byte| number << 8 | u64::from(byte)) as f64
            }
        };
        if self.descending { number } else { -number }
    }
}
