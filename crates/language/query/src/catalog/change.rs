//! The difference between two catalogs, which is what the control log holds of a statement.
//!
//! It is found by comparing them, so a new kind of statement needs no new kind of change.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, PlainView, Replacement, Stream, View, ViewOptions};

/// The new value of each key that has changed, or `None` if the key is gone.
type Edits<K, V> = BTreeMap<K, Option<V>>;

/// The edits to each field of a [`Catalog`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CatalogChange {
    streams: Edits<String, Arc<Stream>>,
    views: Edits<String, Arc<View>>,
    plain: Edits<String, Arc<PlainView>>,
    options: Edits<u64, ViewOptions>,
    /// By their ids, which ascend with their age.
    replacements: Edits<u64, Replacement>,
    former_ids: Edits<String, Vec<u64>>,
    last_id: u64,
}

impl Catalog {
    /// What turns this catalog into `next`, which has the same seed.
    pub fn change_to(&self, next: &Self) -> CatalogChange {
        CatalogChange {
            streams: edits(&self.streams, &next.streams),
            views: edits(&self.views, &next.views),
            plain: edits(&self.plain, &next.plain),
            options: edits(&self.options, &next.options),
            replacements: edits(&self.replacements_by_id(), &next.replacements_by_id()),
            former_ids: edits(&self.former_ids, &next.former_ids),
            last_id: next.last_id,
        }
    }

    /// This catalog after `change`, unless that would be unsound or could reuse an id.
    pub fn changed(&self, change: CatalogChange) -> Option<Self> {
        let replacements = edited(&self.replacements_by_id(), change.replacements);
        let next = Self {
            streams: edited(&self.streams, change.streams),
            views: edited(&self.views, change.views),
            plain: edited(&self.plain, change.plain),
            options: edited(&self.options, change.options),
            replacements: replacements.into_values().collect(),
            former_ids: edited(&self.former_ids, change.former_ids),
            last_id: change.last_id,
            seed: self.seed,
        };
        (next.last_id >= self.last_id && next.is_sound(self)).then_some(next)
    }

    fn replacements_by_id(&self) -> BTreeMap<u64, Replacement> {
        BTreeMap::from_iter(self.replacements.iter().map(|it| (it.id(), it.clone())))
    }
}

fn edits<K: Ord + Clone, V: Eq + Clone>(old: &BTreeMap<K, V>, new: &BTreeMap<K, V>) -> Edits<K, V> {
    let (mut edits, mut old) = (Edits::new(), old.iter().peekable());
    for (key, value) in new {
        while let Some((gone, _)) = old.next_if(|(it, _)| *it < key) {
            edits.insert(gone.clone(), None);
        }
        if old.next_if(|(it, _)| *it == key).map(|(_, it)| it) != Some(value) {
            edits.insert(key.clone(), Some(value.clone()));
        }
    }
    edits.extend(old.map(|(gone, _)| (gone.clone(), None)));
    edits
}

fn edited<K: Ord + Clone, V: Clone>(old: &BTreeMap<K, V>, edits: Edits<K, V>) -> BTreeMap<K, V> {
    let mut new = old.clone();
    for (key, value) in edits {
        match value {
            Some(value) => new.insert(key, value),
            None => new.remove(&key),
        };
    }
    new
}
