//! Changes to a bag of rows: as a list, which is cheap to make, or added up by row.

use hashbrown::hash_map::EntryRef;
use skewproof_query::{Row, Value};

use crate::Map;

/// Rows with the copies of each to add. A row may come many times.
pub(crate) type Changes = Vec<(Row, i64)>;

/// Leaves each row that changes at all once, in order, with removals first.
pub(crate) fn net(mut changes: Changes) -> Changes {
    changes.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    changes.dedup_by(|later, kept| {
        let is_same = later.0 == kept.0;
        if is_same {
            kept.1 = kept.1.saturating_add(later.1);
        }
        is_same
    });
    changes.retain(|(_, copies)| *copies != 0);
    changes.sort_by_key(|(_, copies)| *copies > 0);
    changes
}

/// The sum of some changes.
#[derive(Debug, Default)]
pub(crate) struct Bag(Map<Row, i64>);

impl Bag {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn apply(&mut self, changes: &Changes) {
        for (row, copies) in changes.iter().filter(|(_, copies)| *copies != 0) {
            match self.0.entry_ref::<[Value]>(row) {
                EntryRef::Occupied(mut entry) => match entry.get().saturating_add(*copies) {
                    0 => drop(entry.remove()),
                    sum => *entry.get_mut() = sum,
                },
                EntryRef::Vacant(entry) => drop(entry.insert(*copies)),
            }
        }
    }

    /// Becomes `rows`, and returns what that changed.
    pub fn replace(&mut self, rows: &[(&Row, i64)]) -> Changes {
        let mut sums: Map<&Row, i64> = self.0.iter().map(|(row, had)| (row, -had)).collect();
        for (row, copies) in rows {
            let sum = sums.entry(row).or_default();
            *sum = sum.saturating_add(*copies);
        }
        let changed = sums.into_iter().filter(|(_, sum)| *sum != 0);
        let changes = changed.map(|(row, sum)| (row.clone(), sum)).collect();
        self.apply(&changes);
        changes
    }

    pub fn rows(&self) -> Changes {
        let rows = self.0.iter();
        rows.map(|(row, copies)| (row.clone(), *copies)).collect()
    }
}
