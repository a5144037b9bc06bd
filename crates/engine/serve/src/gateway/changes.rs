//! Changes to a bag of rows: as a list, which is cheap to make, or added up by row.
//!
//! No row has more copies at any version than an `i64` holds, which `held::check_copies` ensures. So a
//! sum of changes is exact, even if it wraps on the way.

use std::hash::BuildHasher;

use hashbrown::{Equivalent, HashTable};
use skewproof_hash::Mixer;
use skewproof_query::{ExactRow, Row, Value};

use crate::{Map, values_bytes};

/// Rows with the copies of each to add. A row may come many times.
pub(crate) type Changes = Vec<(Row, i64)>;

/// A longer list is added up by hashing, and left in no particular order.
const MAX_SORTED: usize = 128;

/// Leaves each row that changes at all once, with removals first.
pub(crate) fn net<R: AsRef<[Value]>>(mut changes: Vec<(R, i64)>) -> Vec<(R, i64)> {
    if changes.len() <= MAX_SORTED {
        changes.sort_unstable_by(|a, b| ExactRow(&a.0).cmp(&ExactRow(&b.0)));
        changes.dedup_by(|later, kept| {
            let is_same = ExactRow(&later.0) == ExactRow(&kept.0);
            if is_same {
                kept.1 = kept.1.wrapping_add(later.1);
            }
            is_same
        });
    } else {
        add_to_firsts(&mut changes);
    }
    changes.retain(|(_, copies)| *copies != 0);
    changes.sort_by_key(|(_, copies)| *copies > 0);
    changes
}

/// Moves the copies of each row to the first change that has it.
fn add_to_firsts<R: AsRef<[Value]>>(changes: &mut [(R, i64)]) {
    let mixer = Mixer::default();
    let hashes = Vec::from_iter(changes.iter().map(|it| mixer.hash_one(ExactRow(&it.0))));
    let mut firsts = HashTable::<usize>::with_capacity(changes.len());
    for (at, &hash) in hashes.iter().enumerate() {
        let is_same = |&first: &usize| {
            hashes[first] == hash && ExactRow(&changes[first].0) == ExactRow(&changes[at].0)
        };
        let first = *firsts
            .entry(hash, is_same, |it| hashes[*it])
            .or_insert(at)
            .get();
        let copies = std::mem::take(&mut changes[at].1);
        changes[first].1 = changes[first].1.wrapping_add(copies);
    }
}

/// About the memory that a change takes, with its place in a list or a map.
pub(crate) fn change_bytes(row: &Row) -> usize {
    2 * size_of::<(Row, i64)>() + values_bytes(row)
}

/// Finds a row in a [`Bag`] without copying it.
#[derive(Hash)]
struct Sought<'a>(ExactRow<&'a Row>);

impl Equivalent<ExactRow<Row>> for Sought<'_> {
    fn equivalent(&self, held: &ExactRow<Row>) -> bool {
        self.0 == ExactRow(&held.0)
    }
}

/// The sum of some changes.
#[derive(Debug, Default)]
pub(crate) struct Bag {
    copies: Map<ExactRow<Row>, i64>,
}

impl Bag {
    pub fn apply(&mut self, changes: &Changes) {
        for (row, copies) in changes.iter().filter(|(_, copies)| *copies != 0) {
            let sought = Sought(ExactRow(row));
            let Some(held) = self.copies.get_mut(&sought) else {
                self.copies.insert(ExactRow(row.clone()), *copies);
                continue;
            };
            *held = held.wrapping_add(*copies);
            if *held == 0 {
                self.copies.remove(&sought);
            }
        }
    }

    /// Becomes `rows`, and returns what that changed.
    pub fn replace(&mut self, rows: &[(&Row, i64)]) -> Changes {
        let undone = self
            .copies
            .iter()
            .map(|(row, had)| (ExactRow(&row.0), -had));
        let mut sums = Map::from_iter(undone);
        for (row, copies) in rows {
            let sum = sums.entry(ExactRow(*row)).or_default();
            *sum = sum.wrapping_add(*copies);
        }
        let changed = sums.into_iter().filter(|(_, sum)| *sum != 0);
        let changes = changed.map(|(row, sum)| (row.0.clone(), sum)).collect();
        self.apply(&changes);
        changes
    }

    pub fn rows(&self) -> Changes {
        let rows = self.copies.iter();
        rows.map(|(row, copies)| (row.0.clone(), *copies)).collect()
    }
}
