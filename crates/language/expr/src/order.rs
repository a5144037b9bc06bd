//! The order of rows.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{Expr, Value};

/// One term of ORDER BY.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortKey {
    /// What is compared.
    pub expr: Expr,
    /// Largest first.
    pub descending: bool,
    /// Whether NULL comes before every value, whatever the direction.
    pub nulls_first: bool,
}

impl SortKey {
    /// The default order: smallest first, and NULL last.
    pub fn ascending(expr: Expr) -> Self {
        Self {
            expr,
            descending: false,
            nulls_first: false,
        }
    }

    /// Which of two values of the term comes first.
    pub fn compare(&self, left: &Value, right: &Value) -> Ordering {
        let (order, is_reversed) = match left.is_null() || right.is_null() {
            true => (left.is_null().cmp(&right.is_null()), self.nulls_first),
            false => (left.cmp(right), self.descending),
        };
        if is_reversed { order.reverse() } else { order }
    }
}
