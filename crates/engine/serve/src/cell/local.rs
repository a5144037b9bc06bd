//! One cell at one version, seen as groups.
//!
//! A cell has an entry for each value of all the view's keys. Without COUNT(DISTINCT) that is
//! one entry a group. With it, a group's entries must be gathered first.

use skewproof_hypercube::Spans;
use skewproof_join::{Reading, RootRows};
use skewproof_query::View;

use crate::protocol::key_set::KeySet;
use crate::ranking::Scales;

#[derive(Clone, Copy)]
pub(crate) struct Local<'a> {
    pub reading: Reading<'a>,
    pub view: &'a View,
    pub version: u64,
    pub spans: Option<&'a Spans>,
    /// For each DISTINCT argument, the spans of one group's values. Empty until the plan is known.
    pub value_spans: &'a [Spans],
}

/// What is known of a group without making its key.
pub(crate) struct GroupHandle<'a> {
    /// The id of one of its entries.
    pub id: u32,
    pub hash: u64,
    /// Gives the fingerprint of each key.
    pub fingerprint: &'a dyn Fn(usize) -> u64,
}

/// Some rows of a pass, with their keys' fingerprints.
pub(crate) struct HashedRows<'a> {
    pub roots: &'a RootRows<'a>,
    pub scales: &'a Scales,
    /// A column for each of the group's keys.
    pub fingerprints: &'a [Vec<u64>],
    pub hashes: &'a [u64],
}

impl Local<'_> {
    pub fn has_distinct(&self) -> bool {
        self.view.keys.len() > self.view.group_keys
    }

    /// How many cells a group may lie in, given the fingerprint of each of its keys.
    #[inline]
    pub fn span(&self, fingerprint: impl Fn(usize) -> u64) -> usize {
        self.spans.map_or(1, |spans| spans.of(fingerprint))
    }

    /// The ids in these slices in ascending order, and how many rows it took to find them. `None` if
    /// indexes do not find them within `max_rows`.
    pub fn look_up(&self, keys: &KeySet, max_rows: usize) -> Option<(Vec<u32>, usize)> {
        let (mut ids, mut rows) = (Vec::new(), 0);
        for fixed in keys.slices() {
            let fixed = Vec::from_iter(fixed.map(|(key, value)| (key, value.clone())));
            let (found, visited) = self.reading.lookup(&fixed, max_rows.checked_sub(rows)?)?;
            ids.extend(found);
            rows += visited;
        }
        ids.sort_unstable();
        ids.dedup();
        Some((ids, rows))
    }
}
