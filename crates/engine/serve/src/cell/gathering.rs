//! Collects a cell's share of some groups, a little at a time.
//!
//! With COUNT(DISTINCT) a group has an entry for each distinct value, so even one can be large. A
//! share that has been kept from the last request is not read again: only its changed entries are.

use skewproof_join::{Reading, STRIDE};

use crate::cell::answer_room::{place, text_bytes};
use crate::cell::local::Local;
use crate::cell::share::{Counting, Share, VALUE_BYTES};
use crate::{Key, Map, Set};

/// Groups that are gathered together may take this many times the bytes of an answer.
const ANSWERS_GATHERED: usize = 4;

#[derive(Default)]
pub(crate) struct Gathering {
    /// What has been found of each group that is read afresh.
    fresh: Map<Key, Share>,
    /// Those of them that have yet to be looked up.
    unsought: Vec<Key>,
    /// The ids that have yet to be read for them.
    unread: Vec<u32>,
    /// All that have been found, if a group has only one. Looking for another group may find it again.
    found: Set<u32>,
    kept: Map<Key, Share>,
    /// The ids whose entries have yet to be replaced in the kept shares.
    changed: Vec<u32>,
    /// Whether every group lies wholly in this cell.
    is_whole: bool,
    /// About the memory of the values that the fresh groups list.
    listed_bytes: usize,
}

impl Gathering {
    /// Reads these groups afresh.
    pub fn new(local: Local<'_>, keys: impl IntoIterator<Item = Key>, may_keep: bool) -> Self {
        let empty = |key| (key, Share::new(local.view, may_keep));
        let fresh = Map::from_iter(keys.into_iter().map(empty));
        let group_keys = Vec::from_iter(0..local.view.group_keys);
        let (unsought, unread) = match fresh.is_empty() || local.reading.is_indexed(&group_keys) {
            true => (fresh.keys().cloned().collect(), Vec::new()),
            false => (Vec::new(), local.reading.stretches().flatten().collect()),
        };
        Self {
            fresh,
            unsought,
            unread,
            ..Self::default()
        }
    }

    /// Says whether the plan is known to confine every group to this cell.
    pub fn of_whole_groups(self, is_whole: bool) -> Self {
        Self { is_whole, ..self }
    }

    /// Also brings these shares up to date. `changed` has the id of each entry of theirs that has
    /// changed, appeared or vanished.
    pub fn with_kept(self, kept: Map<Key, Share>, mut changed: Vec<u32>) -> Self {
        changed.sort_unstable();
        changed.dedup();
        Self {
            kept,
            changed,
            ..self
        }
    }

    /// Whether [`Gathering::replace_changed`] has anything left to do.
    pub fn has_changed_entries(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Replaces up to a stride of entries in the kept shares, which have them as they were in `old`.
    pub fn replace_changed(&mut self, local: Local<'_>, old: Reading<'_>) {
        let ids = (self.changed).split_off(self.changed.len().saturating_sub(STRIDE));
        let counting = Counting::new(local, self.is_whole);
        old.entries(&ids, |entry| {
            let keys = entry.key();
            if let Some(share) = self.kept.get_mut(&keys[..local.view.group_keys]) {
                share.remove(&counting, entry.id(), &keys, &entry.partial());
            }
        });
        add_entries(local, &counting, &ids, &mut self.kept);
    }

    /// Reads about a stride of rows for the fresh groups, and says how many. `None` if there were
    /// none left.
    pub fn step(&mut self, local: Local<'_>) -> Option<usize> {
        if self.unread.is_empty() && self.unsought.is_empty() {
            return None;
        }
        if self.unread.len() < STRIDE {
            let keys = (self.unsought).split_off(self.unsought.len().saturating_sub(STRIDE));
            let ids = local.ids_of(&keys).into_iter();
            let is_new = |id: &u32| local.has_distinct() || self.found.insert(*id);
            self.unread.extend(ids.filter(is_new));
        }
        let ids = (self.unread).split_off(self.unread.len().saturating_sub(STRIDE));
        let counting = Counting::new(local, self.is_whole);
        self.listed_bytes += add_entries(local, &counting, &ids, &mut self.fresh);
        Some(ids.len())
    }

    /// If the fresh groups have grown too large, gives up the half with the lower [places](place). Returns those,
    /// and how many are left.
    pub fn shed(&mut self, local: Local<'_>) -> Option<(Vec<Key>, usize)> {
        let most_bytes = local.answer.limits.answer_bytes;
        if self.listed_bytes / ANSWERS_GATHERED <= most_bytes || self.fresh.len() < 2 {
            return None;
        }
        let mut places = Vec::from_iter(self.fresh.keys().map(|key| place(local.view, key)));
        let least = *places.select_nth_unstable(self.fresh.len() / 2).1;
        let shed = (self.fresh).extract_if(|key, _| place(local.view, key) < least);
        let shed = Vec::from_iter(shed.map(|(key, _)| key));
        self.unsought.retain(|key| self.fresh.contains_key(key));
        self.listed_bytes = (self.fresh.values().map(Share::listed_bytes)).sum();
        Some((shed, self.fresh.len()))
    }

    /// Each group's share, which is empty if it has no entry.
    pub fn into_shares(self) -> Vec<(Key, Share)> {
        let mut shares = Vec::from_iter(self.fresh.into_iter().chain(self.kept));
        shares.iter_mut().for_each(|(_, share)| share.settle());
        shares
    }
}

/// Returns about the memory of the values that the shares have come to list.
fn add_entries(
    local: Local<'_>,
    counting: &Counting<'_>,
    ids: &[u32],
    shares: &mut Map<Key, Share>,
) -> usize {
    let (mut keys, mut bytes) = (Vec::new(), 0);
    local.reading.entries(ids, |entry| {
        keys.clear();
        keys.extend((0..local.view.keys.len()).map(|key| entry.key_value(key)));
        if let Some(share) = shares.get_mut(&keys[..local.view.group_keys]) {
            let before = share.group.listed_values();
            share.add(counting, entry.id(), &keys, &entry.partial());
            let added = share.group.listed_values() - before;
            if added > 0 {
                bytes += added * VALUE_BYTES + text_bytes(&keys[local.view.group_keys..]);
            }
        }
    });
    bytes
}
