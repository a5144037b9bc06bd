//! A layout's views, by their ids.
//!
//! Successive layouts share all that has not changed. So making the next one, and finding how two differ,
//! take time in proportion to the change, however many views there are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Index, RangeBounds};
use std::sync::{Arc, OnceLock};

use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Deployment, ViewId};

/// Ids that differ only in this many low bits share a page.
const PAGE_BITS: u32 = 5;

type Page = BTreeMap<ViewId, Deployment>;

/// An ordered map that is cheap to clone. `OrdMap` would not do: in imbl 6.1 its `diff` can miss a change.
#[derive(Clone, Default)]
pub struct Deployments {
    pages: BTreeMap<u64, Arc<Page>>,
    len: usize,
}

impl Deployments {
    /// The view with this id.
    pub fn get(&self, id: &ViewId) -> Option<&Deployment> {
        self.pages.get(&(id >> PAGE_BITS))?.get(id)
    }

    /// The same, in order to change it.
    pub fn get_mut(&mut self, id: &ViewId) -> Option<&mut Deployment> {
        Arc::make_mut(self.pages.get_mut(&(id >> PAGE_BITS))?).get_mut(id)
    }

    /// Changes the view with this id, if there is one.
    pub fn edit(&mut self, id: ViewId, change: impl FnOnce(&mut Deployment)) {
        self.get_mut(&id).map(change);
    }

    /// Whether there is a view with this id.
    pub fn contains_key(&self, id: &ViewId) -> bool {
        self.get(id).is_some()
    }

    /// Adds or replaces a view.
    pub fn insert(&mut self, id: ViewId, view: Deployment) {
        let page = Arc::make_mut(self.pages.entry(id >> PAGE_BITS).or_default());
        self.len += usize::from(page.insert(id, view).is_none());
    }

    /// Takes out the view with this id.
    pub fn remove(&mut self, id: &ViewId) -> Option<Deployment> {
        let page = Arc::make_mut(self.pages.get_mut(&(id >> PAGE_BITS))?);
        let view = page.remove(id)?;
        if page.is_empty() {
            self.pages.remove(&(id >> PAGE_BITS));
        }
        self.len -= 1;
        Some(view)
    }

    /// How many views there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The views with these ids, in order.
    pub fn range(
        &self,
        ids: impl RangeBounds<ViewId>,
    ) -> impl DoubleEndedIterator<Item = (&ViewId, &Deployment)> {
        let ids = (ids.start_bound().cloned(), ids.end_bound().cloned());
        let page = |bound: Bound<ViewId>| match bound {
            Bound::Included(id) | Bound::Excluded(id) => Bound::Included(id >> PAGE_BITS),
            Bound::Unbounded => Bound::Unbounded,
        };
        self.pages
            .range((page(ids.0), page(ids.1)))
            .flat_map(move |(_, page)| page.range(ids))
    }

    /// All the views, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&ViewId, &Deployment)> {
        self.pages.values().flat_map(|page| page.iter())
    }

    /// Their ids alone.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &ViewId> {
        self.iter().map(|(id, _)| id)
    }

    /// The views without their ids.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = &Deployment> {
        self.iter().map(|(_, view)| view)
    }

    /// The ids of the views that have been added, changed or removed since `earlier`, ascending.
    pub fn changed_since(&self, earlier: &Self) -> Vec<ViewId> {
        let mut changed = BTreeSet::new();
        for (one, other) in [(self, earlier), (earlier, self)] {
            for (number, page) in &one.pages {
                let twin = other.pages.get(number);
                if twin.is_none_or(|twin| !Arc::ptr_eq(page, twin)) {
                    let differing = page
                        .iter()
                        .filter(|(id, view)| twin.and_then(|it| it.get(id)) != Some(view));
                    changed.extend(differing.map(|(id, _)| *id));
                }
            }
        }
        Vec::from_iter(changed)
    }
}

impl Index<&ViewId> for Deployments {
    type Output = Deployment;

    fn index(&self, id: &ViewId) -> &Deployment {
        &self.pages[&(id >> PAGE_BITS)][id]
    }
}

impl FromIterator<(ViewId, Deployment)> for Deployments {
    fn from_iter<T: IntoIterator<Item = (ViewId, Deployment)>>(views: T) -> Self {
        let mut all = Self::default();
        views
            .into_iter()
            .for_each(|(id, view)| all.insert(id, view));
        all
    }
}

impl Serialize for Deployments {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter()
            .try_for_each(|(id, view)| map.serialize_entry(id, view))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Deployments {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Page::deserialize(deserializer).map(Self::from_iter)
    }
}

impl<'a> IntoIterator for &'a Deployments {
    type Item = (&'a ViewId, &'a Deployment);
    type IntoIter = Box<dyn Iterator<Item = Self::Item> + Send + 'a>;

    fn into_iter(self) -> Self::IntoIter {
        Box::new(self.iter())
    }
}

/// The place for what is often asked about a deployment's definition. None of it changes with a new name or retention.
#[derive(Clone, Default)]
pub(crate) struct Outlined(OnceLock<Outline>);

#[derive(Clone)]
struct Outline {
    is_table: bool,
    sources: Box<[ViewId]>,
    streams: Box<[u64]>,
}

impl PartialEq for Outlined {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Deployment {
    fn outline(&self) -> &Outline {
        self.outlined.0.get_or_init(|| Outline {
            is_table: self.view.table().is_some(),
            sources: self.view.sources().into_iter().collect(),
            streams: self.view.logged_streams().map(|it| it.id).collect(),
        })
    }

    /// Whether it is a table's view.
    pub fn is_table(&self) -> bool {
        self.outline().is_table
    }

    /// The ids of the views that it reads directly, ascending.
    pub fn sources(&self) -> &[ViewId] {
        &self.outline().sources
    }

    /// Whether there are any.
    pub fn reads_views(&self) -> bool {
        !self.sources().is_empty()
    }

    /// The ids of the streams that it reads from the log.
    pub fn logged_streams(&self) -> &[u64] {
        &self.outline().streams
    }
}

#[cfg(test)]
mod tests {
    use skewproof_query::{Catalog, ViewOptions};
    use skewproof_sql::Define;

    use super::*;

    #[test]
    fn the_views_that_have_changed_are_those_that_a_comparison_of_all_finds() {
        let mut catalog = Catalog::default();
        catalog
            .apply_all(
                "CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s",
            )
            .unwrap();
        let view = Deployment::new(catalog.view("v").unwrap().clone(), ViewOptions::default());
        let (mut views, mut random) = (Deployments::default(), 1_u64);
        for round in 0..1500 {
            let earlier = views.clone();
            for _ in 0..round % 40 {
                random = random
                    .wrapping_mul(6_364_136_223_846_793_005)
                    .wrapping_add(1);
                let id = (random >> 33) % 3000;
                match random >> 62 {
                    0 => drop(views.remove(&id)),
                    1 => views.edit(id, |it| it.emptied_at += id % 2),
                    _ => views.insert(id, view.clone()),
                }
            }
            let expected = Vec::from_iter((0..3000).filter(|id| views.get(id) != earlier.get(id)));
            assert_eq!(views.changed_since(&earlier), expected);
        }
    }
}
