//! Asks for the memory of held groups a little before they are worked on. Nothing here changes
//! anything, so it cannot change an answer.
//!
//! When a top-N's threshold lies in a crowd of nearly equal groups, all their parts may change at
//! every version. Reaching one takes several cache misses, each of which gives the next one's
//! address. Taking each step for a whole batch of groups lets the misses overlap.

use std::hash::BuildHasher;

use skewproof_hypercube::CellIndex;
use skewproof_join::prefetch;
use skewproof_query::Value;

use crate::gateway::held::Held;

/// How many groups are warmed together.
pub(crate) const BATCH: usize = 32;

/// A search that holds fewer groups than this has them in the cache anyway.
const MIN_GROUPS: usize = 1024;

const LINE_BYTES: usize = 64;

/// At most this much of a list is asked for.
const MAX_BYTES: usize = 32 * LINE_BYTES;

impl Held {
    /// Prepares to replace one cell's parts of these groups, or with no cell, to merge all their parts.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a [Value]>, cell: Option<CellIndex>) {
        if self.groups.len() < MIN_GROUPS {
            return;
        }
        // Comparing keys would wait for their memory, and warming the wrong group does no harm.
        let likely = |key| {
            let hash = self.groups.hasher().hash_one(key);
            self.groups.raw_entry().from_hash(hash, |_| true)
        };
        let mut groups = Vec::with_capacity(BATCH);
        for (key, group) in keys.filter_map(likely) {
            fetch(std::slice::from_ref(key));
            fetch(std::slice::from_ref(group));
            groups.push((key, group));
        }
        for (key, group) in &groups {
            fetch(key);
            fetch(group.location.parts());
            if let (Some(row), None) = (&group.row, cell) {
                fetch(&row.values);
                fetch(&row.rank);
            }
        }
        for (_, group) in &groups {
            for (owner, part) in group.location.parts() {
                if cell.is_none_or(|cell| cell == *owner) {
                    fetch(&part.partial.states);
                }
            }
        }
    }
}

fn fetch<T>(items: &[T]) {
    let (start, bytes) = (
        items.as_ptr().cast::<u8>(),
        size_of_val(items).min(MAX_BYTES),
    );
    for offset in (0..bytes).step_by(LINE_BYTES).chain(bytes.checked_sub(1)) {
        prefetch(start.wrapping_add(offset));
    }
}
