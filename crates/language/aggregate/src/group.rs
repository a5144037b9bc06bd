//! A GROUP BY group: a partial, and the values behind its COUNT(DISTINCT) and percentiles.
//!
//! Cells treat the argument of such an aggregate as one more key. Regrouping folds those finer keys
//! back into multisets, which merge by adding.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skewproof_query::{Value, View};

use crate::{Count, Partial};

/// Some or all of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// The aggregates of its combinations.
    pub partial: Partial,
    /// For each key of the view past the GROUP BY keys, the values seen other than NULL, each with
    /// the number of its combinations.
    pub distinct: Vec<BTreeMap<Value, Count>>,
}

impl Group {
    /// The group of no combinations.
    pub fn empty(view: &View) -> Self {
        let distinct = vec![BTreeMap::new(); view.keys.len() - view.group_keys];
        Self {
            partial: Partial::empty(view),
            distinct,
        }
    }

    /// The group of the combinations whose keys past the GROUP BY keys are `arguments`.
    pub fn new(arguments: &[Value], partial: Partial) -> Self {
        let set = |value: &Value| {
            (*value != Value::Null && partial.count > 0)
                .then(|| (value.clone(), partial.count))
                .into_iter()
                .collect()
        };
        let distinct = arguments.iter().map(set).collect();
        Self { partial, distinct }
    }

    /// Whether it has no combinations, not even failed ones.
    pub fn is_empty(&self) -> bool {
        self.partial.count == 0 && self.partial.failure.is_none()
    }

    /// Takes in another part of the same group.
    pub fn merge(&mut self, other: &Self) {
        self.partial.merge(&other.partial);
        for (values, more) in self.distinct.iter_mut().zip(&other.distinct) {
            (more.iter()).for_each(|(value, count)| add(values, value, *count));
        }
    }

    /// The same as merging `Group::new(arguments, partial)`.
    pub fn merge_entry(&mut self, arguments: &[Value], partial: &Partial) {
        self.partial.merge(partial);
        for (values, value) in self.distinct.iter_mut().zip(arguments) {
            if partial.count > 0 && !value.is_null() {
                add(values, value, partial.count);
            }
        }
    }
}

fn add(values: &mut BTreeMap<Value, Count>, value: &Value, count: Count) {
    let held = values.entry(value.clone()).or_default();
    *held = held.saturating_add(count);
}
