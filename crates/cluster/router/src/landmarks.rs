//! Some earlier states of this router's partitions, from which a search of recent records can start.
//!
//! Only two checkpoints are kept, and the points at which the log may be trimmed can be hours apart. A search of the
//! last five minutes would otherwise have to begin there. Landmarks lie further apart the older they are, so a
//! search reads only a few times what it needs. They are only in memory, since any saved state will do too.

use std::collections::BTreeMap;
use std::ops::Range;

use skewproof_follower::PartitionState;

const MAX_IN_A_PARTITION: usize = 16;

/// By partition, oldest first.
#[derive(Default)]
pub struct Landmarks(BTreeMap<u32, Vec<PartitionState>>);

impl Landmarks {
    /// Notes a partition's state at a cut.
    pub fn note(&mut self, partition: u32, state: &PartitionState) {
        let (all, newest) = (self.0.entry(partition).or_default(), state.position.offset);
        // The pieces of a large statement are not worth keeping.
        if !state.is_small() || all.last().is_some_and(|it| it.position.offset >= newest) {
            return;
        }
        all.push(state.clone());
        if all.len() > MAX_IN_A_PARTITION {
            let age = |at: usize| (newest - all[at].position.offset + 1) as f64;
            let gap_without = |at: &usize| age(at - 1) / age(at + 1);
            let least = (1..all.len() - 1).min_by(|a, b| gap_without(a).total_cmp(&gap_without(b)));
            all.remove(least.unwrap_or(0));
        }
    }

    /// The last one at an offset in this range.
    pub fn last_within(&self, partition: u32, offsets: Range<u64>) -> Option<&PartitionState> {
        (self.0.get(&partition)?.iter()).rfind(|it| offsets.contains(&it.position.offset))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_of_any_depth_starts_not_much_deeper() {
        let (mut landmarks, mut state, end) =
            (Landmarks::default(), PartitionState::default(), 10_000);
        for offset in 1..=end {
            state.position.offset = offset;
            landmarks.note(0, &state);
        }
        for depth in 1..end {
            let start = landmarks.last_within(0, 0..end - depth + 1).unwrap();
            assert!(end - start.position.offset <= 4 * depth, "{depth}");
        }
    }
}
