//! Changes to a bag of rows: as a list, which is cheap to make, or added up by row.

use hashbrown::hash_map::EntryRef;
use skewproof_query::{Row, Value};

use crate::{Map, values_bytes};

/// Rows with the copies of each to add. A row may come many times.
pub(crate) type Changes = Vec<(Row, i64)>;

/// Leaves each row that changes at all once, in order, with removals first.
pub(crate) fn net<R: Ord>(mut changes: Vec<(R, i64)>) -> Vec<(R, i64)> {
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

/// About the memory that a change takes, with its place in a list or a map.
pub(crate) fn change_bytes(row: &Row) -> usize {
    2 * size_of::<(Row, i64)>() + values_bytes(row)
}

/// The sum of some changes.
#[derive(Debug, Default)]
pub(crate) struct Bag {
    copies: Map<Row, i64>,
}

impl Bag {
    pub fn apply(&mut self, changes: &Changes) {
        for (row, copies) in changes.iter().filter(|(_, copies)| *copies != 0) {
            match self.copies.entry_ref::<[Value]>(row) {
                EntryRef::Occupied(mut entry) => match entry.get().saturating_add(*copies) {
                    0 => drop(entry.remove()),
                    sum => *entry.get_mut() = sum,
                },
                EntryRef::Vacant(entry) => {
                    entry.insert(*copies);
                }
            }
        }
    }

    /// Becomes `rows`, and returns what that changed.
    pub fn replace(&mut self, rows: &[(&Row, i64)]) -> Changes {
        let mut sums: Map<&Row, i64> = self.copies.iter().map(|(row, had)| (row, -had)).collect();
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
        let rows = self.copies.iter();
        rows.map(|(row, copies)| (row.clone(), *copies)).collect()
    }
}
