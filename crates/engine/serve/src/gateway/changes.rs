//! Changes to a bag of rows: as a list, which is cheap to make, or added up by row.
//!
//! No row has more copies at any version than an `i64` holds, which `held::check_copies` ensures. So a
//! sum of changes is exact, even if it wraps on the way.

use std::hash::{BuildHasher, Hash};

use hashbrown::{Equivalent, HashTable};
use skewproof_hash::Mixer;
use skewproof_query::{ExactRow, Row, Value};

use crate::protocol::packed_rows::PackedRow;
use crate::{Map, values_bytes};

/// Rows with the copies of each to add. A row may come many times.
pub(crate) type Changes = Vec<(Row, i64)>;

/// The changes of one version. Many packed rows stay so until each is written out, since as values
/// they would take several times the memory.
#[derive(Debug)]
pub(crate) enum News {
    Rows(Changes),
    Packed(Vec<PackedRow>),
}

impl News {
    pub fn into_rows(self) -> Changes {
        match self {
            Self::Rows(rows) => rows,
            Self::Packed(rows) => rows.iter().map(PackedRow::unpacked).collect(),
        }
    }
}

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
        for (first, later) in repeats(changes.len(), |at| ExactRow(changes[at].0.as_ref())) {
            let copies = std::mem::take(&mut changes[later].1);
            changes[first].1 = changes[first].1.wrapping_add(copies);
        }
    }
    changes.retain(|(_, copies)| *copies != 0);
    changes.sort_by_key(|(_, copies)| *copies > 0);
    changes
}

/// The same for packed rows.
pub(crate) fn net_packed(mut changes: Vec<PackedRow>) -> Vec<PackedRow> {
    for (first, later) in repeats(changes.len(), |at| changes[at].row()) {
        let copies = std::mem::take(&mut changes[later].head.copies);
        changes[first].head.copies = changes[first].head.copies.wrapping_add(copies);
    }
    changes.retain(|it| it.head.copies != 0);
    changes.sort_unstable_by_key(|it| it.head.copies > 0);
    changes.shrink_to(2 * changes.len());
    changes
}

/// Of `count` rows, each that equals an earlier one, after the first of those.
fn repeats<R: Hash + Eq>(count: usize, row: impl Fn(usize) -> R) -> Vec<(usize, usize)> {
    let mixer = Mixer::default();
    let hashes = Vec::from_iter((0..count).map(|at| mixer.hash_one(row(at))));
    let (mut firsts, mut repeats) = (HashTable::<usize>::with_capacity(count), Vec::new());
    for (at, &hash) in hashes.iter().enumerate() {
        warm(&firsts, &hashes, at);
        let is_same = |&first: &usize| hashes[first] == hash && row(first) == row(at);
        let first = *firsts
            .entry(hash, is_same, |it| hashes[*it])
            .or_insert(at)
            .get();
        repeats.extend((first != at).then_some((first, at)));
    }
    repeats
}

/// For a loop that looks up each of `hashes`, and has come to `at`. Now and then this touches the places
/// of the next few, so that the waits for memory overlap.
#[inline]
pub(super) fn warm<T>(table: &HashTable<T>, hashes: &[u64], at: usize) {
    const AHEAD: usize = 32;
    if at.is_multiple_of(AHEAD) {
        for &hash in hashes[at..].iter().take(AHEAD) {
            std::hint::black_box(table.find(hash, |_| true));
        }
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

    pub fn iter(&self) -> impl Iterator<Item = (&Row, i64)> {
        self.copies.iter().map(|(row, copies)| (&row.0, *copies))
    }

    pub fn rows(&self) -> Changes {
        self.iter()
            .map(|(row, copies)| (row.clone(), copies))
            .collect()
    }
}
