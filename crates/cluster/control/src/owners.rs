//! Keeps users who are not administrators to their own views, and within their quotas.
//!
//! A statement is judged by what it would do to the catalog, and not by its words. So no option,
//! cascade or later kind of statement can reach another user's view. A gateway runs the check, and its
//! entry counts only if the catalog is still the same, so two cannot both take the last place in a quota.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{Catalog, Defined, History, PlainView, SqlError};

use crate::ViewId;

/// A user who may create views, and may change and drop only those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The user's name.
    pub name: Arc<str>,
    /// How many views the user may have.
    pub max_views: u32,
    /// The most bytes that they may hold together, before one is suspended.
    pub max_bytes: u64,
}

/// The owner of each view that an administrator did not create.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Owners(BTreeMap<ViewId, Owner>);

fn view_ids(catalog: &Catalog) -> BTreeSet<ViewId> {
    let views = catalog.views().chain(catalog.pending_views());
    let plain = catalog.plain_views().map(|view| view.id);
    views.map(|view| view.id).chain(plain).collect()
}

/// For each view that is being built to replace another, the id of that other.
fn predecessors(catalog: &Catalog) -> BTreeMap<ViewId, ViewId> {
    let pairs = catalog.replacements().iter().flat_map(|it| &it.views);
    pairs.map(|(old, new)| (new.id, *old)).collect()
}

fn denied(what: impl std::fmt::Display) -> SqlError {
    SqlError::new("42501", format!("permission denied: {what}"))
}

impl Owners {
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
        defined: &Defined,
    ) -> Result<(), SqlError> {
        if !old.streams().eq(new.streams()) {
            return Err(denied(
                "only an administrator may change streams and tables",
            ));
        }
        let is_own = |view: ViewId| self.of(view).is_some_and(|it| it.name == author.name);
        let (before, after) = (view_ids(old), view_ids(new));
        let mut replaced = predecessors(new);
        replaced.retain(|successor, _| !before.contains(successor));
        let is_kept =
            |it: &Arc<PlainView>| new.plain_view(&it.name).is_some_and(|now| now.id == it.id);
        let renamed =
            BTreeSet::from_iter(old.plain_views().filter(|it| !is_kept(it)).map(|it| it.id));
        let resumed = new.resumed_by(defined);
        let is_changed = |view: &ViewId| {
            !after.contains(view)
                || renamed.contains(view)
                || replaced.values().any(|it| it == view)
                || old.options(*view) != new.options(*view)
                || resumed.contains(view)
        };
        if !(before.iter().filter(|it| is_changed(it))).all(|view| is_own(*view)) {
            return Err(denied("this would change a view that another user owns"));
        }
        let is_critical = |view: &ViewId| new.options(*view).is_critical();
        let mut touched = (after.iter()).filter(|view| !before.contains(view) || is_changed(view));
        if touched.any(is_critical) {
            return Err(denied("only an administrator may have a view be critical"));
        }
        let is_complete = |catalog: &Catalog, id| catalog.options(id).history == History::Complete;
        let holding = new.views().chain(new.pending_views()).find(|view| {
            let was_allowed = before.contains(&view.id) && is_complete(old, view.id);
            !was_allowed && is_complete(new, view.id) && view.could_hold_input()
        });
        if let Some(view) = holding {
            return Err(denied(format_args!(
                "view \"{}\" needs records for longer than their retention, so it could have input \
                 refused, which only an administrator may allow: say WITH (history = 'retained')",
                view.name
            )));
        }
        let owned = (after.iter()).filter(|view| !before.contains(view) || is_own(**view));
        let creates =
            defined.view.is_some() || new.plain_views().count() > old.plain_views().count();
        if creates && owned.count() > author.max_views as usize {
            let (name, limit) = (&author.name, author.max_views);
            let why = format!("user \"{name}\" has reached its limit of {limit} views");
            return Err(SqlError::new("53400", why));
        }
        Ok(())
    }

    /// The owners once a definition by `author` has taken the catalog from `old` to `new`. The author's
    /// quota may have changed, so it replaces the earlier one. A view keeps its owner when it is replaced.
    pub fn after(&self, author: Option<&Owner>, (old, new): (&Catalog, &Catalog)) -> Self {
        let (before, predecessors) = (view_ids(old), predecessors(new));
        let owner = |view: ViewId| {
            let heir_of = predecessors.get(&view).copied().unwrap_or(view);
            let owner = match self.of(heir_of) {
                Some(owner) => author.filter(|it| it.name == owner.name).unwrap_or(owner),
                None => author.filter(|_| !before.contains(&heir_of))?,
            };
            Some((view, owner.clone()))
        };
        Self(view_ids(new).into_iter().filter_map(owner).collect())
    }
}
