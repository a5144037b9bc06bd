//! Counts the fences by which names are taken away from streams and their columns.
//!
//! A gateway appends a producer's records at once, under the names that it knows, and marks them with this
//! state's *epoch*. Before a definition changes such a name, its announcement raises the epoch, and its gateway
//! puts a fence of that epoch into every input partition. Routers turn away what comes behind a fence with an
//! earlier epoch. So the order of a partition decides which records came under the old name:
//!
//! - Those that did are before the fence, and readers of the stream wait for a version that holds the fence.
//! - Those that a fence turns away were appended after its announcement. So a marker that is begun once records
//!   are durable shows every fence that they may have met.
//!
//! See journal/fences.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{Catalog, Stream};

use crate::ControlState;

/// How many fences, names that streams have left, and dropped streams are remembered.
const KEPT: usize = 256;

/// The fences that have been announced.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fences {
    epoch: u64,
    /// The latest, oldest first, each as its epoch and its stream's id.
    recent: Arc<VecDeque<(u64, u64)>>,
    /// The names that streams have left, oldest first, each after the catalog's new epoch and the stream's id.
    left: Arc<VecDeque<(u64, u64, String)>>,
    /// The ids of the streams that have been dropped, oldest first, each with the offsets of the newest cut then.
    #[serde(default)]
    dropped: Arc<VecDeque<(u64, Vec<u64>)>>,
}

impl Fences {
    /// That of the newest.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Whether one may have turned away records of this `epoch` for `stream`.
    pub fn may_stop(&self, stream: u64, epoch: u64) -> bool {
        let has_forgotten = self.recent.len() == KEPT && self.recent[0].0 > epoch;
        has_forgotten || (self.recent.iter()).any(|it| it.0 > epoch && it.1 == stream)
    }

    /// Whether another stream may have left the name of `stream` after the catalog had this epoch.
    pub fn may_have_passed_on(&self, stream: &Stream, catalog_epoch: u64) -> bool {
        let mut later = self.left.iter().filter(|it| it.0 > catalog_epoch);
        (self.left.len() == KEPT && self.left[0].0 > catalog_epoch)
            || later.any(|(_, id, name)| *id != stream.id && *name == stream.name)
    }

    /// Whether the stream with this id, which has been dropped, is known to have been renamed from `name` before.
    pub fn was_renamed(&self, stream: u64, name: &str) -> bool {
        let mut own = self.left.iter().filter(|it| it.1 == stream);
        own.next_back().is_some_and(|it| it.2 != name) && own.any(|it| it.2 == name)
    }

    /// How many entries of a partition could be read when the stream with this id was dropped, if that is known.
    pub fn readable_at_drop(&self, stream: u64, partition: u32) -> Option<u64> {
        let (_, offsets) = self.dropped.iter().find(|it| it.0 == stream)?;
        offsets.get(partition as usize).copied()
    }

    /// Notes the names that streams have left on the way to `after`, which has this epoch.
    pub(crate) fn note_left(&mut self, before: &ControlState, after: &Catalog, catalog_epoch: u64) {
        for old in before.catalog.streams() {
            if after.stream(&old.name).is_none_or(|it| it.id != old.id) {
                let left = (catalog_epoch, old.id, old.name.clone());
                crate::state::push_bounded(&mut self.left, left, KEPT);
                if after.streams().all(|it| it.id != old.id) {
                    let positions = before.cuts.back().into_iter().flat_map(|it| &it.positions);
                    let dropped = (old.id, positions.map(|it| it.offset).collect());
                    crate::state::push_bounded(&mut self.dropped, dropped, KEPT);
                }
            }
        }
    }

    /// Notes a fence for each of `streams`, and returns the epoch that they have.
    pub(crate) fn raise(&mut self, streams: &BTreeSet<u64>) -> u64 {
        self.epoch += u64::from(!streams.is_empty());
        for stream in streams {
            crate::state::push_bounded(&mut self.recent, (self.epoch, *stream), KEPT);
        }
        self.epoch
    }

    /// Notes fences that the input has, and lost control entries announced.
    pub(crate) fn note_strays(&mut self, strays: &BTreeMap<u64, u64>) {
        self.epoch = strays.values().copied().fold(self.epoch, u64::max);
        self.raise(&strays.keys().copied().collect());
    }

    /// Passes over epochs that lost control entries may have used, since running routers may still have their fences.
    pub(crate) fn skip(&mut self, epochs: u64) {
        self.epoch += epochs;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fence_that_has_been_forgotten_may_have_stopped_any_stream() {
        let mut fences = Fences::default();
        assert_eq!(fences.raise(&BTreeSet::new()), 0);
        assert_eq!(fences.raise(&[7].into()), 1);
        assert!(fences.may_stop(7, 0) && !fences.may_stop(7, 1) && !fences.may_stop(8, 0));
        fences.raise(&(100..100 + KEPT as u64).collect());
        assert!(fences.may_stop(7, 0) && !fences.may_stop(100, 2));
    }
}
