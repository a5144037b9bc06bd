//! A GROUP BY group: a partial, and the values behind its COUNT(DISTINCT) and percentiles.
//!
//! Cells treat the argument of such an aggregate as one more key. Regrouping folds those finer keys
//! back into multisets, which merge by adding.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skewproof_query::{Value, View};

use crate::{Count, Partial};

/// Some values, each with a count that is not zero.
pub type Multiset = BTreeMap<Value, Count>;

/// Some or all of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// The aggregates of its combinations.
    pub partial: Partial,
    /// For each key of the view past the GROUP BY keys, the values seen other than NULL, each with
    /// the number of its combinations.
    pub distinct: Vec<Multiset>,
    /// For each of those keys, how many more values there are, which no other part of the group has.
    /// It may be empty if there are none.
    pub counted: Vec<u64>,
}

impl Group {
    /// The group of no combinations.
    pub fn empty(view: &View) -> Self {
        let distinct = vec![BTreeMap::new(); view.keys.len() - view.group_keys];
        Self {
            partial: Partial::empty(view),
            distinct,
            counted: Vec::new(),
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
        Self {
            partial,
            distinct,
            counted: Vec::new(),
        }
    }

    /// Whether it has no combinations, not even failed ones.
    pub fn is_empty(&self) -> bool {
        self.partial.count == 0 && self.partial.failure.is_none()
    }

    /// Takes in another part of the same group.
    pub fn merge(&mut self, other: &Self) {
        self.merge_totals(other);
        self.add_values(other);
    }

    /// Takes in all of another part but its listed values.
    pub fn merge_totals(&mut self, other: &Self) {
        self.partial.merge(&other.partial);
        (self.counted).resize(self.counted.len().max(other.counted.len()), 0);
        (self.counted.iter_mut().zip(&other.counted)).for_each(|(count, more)| *count += more);
    }

    /// Takes in only the listed values of another part.
    pub fn add_values(&mut self, other: &Self) {
        for (values, more) in self.distinct.iter_mut().zip(&other.distinct) {
            (more.iter()).for_each(|(value, count)| add_value(values, value, *count));
        }
    }

    /// Undoes [`Group::add_values`], provided that the counts are sums of [weights](Partial::weight).
    pub fn remove_values(&mut self, other: &Self) {
        for (values, fewer) in self.distinct.iter_mut().zip(&other.distinct) {
            (fewer.iter()).for_each(|(value, count)| remove_value(values, value, *count));
        }
    }

    /// How many values it lists.
    pub fn listed_values(&self) -> usize {
        self.distinct.iter().map(Multiset::len).sum()
    }

    /// The same as merging `Group::new(arguments, partial)`.
    pub fn merge_entry(&mut self, arguments: &[Value], partial: &Partial) {
        self.partial.merge(partial);
        for (values, value) in self.distinct.iter_mut().zip(arguments) {
            if partial.count > 0 && !value.is_null() {
                add_value(values, value, partial.count);
            }
        }
    }
}

/// Adds to a value's count.
pub fn add_value(values: &mut Multiset, value: &Value, count: Count) {
    let held = values.entry(value.clone()).or_default();
    *held = held.saturating_add(count);
}

/// Subtracts from a value's count, and drops the value if none is left.
pub fn remove_value(values: &mut Multiset, value: &Value, count: Count) {
    match values.get_mut(value) {
        Some(held) if *held > count => *held -= count,
        _ => drop(values.remove(value)),
    }
}
