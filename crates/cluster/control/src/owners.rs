//! Keeps users who are not administrators to their own views, and within their quotas.
//!
//! A statement is judged by what it would do to the catalog, and not by its words. So no option,
//! cascade or later kind of statement can change another user's view. That view is only built again, as it
//! is, when one that it reads is replaced.
//!
//! A gateway runs the check, and its entry counts only if the catalog is still the same, so two cannot
//! both take the last place in a quota.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use skewproof_query::{Catalog, CatalogChange, Defined, SqlError};

use crate::ViewId;

/// A user who may create views, and may change and drop only those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The user's name.
    pub name: Arc<str>,
    /// How many views the user may have, and how many sinks.
    pub max_views: u32,
    /// The most bytes that they may hold together, before one is suspended.
    pub max_bytes: u64,
    /// The [patterns](skewproof_query::Destination::is_allowed_by) of the addresses that its sinks may have.
    #[serde(default)]
    pub sink_to: Arc<[String]>,
}

/// The owner of each view that an administrator did not create.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Owners(OrdMap<ViewId, Owner>);

/// Views, each with its new owner. `None` stands for an administrator, or for a view that is gone.
pub type OwnerEdits = BTreeMap<ViewId, Option<Owner>>;

/// For each view that is being built to replace another, the id of that other.
fn predecessors(catalog: &Catalog) -> BTreeMap<ViewId, ViewId> {
    let pairs = catalog.replacements().iter().flat_map(|it| &it.views);
    pairs.map(|(old, new)| (new.id, *old)).collect()
}

/// The views of `old` that `new` begins to replace. First come those that only read another of them, and keep
/// their text and their columns, with their inner views. Then come the rest.
fn newly_replaced(old: &Catalog, new: &Catalog) -> (Vec<ViewId>, Vec<ViewId>) {
    let begun = || (new.replacements().iter()).filter(|it| it.id() > old.last_id);
    let mut readers = BTreeSet::new();
    for (_, next) in begun().flat_map(|it| it.views.iter().skip(1)) {
        if let Some(view) = old.view(&next.name)
            && view.sql == next.sql
            && (view.visible_columns().iter().map(|it| (&it.name, it.ty)))
                .eq(next.visible_columns().iter().map(|it| (&it.name, it.ty)))
        {
            readers.extend(old.inner_views(view).chain([view]).map(|it| it.id));
        }
    }
    let replaced = predecessors(new).split_off(&(old.last_id + 1));
    replaced.into_values().partition(|it| readers.contains(it))
}

/// The sinks that send otherwise in `new` than in `old`. Following a renamed view does not count.
fn altered_sinks(old: &Catalog, new: &Catalog) -> impl Iterator<Item = u64> {
    old.sinks.values().filter_map(|was| {
        let is = new.sinks.get(&was.name)?;
        let is_same = (&is.destination, &is.headers, is.is_paused)
            == (&was.destination, &was.headers, was.is_paused);
        (!is_same).then_some(was.id)
    })
}

/// The views that a statement has named, as opposed to inner views and the outbox.
fn created_views(catalog: &Catalog) -> Vec<ViewId> {
    let inner = BTreeSet::from_iter(catalog.views().flat_map(|it| it.inner_views()));
    let named = (catalog.views())
        .filter(|it| !inner.contains(&it.name) && it.name != skewproof_query::OUTBOX);
    (named.map(|it| it.id))
        .chain(catalog.plain_views().map(|it| it.id))
        .collect()
}

/// What `change` touches in `catalog`, but for the sinks' outbox, which is nobody's.
fn ownable<'a>(change: &CatalogChange, catalog: &'a Catalog) -> BTreeMap<ViewId, &'a str> {
    let (mut all, outbox) = (
        change.views_in(catalog),
        catalog.view(skewproof_query::OUTBOX),
    );
    outbox.and_then(|it| all.remove(&it.id));
    all
}

fn denied(what: impl std::fmt::Display) -> SqlError {
    SqlError::new("42501", format!("permission denied: {what}"))
}

impl Owners {
    /// Whether every view is an administrator's.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The owner of the view with this id, unless an administrator created it.
    pub fn of(&self, view: ViewId) -> Option<&Owner> {
        self.0.get(&view)
    }

    /// Refuses a definition by `author` that takes the catalog from `old` to `new`, unless it is theirs
    /// to make.
    pub fn check(
        &self,
        author: &Owner,
        (old, new): (&Catalog, &Catalog),
        (change, defined): (&CatalogChange, &Defined),
    ) -> Result<(), SqlError> {
        if change.changes_streams() {
            return Err(denied(
                "only an administrator may change streams and tables",
            ));
        }
        if let Some(sink) = &defined.sink
            && !sink.destination.is_allowed_by(&author.sink_to)
        {
            return Err(denied(
                "no administrator has allowed this user's sinks that address",
            ));
        }
        if defined.given.is_some() {
            return Err(denied("only an administrator may change an owner"));
        }
        let is_own = |view: ViewId| self.of(view).is_some_and(|it| it.name == author.name);
        let is_new = |view: ViewId| view > old.last_id;
        let (before, after) = (ownable(change, old), ownable(change, new));
        let gone = (before.iter()).filter(|(id, name)| after.get(id) != Some(name));
        let (readers, replaced) = newly_replaced(old, new);
        let changed = Vec::from_iter(
            (gone.map(|(id, _)| *id))
                .chain(replaced)
                .chain(altered_sinks(old, new))
                .chain((defined.sink.iter().map(|it| it.id)).filter(|id| !is_new(*id)))
                .chain(change.changed_options().filter(|id| !is_new(*id)))
                .chain(new.resumed_by(defined)),
        );
        if let Some(other) = changed.iter().find(|it| !is_own(**it)) {
            let view = old.views().find(|it| it.id == *other).map(|it| &*it.name);
            // A sink that stays as it is has no part in `change`, which must not show that a secret was guessed.
            let sink = old.sinks.values().find(|it| it.id == *other);
            let name = (view.or(sink.map(|it| &*it.name))).or(before.get(other).copied());
            let what = name.map_or("a view".into(), |it| format!("\"{it}\""));
            let owner = self.of(*other).map_or("an administrator", |it| &it.name);
            return Err(denied(format_args!(
                "this would change {what}, which another user owns ({owner})"
            )));
        }
        let created = after.keys().copied().filter(|id| is_new(*id));
        let mut touched = changed.iter().copied().chain(readers).chain(created);
        if touched.any(|view| new.options(view).is_critical()) {
            return Err(denied("only an administrator may have a view be critical"));
        }
        let count = |ids: Vec<u64>| ids.iter().filter(|id| is_new(**id) || is_own(**id)).count();
        let sinks = |it: &Catalog| Vec::from_iter(it.sinks.values().map(|it| it.id));
        for (what, before, after) in [
            ("views", created_views(old), created_views(new)),
            ("sinks", sinks(old), sinks(new)),
        ] {
            if count(after) > count(before).max(author.max_views as usize) {
                let (name, limit) = (&author.name, author.max_views);
                let why = format!("user \"{name}\" has reached its limit of {limit} {what}");
                return Err(SqlError::new("53400", why));
            }
        }
        Ok(())
    }

    /// What a definition by `author` does to the owners, as it takes the catalog from `old` to `new`. The
    /// author's quota may have changed, so it replaces the earlier one. A view keeps its owner when it
    /// is replaced.
    pub fn edits(
        &self,
        author: Option<&Owner>,
        (old, new): (&Catalog, &Catalog),
        change: &CatalogChange,
    ) -> OwnerEdits {
        let (before, after) = (ownable(change, old), ownable(change, new));
        let mut edits = OwnerEdits::new();
        if let Some(author) = author {
            let outdated =
                (self.0.iter()).filter(|(_, it)| it.name == author.name && *it != author);
            edits.extend(outdated.map(|(view, _)| (*view, Some(author.clone()))));
        }
        let predecessors = predecessors(new);
        for &view in after.keys().filter(|id| **id > old.last_id) {
            let owner = match predecessors.get(&view) {
                Some(old) if !edits.contains_key(old) => self.of(*old),
                _ => author,
            };
            edits.extend(owner.map(|owner| (view, Some(owner.clone()))));
        }
        let gone = (before.keys()).filter(|id| !after.contains_key(id) && self.0.contains_key(id));
        edits.extend(gone.map(|view| (*view, None)));
        edits
    }

    /// Makes those changes.
    pub fn edit(&mut self, edits: OwnerEdits) {
        for (view, owner) in edits {
            match owner {
                Some(owner) => self.0.insert(view, owner),
                None => self.0.remove(&view),
            };
        }
    }
}
