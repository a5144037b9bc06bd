//! The streams and views that exist.

mod alerting;
mod change;
mod families;
mod plain;
mod replace;
mod sinks;

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skewproof_hash::Seed;

pub use self::alerting::{Alerting, label_name};
pub use self::change::CatalogChange;
pub use self::plain::PlainView;
pub use self::replace::{Replacement, seems_alike};
pub use self::sinks::{Destination, OUTBOX, Sink};
use crate::{Stream, View, ViewOptions};

/// Streams and views by name. They share one namespace and one sequence of ids. A table is a stream
/// and a view of the same name. A clone shares all that it does not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// By name.
    pub streams: OrdMap<String, Arc<Stream>>,
    /// By name.
    pub views: OrdMap<String, Arc<View>>,
    /// By name.
    pub plain: OrdMap<String, Arc<PlainView>>,
    /// By name.
    #[serde(default)]
    pub sinks: OrdMap<String, Arc<Sink>>,
    /// By view id.
    pub options: OrdMap<u64, ViewOptions>,
    /// Oldest first.
    pub replacements: Vec<Replacement>,
    /// For each name, the ids of the views that have been replaced under it, newest first.
    pub former_ids: OrdMap<String, Vec<u64>>,
    /// The greatest id that has been given out.
    pub last_id: u64,
    /// Set once, before the first definition.
    pub seed: Option<Seed>,
}

/// What a definition changed. `IF [NOT] EXISTS` may have made it change nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Defined {
    /// The command tag for the client, such as `CREATE STREAM`.
    pub tag: String,
    /// The stream that it created.
    pub stream: Option<Arc<Stream>>,
    /// The sink that it created, or gave another destination.
    pub sink: Option<Arc<Sink>>,
    /// The view that it created.
    pub view: Option<Arc<View>>,
    /// The view that `IF NOT EXISTS` found in its place.
    pub existing_view: Option<Arc<View>>,
    /// The view that it asks to have resumed, along with that one's inner views.
    pub resumed: Option<Arc<View>>,
    /// The id of the stream whose reads it lets go on, although they may be wrong.
    pub accepted: Option<u64>,
    /// Every id that it gave out. They are known only once it is in the log.
    pub new_ids: Vec<u64>,
    /// The ids of the streams and views that it dropped.
    pub dropped: Vec<u64>,
    /// The ids of the streams that it renamed or gave another retention and, with their slots, of those
    /// whose columns it dropped or renamed.
    pub altered: Vec<(u64, Option<usize>)>,
    /// The same for the columns that it added.
    pub added: Vec<(u64, Option<usize>)>,
    /// The dropped views that may go only if they could be built again.
    pub unforced: Vec<Arc<View>>,
    /// The views that go with a stream or a table, unless it was forced. They too may be the only record
    /// of a stream that stays.
    pub cascaded: Vec<Arc<View>>,
    /// The name of the user to whom it gives some views, and their ids.
    pub given: Option<(String, Vec<u64>)>,
    /// The id of the [`Replacement`] that it began.
    pub replacement: Option<u64>,
    /// The id of another view's replacement which cannot go on beside that one, and should end first.
    pub awaited: Option<u64>,
}

impl Catalog {
    /// The secret by which the cluster places records and producers.
    pub fn seed(&self) -> Seed {
        self.seed.unwrap_or_default()
    }

    /// This catalog with `seed` as its secret. `None` if it has one or has ever had a definition,
    /// since records may have been placed by then.
    pub fn seeded(&self, seed: Seed) -> Option<Self> {
        (self.seed.is_none() && self.last_id == 0).then(|| Self {
            seed: Some(seed),
            ..Self::default()
        })
    }

    /// The stream with this name.
    pub fn stream(&self, name: &str) -> Option<&Arc<Stream>> {
        self.streams.get(name)
    }

    /// The view with this name.
    pub fn view(&self, name: &str) -> Option<&Arc<View>> {
        self.views.get(name)
    }

    /// The ids of the views, or of the stream, that a definition asks to have resumed.
    pub fn resumed_by(&self, defined: &Defined) -> Vec<u64> {
        let views = (defined.resumed.iter()).flat_map(|it| self.inner_views(it).chain([it]));
        Vec::from_iter(views.map(|view| view.id).chain(defined.accepted))
    }

    /// The inner views of `view`, each after those that it reads.
    pub fn inner_views<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a Arc<View>> {
        view.inner_views().iter().filter_map(|name| self.view(name))
    }

    /// The options of the view with this id, as they were last set.
    pub fn options(&self, view: u64) -> ViewOptions {
        self.options.get(&view).copied().unwrap_or_default()
    }

    /// Every stream, by name.
    pub fn streams(&self) -> impl Iterator<Item = &Arc<Stream>> {
        self.streams.values()
    }

    /// Every view, by name.
    pub fn views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.views.values()
    }

    /// Those of these streams that have been dropped, as opposed to existing or being newer than
    /// this catalog. An id is never used again.
    pub fn dropped_among(&self, streams: impl Iterator<Item = u64>) -> Vec<u64> {
        let existing: BTreeSet<u64> = self.streams().map(|stream| stream.id).collect();
        Vec::from_iter(streams.filter(|id| *id <= self.last_id && !existing.contains(id)))
    }

    /// Each view's name and id, with each name that it reads. A materialized view comes after those
    /// that it reads.
    pub fn dependencies(&self) -> impl Iterator<Item = (&String, u64, &String)> {
        let mut views = Vec::from_iter(self.views());
        views.sort_unstable_by_key(|view| view.id);
        let direct = (views.into_iter())
            .flat_map(|view| view.streams().map(|read| (&view.name, view.id, &read.name)));
        direct.chain(self.plain_dependencies())
    }

    /// Puts in place of each materialized view, pending ones too, whatever `edit` returns for it.
    pub fn edit_views<E>(
        &mut self,
        mut edit: impl FnMut(&View) -> Result<Option<View>, E>,
    ) -> Result<(), E> {
        for old in self.views.clone().values() {
            if let Some(new) = edit(old)? {
                self.views.remove(&old.name);
                self.views.insert(new.name.clone(), Arc::new(new));
            }
        }
        for (_, view) in self.replacements.iter_mut().flat_map(|it| &mut it.views) {
            if let Some(new) = edit(view)? {
                *view = Arc::new(new);
            }
        }
        Ok(())
    }

    /// Removes the streams and views that have these ids, whatever reads them.
    pub fn remove(&mut self, ids: &BTreeSet<u64>) {
        retain(&mut self.streams, |_, it| !ids.contains(&it.id));
        retain(&mut self.views, |_, it| !ids.contains(&it.id));
        retain(&mut self.sinks, |_, it| !ids.contains(&it.id));
        retain(&mut self.plain, |_, it| !ids.contains(&it.id));
    }

    /// A catalog of `streams`, whose next definition gets `id`.
    pub fn before<'a>(id: u64, streams: impl IntoIterator<Item = &'a Arc<Stream>>) -> Self {
        let named = |stream: &Arc<Stream>| (stream.name.clone(), stream.clone());
        Self {
            streams: streams.into_iter().map(named).collect(),
            last_id: id.saturating_sub(1),
            ..Self::default()
        }
    }
}

fn retain<K: Ord + Clone, V: Clone>(map: &mut OrdMap<K, V>, keeps: impl Fn(&K, &V) -> bool) {
    for (key, _) in map.clone().iter().filter(|(key, it)| !keeps(key, it)) {
        map.remove(key);
    }
}
