//! Tells which of an entry's minima and maxima are as they were at an earlier version.
//!
//! Most records change a group's count, and none of its extremes. Finding that out takes far less than
//! making the group's row, sending it, and having the gateway find that it has that row already.

use skewproof_join::{Entry, Measure, Reading};
use skewproof_query::Value;

/// Some entries' extremes at the earlier version.
pub(super) struct Extremes {
    /// Each with the index of its aggregate.
    measures: Vec<(usize, Measure)>,
    /// The entries that had not failed, in ascending order.
    ids: Vec<u32>,
    /// For each of those, the value of each measure.
    values: Vec<Value>,
}

impl Extremes {
    /// Reads the aggregates whose bits are in `wanted`, for at most a stride of ids. `None` if there is
    /// nothing to compare, or if the cell has shed groups, since a gateway then forgets some that stay.
    pub fn read(old: Reading<'_>, new: Reading<'_>, ids: &[u32], wanted: u64) -> Option<Self> {
        if wanted == 0 || new.reseated_ids(old).next().is_some() {
            return None;
        }
        let measure = |index| {
            Some((
                index,
                old.aggregate_measure(index).filter(Measure::is_exact)?,
            ))
        };
        let indexes = (0..u64::BITS as usize).filter(|index| wanted >> index & 1 == 1);
        let mut before = Self {
            measures: indexes.filter_map(measure).collect(),
            ids: Vec::with_capacity(ids.len()),
            values: Vec::with_capacity(ids.len()),
        };
        let mut ids = ids.to_vec();
        ids.sort_unstable();
        old.entries(&ids, |entry| {
            if !has_failed(entry) {
                before.ids.push(entry.id());
                (before.values).extend(before.measures.iter().map(|(_, it)| value(entry, it)));
            }
        });
        Some(before)
    }

    /// The bits of the aggregates that are the same in `entry`, unless it is new or has failed.
    pub fn same_in(&self, entry: Entry<'_>) -> Option<u64> {
        let at = (self.ids.binary_search(&entry.id()).ok()).filter(|_| !has_failed(entry))?;
        let pairs = (self.measures.iter()).zip(&self.values[at * self.measures.len()..]);
        let same = pairs.filter(|((_, measure), old)| value(entry, measure).is_identical(old));
        Some(same.map(|((index, _), _)| 1 << index).sum())
    }
}

fn value(entry: Entry<'_>, measure: &Measure) -> Value {
    entry.row(measure.factor).value(measure)
}

fn has_failed(entry: Entry<'_>) -> bool {
    entry.rows().any(|row| row.has_failed())
}
