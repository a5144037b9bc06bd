//! The difference between two catalogs, which is what the control log holds of a statement.
//!
//! It is found by comparing them, so a new kind of statement needs no new kind of change.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{Catalog, PlainView, Replacement, Stream, View, ViewOptions};

/// The new value of each key that has changed, or `None` if the key is gone.
type Edits<K, V> = BTreeMap<K, Option<V>>;

/// The edits to each field of a [`Catalog`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct CatalogChange {
    streams: Edits<String, Arc<Stream>>,
    views: Edits<String, Arc<View>>,
    plain: Edits<String, Arc<PlainView>>,
    sinks: Edits<String, Arc<crate::Sink>>,
    options: Edits<u64, ViewOptions>,
    /// By their ids, which ascend with their age.
    replacements: Edits<u64, Replacement>,
    former_ids: Edits<String, Vec<u64>>,
    last_id: u64,
}

impl CatalogChange {
    /// Whether it adds, alters or drops a stream or a table, other than the sinks' outbox.
    pub fn changes_streams(&self) -> bool {
        self.streams.keys().any(|name| name != crate::OUTBOX)
    }

    /// Says where the topic of a stream that it adds is copied from.
    pub fn set_start(&mut self, stream: &str, start: crate::TopicStart) {
        if let Some(Some(stream)) = self.streams.get_mut(stream)
            && let Some(topic) = &mut Arc::make_mut(stream).topic
        {
            topic.start = start;
        }
    }

    /// The materialized views that it adds to `catalog`, if all that it does is add views.
    pub fn only_added(&self, catalog: &Catalog) -> Option<Vec<Arc<View>>> {
        let only_adds = self.streams.is_empty()
            && self.replacements.is_empty()
            && catalog.replacements.is_empty()
            && self.views_in(catalog).is_empty()
            && self.changed_options().all(|id| id > catalog.last_id);
        only_adds.then(|| self.views.values().flatten().cloned().collect())
    }

    /// The ids of the views whose options it sets or removes.
    pub fn changed_options(&self) -> impl Iterator<Item = u64> {
        self.options.keys().copied()
    }

    /// The ids and names of the views that it touches, as they are in the `catalog` before it or the
    /// one after. Plain views and sinks count, and so do those that wait to replace others.
    pub fn views_in<'a>(&self, catalog: &'a Catalog) -> BTreeMap<u64, &'a str> {
        let named = self.views.keys().filter_map(|name| catalog.view(name));
        let pending = (catalog.replacements.iter())
            .filter(|it| self.replacements.contains_key(&it.id()))
            .flat_map(|it| it.views.iter().map(|(_, view)| view));
        let sinks = self.sinks.keys().filter_map(|it| catalog.sinks.get(it));
        let plain = self.plain.keys().filter_map(|it| catalog.plain_view(it));
        (named.chain(pending).map(|it| (it.id, it.name.as_str())))
            .chain(plain.map(|it| (it.id, it.name.as_str())))
            .chain(sinks.map(|it| (it.id, it.name.as_str())))
            .collect()
    }
}

impl Catalog {
    /// What turns this catalog into `next`, which has the same seed.
    pub fn change_to(&self, next: &Self) -> CatalogChange {
        CatalogChange {
            streams: edits(&self.streams, &next.streams),
            views: edits(&self.views, &next.views),
            plain: edits(&self.plain, &next.plain),
            sinks: edits(&self.sinks, &next.sinks),
            options: edits(&self.options, &next.options),
            replacements: edits(&self.replacements_by_id(), &next.replacements_by_id()),
            former_ids: edits(&self.former_ids, &next.former_ids),
            last_id: next.last_id,
        }
    }

    /// This catalog after `change`, unless that would be unsound or could reuse an id.
    pub fn changed(&self, change: CatalogChange) -> Option<Self> {
        let (added, plain) = (change.only_added(self), change.plain.clone());
        let replacements = edited(&self.replacements_by_id(), change.replacements);
        let next = Self {
            streams: edited(&self.streams, change.streams),
            views: edited(&self.views, change.views),
            plain: edited(&self.plain, change.plain),
            sinks: edited(&self.sinks, change.sinks),
            options: edited(&self.options, change.options),
            replacements: replacements.values().cloned().collect(),
            former_ids: edited(&self.former_ids, change.former_ids),
            last_id: change.last_id,
            seed: self.seed,
        };
        let is_sound = match added {
            Some(views) => next.are_sound_additions(self, &views, plain.values().flatten()),
            None => next.is_sound(self),
        };
        (next.last_id >= self.last_id && is_sound).then_some(next)
    }

    fn replacements_by_id(&self) -> OrdMap<u64, Replacement> {
        OrdMap::from_iter(self.replacements.iter().map(|it| (it.id(), it.clone())))
    }
}

/// `OrdMap::diff` would not do: in imbl 6.1 it passes over the first entry after a shared leaf.
fn edits<K: Ord + Clone, V: Eq + Clone>(old: &OrdMap<K, V>, new: &OrdMap<K, V>) -> Edits<K, V> {
    if old.ptr_eq(new) {
        return Edits::new();
    }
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

fn edited<K: Ord + Clone, V: Clone>(old: &OrdMap<K, V>, edits: Edits<K, V>) -> OrdMap<K, V> {
    let mut new = old.clone();
    for (key, value) in edits {
        match value {
            Some(value) => new.insert(key, value),
            None => new.remove(&key),
        };
    }
    new
}
