//! Rows that are told apart whenever a reader could tell them apart.
//!
//! SQL's equality takes 1.0 for 1.00, and a month for 30 days. Whatever adds up changes to rows must
//! not, or a change from one to the other would cancel out.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use crate::Value;

/// A row, owned or borrowed, that equals only rows of [identical](Value::is_identical) values.
#[derive(Clone, Copy, Debug)]
pub struct ExactRow<R>(pub R);

impl<R: AsRef<[Value]>> Ord for ExactRow<R> {
    fn cmp(&self, other: &Self) -> Ordering {
        let (left, right) = (self.0.as_ref(), other.0.as_ref());
        left.cmp(right).then_with(|| {
            let differing = left.iter().zip(right).find(|(a, b)| !a.is_identical(b));
            differing.map_or(Ordering::Equal, |(a, b)| break_tie(a, b))
        })
    }
}

/// Some order for values that are equal, but not identical.
fn break_tie(left: &Value, right: &Value) -> Ordering {
    match (left, right) {
        (Value::Double(a), Value::Double(b)) => a.total_cmp(b),
        (Value::Array(a), Value::Array(b)) => ExactRow(&a[..]).cmp(&ExactRow(&b[..])),
        _ => left.to_string().cmp(&right.to_string()),
    }
}

impl<R: AsRef<[Value]>> PartialOrd for ExactRow<R> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<R: AsRef<[Value]>> PartialEq for ExactRow<R> {
    fn eq(&self, other: &Self) -> bool {
        let (left, right) = (self.0.as_ref(), other.0.as_ref());
        left.len() == right.len() && left.iter().zip(right).all(|(a, b)| a.is_identical(b))
    }
}

impl<R: AsRef<[Value]>> Eq for ExactRow<R> {}

impl<R: AsRef<[Value]>> Hash for ExactRow<R> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.as_ref().hash(state);
    }
}
