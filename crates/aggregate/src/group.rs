//! A GROUP BY group: a partial, and the sets behind its COUNT(DISTINCT) aggregates.
//!
//! Cells treat the argument of a COUNT(DISTINCT) as one more key. Regrouping folds those finer
//! keys back into sets, which merge by union.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use skewproof_query::{Value, View};

use crate::Partial;

/// Some or all of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// The aggregates of its combinations.
    pub partial: Partial,
    /// For each key of the view past the GROUP BY keys, the values seen other than NULL.
    pub distinct: Vec<BTreeSet<Value>>,
}

impl Group {
    /// The group of no combinations.
    pub fn empty(view: &View) -> Self {
        let distinct = vec![BTreeSet::new(); view.keys.len() - view.group_keys];
        Self {
            partial: Partial::empty(view),
            distinct,
        }
    }

    /// The group of the combinations whose keys past the GROUP BY keys are `arguments`.
    pub fn new(arguments: &[Value], partial: Partial) -> Self {
        let set = |value: &Value| {
            (*value != Value::Null)
                .then(|| value.clone())
                .into_iter()
                .collect()
        };
        Self {
            partial,
            distinct: arguments.iter().map(set).collect(),
        }
    }

    /// Takes in another part of the same group.
    pub fn merge(&mut self, other: &Self) {
        self.partial.merge(&other.partial);
        for (values, more) in self.distinct.iter_mut().zip(&other.distinct) {
            values.extend(more.iter().cloned());
        }
    }
}
