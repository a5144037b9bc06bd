//! One cell at one version, seen as groups.
//!
//! A cell has an entry for each value of all the view's keys. Without COUNT(DISTINCT) that is
//! one entry a group. With it, a group's entries must be gathered first.

use std::ops::Range;

use skewproof_hypercube::Spans;
use skewproof_join::{Bounds, FIRST_FROZEN_ID, Reading, RootRows};
use skewproof_query::{Value, View};

use crate::Key;
use crate::cell::answer_room::AnswerRoom;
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
    pub answer: &'a AnswerRoom,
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

    /// Whether each group is one entry, which an index finds.
    pub fn can_mirror(&self) -> bool {
        !self.has_distinct()
            && self
                .reading
                .is_indexed(&Vec::from_iter(0..self.view.group_keys))
    }

    /// How many cells a group may lie in, given the fingerprint of each of its keys.
    #[inline]
    pub fn span(&self, fingerprint: impl Fn(usize) -> u64) -> usize {
        self.spans.map_or(1, |spans| spans.of(fingerprint))
    }

    /// The next ids for a scan whose `cursor` starts at the greatest number, and falls to zero as it
    /// ends. Hot ids come first, since a threshold that they raise spares reading frozen ones.
    pub fn ids_at(&self, cursor: u32, most: usize) -> Range<u32> {
        let hot = self
            .reading
            .ids_below(cursor.saturating_sub(FIRST_FROZEN_ID), most);
        if !hot.is_empty() {
            return hot;
        }
        let frozen = self
            .reading
            .ids_below(cursor.saturating_add(FIRST_FROZEN_ID), most);
        if frozen.start < FIRST_FROZEN_ID {
            0..0
        } else {
            frozen
        }
    }

    /// The cursor of a scan that has got down to this id.
    pub fn cursor_after(&self, id: u32) -> u32 {
        let cursor = id ^ FIRST_FROZEN_ID;
        if self.ids_at(cursor, 1).is_empty() {
            0
        } else {
            cursor
        }
    }

    /// Whether a frozen block may have an entry in one of these slices.
    pub fn may_have(&self, bounds: Bounds<'_>, keys: &KeySet) -> bool {
        let is_within = |(key, value): (usize, &Value)| {
            let ends = self.reading.key_measure(key).and_then(|it| bounds.of(&it));
            ends.is_none_or(|[least, greatest]| (least..=greatest).contains(value))
        };
        keys.slices().any(|mut fixed| fixed.all(is_within))
    }

    /// The ids of some groups' entries in ascending order, and seldom those of others. An index must find them.
    pub fn ids_of(&self, groups: &[Key]) -> Vec<u32> {
        let keys = Vec::from_iter(groups.iter().map(|key| &key[..]));
        self.reading.lookup_all(&keys).unwrap_or_else(|| {
            let found = keys.iter().filter_map(|key| {
                let fixed = Vec::from_iter(key.iter().cloned().enumerate());
                self.reading.lookup(&fixed, usize::MAX)
            });
            let mut ids = Vec::from_iter(found.flat_map(|(ids, _)| ids));
            ids.sort_unstable();
            ids
        })
    }

    /// How many frozen blocks it takes to [look up](Self::look_up) these slices.
    pub fn blocks_with(&self, keys: &KeySet) -> usize {
        let slices = keys.slices().filter(|_| self.reading.may_freeze());
        let owned = slices.map(|it| Vec::from_iter(it.map(|(key, value)| (key, value.clone()))));
        owned.map(|fixed| self.reading.blocks_with(&fixed)).sum()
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
