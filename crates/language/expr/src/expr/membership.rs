//! `IN` with a long list of constants, for a whole batch.
//!
//! Comparing every row with every item takes time in proportion to their product, in one step that
//! cannot be paused. Looking the rows up in a set takes time in proportion to their sum.

use std::collections::HashSet;

use arrow::array::{ArrayRef, BooleanArray};

use super::Expr;
use crate::Value;

/// With fewer items than this, comparing whole columns is faster than looking up each row.
const MIN_ITEMS: usize = 64;

/// The items of a list, if they are many and all constants.
pub(super) fn long_list(list: &[Expr]) -> Option<HashSet<&Value>> {
    if list.len() < MIN_ITEMS {
        return None;
    }
    skewproof_slice::spend(list.len());
    let constants = list.iter().map(|item| match item {
        Expr::Literal(value, _) => Some(value),
        _ => None,
    });
    constants.collect()
}

/// Whether each of `sought` is among `items`, in three-valued logic.
pub(super) fn look_up(sought: &ArrayRef, items: &HashSet<&Value>) -> BooleanArray {
    skewproof_slice::spend(sought.len());
    let if_absent = (!items.contains(&Value::Null)).then_some(false);
    let results = (0..sought.len()).map(|row| match Value::from_array(sought, row) {
        Value::Null => None,
        value if items.contains(&value) => Some(true),
        _ => if_absent,
    });
    results.collect()
}
