//! Collects a cell's share of some groups, a little at a time.
//!
//! With COUNT(DISTINCT) a group has an entry for each distinct value, so even one can be large.

use skewproof_aggregate::Group;
use skewproof_join::STRIDE;

use crate::cell::local::Local;
use crate::{Key, Map};

/// The id that stands for a group with no entry.
pub(crate) const NO_ID: u32 = u32::MAX;

pub(crate) struct Gathering {
    /// What has been found of each group, with the least id of its entries.
    groups: Map<Key, (u32, Group)>,
    /// The groups that have yet to be looked up.
    unsought: Vec<Key>,
    /// The ids that have yet to be read.
    unread: Vec<u32>,
}

impl Gathering {
    pub fn new(local: Local<'_>, keys: impl IntoIterator<Item = Key>) -> Self {
        let empty = |key| (key, (NO_ID, Group::empty(local.view)));
        let groups = Map::from_iter(keys.into_iter().map(empty));
        let group_keys = Vec::from_iter(0..local.view.group_keys);
        let (unsought, unread) = match local.reading.is_indexed(&group_keys) {
            true => (groups.keys().cloned().collect(), Vec::new()),
            false => (Vec::new(), (0..local.reading.ids()).collect()),
        };
        Self {
            groups,
            unsought,
            unread,
        }
    }

    /// Reads about a stride of rows, and says how many. `None` if there were none left.
    pub fn step(&mut self, local: Local<'_>) -> Option<usize> {
        if self.unread.is_empty() && self.unsought.is_empty() {
            return None;
        }
        if self.unread.len() < STRIDE {
            for key in (self.unsought).split_off(self.unsought.len().saturating_sub(STRIDE)) {
                let fixed = Vec::from_iter(key.iter().cloned().enumerate());
                let found = local.reading.lookup(&fixed, usize::MAX);
                self.unread.extend(found.into_iter().flat_map(|it| it.0));
            }
        }
        let ids = (self.unread).split_off(self.unread.len().saturating_sub(STRIDE));
        local.reading.entries(&ids, |entry| {
            let key = entry.key();
            let (key, arguments) = key.split_at(local.view.group_keys);
            if let Some((id, group)) = self.groups.get_mut(key) {
                *id = entry.id().min(*id);
                group.merge_entry(arguments, &entry.partial());
            }
        });
        Some(ids.len())
    }

    /// Each group with the id of its oldest entry. One that has no entry is empty, with [`NO_ID`].
    pub fn into_groups(self) -> Vec<(Key, (u32, Group))> {
        self.groups.into_iter().collect()
    }
}
