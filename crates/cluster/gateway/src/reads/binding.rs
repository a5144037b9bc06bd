//! Keeps a reader's names and its rows to one version.
//!
//! A statement is bound in the catalog of its [`Marker`], and reads at some later version. A commit's definitions
//! are in the catalog as soon as it is decided, and its records enter a few versions after that. So:
//!
//! - No reader takes a version before [`Marker::first_version`], or it would have new names with old rows.
//! - No reader keeps rows unless its names [still hold](Marker::holds_in), or it would have old names with new rows.
//!   It is then bound again at a [`Snapshot`](crate::Snapshot), which has both, so that cannot go on for ever.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use skewproof_control::{ControlState, Version};
use skewproof_query::{Catalog, PlainView, SqlError, View};

use crate::pins::Pinned;
use crate::remote::Provider;
use crate::{Client, Marker, Read, Snapshot};

/// What keeps `view` readable, or the view that has replaced it.
fn pinned(state: &ControlState, view: &View) -> Pinned {
    if view.records().is_some() {
        return Pinned::Everything;
    }
    let view = state.catalog.successor(view).map_or(view.id, |it| it.id);
    Pinned::View(Provider::of(state, view).view)
}

/// A catalog shares whatever it has not changed, so this also tells if a name has passed on and come back.
fn is_same<T>(then: Option<&Arc<T>>, now: Option<&Arc<T>>) -> bool {
    then.map(Arc::as_ptr) == now.map(Arc::as_ptr)
}

impl Marker {
    /// The oldest version of `view` that a reader who is bound here may take. It returns once that has been cut.
    pub async fn first_version(&self, view: &View) -> Result<Version, SqlError> {
        Ok((self.client.after_commits(self.state.clone(), view).await?).head())
    }

    /// Whether a statement that was bound here to `view` would mean the same in a `later` catalog. It may have
    /// come there through any plain view.
    pub fn holds_in(&self, later: &Catalog, view: &View) -> bool {
        let (own, name) = (&*self.state.catalog, &view.name);
        std::ptr::eq(own, later)
            || (is_same(own.view(name), later.view(name))
                && is_same(own.stream(name), later.stream(name))
                && (own.plain_views()).all(|it| is_same(Some(it), later.plain_view(&it.name))))
    }

    /// What must hold at each update of a subscription to `view`. A gateway has applied a definition before it
    /// publishes any later version. A subscription follows a renamed relation, but only once it has shown it.
    pub(crate) fn subscribers_condition(
        &self,
        view: Arc<View>,
        plain_views: Vec<Arc<PlainView>>,
    ) -> impl Fn() -> Result<(), SqlError> + use<> {
        let (control, has_begun) = (self.client.0.control.clone(), AtomicBool::new(false));
        move || {
            let is_first = !has_begun.swap(true, Relaxed);
            if !is_first && plain_views.is_empty() {
                return Ok(());
            }
            let catalog = &control.state().catalog;
            let is_gone = |view: &&Arc<PlainView>| catalog.plain_views().all(|it| it.id != view.id);
            if let Some(view) = plain_views.iter().find(is_gone) {
                let why = format!("view \"{}\" has been dropped or replaced", view.name);
                return Err(SqlError::new("42P01", why));
            }
            if !is_first {
                return Ok(());
            }
            let own = catalog.successor(&view).map_or(view.id, |it| it.id);
            let plain = (plain_views.iter()).map(|it| (&it.name, it.id));
            let id_of = |name| {
                (catalog.view(name).map(|it| it.id)).or(catalog.plain_view(name).map(|it| it.id))
            };
            let mut names = plain.chain([(&view.name, own)]);
            match names.find(|(name, id)| id_of(name).is_some_and(|it| it != *id)) {
                Some((name, _)) => {
                    let why = format!("\"{name}\" has passed to another relation: subscribe again");
                    Err(SqlError::new("40001", why))
                }
                None => Ok(()),
            }
        }
    }
}

impl Client {
    /// The newest version of the view that `read` asks about, or of the one that has replaced it.
    pub(crate) async fn pin_for(&self, read: Read<'_>) -> Result<Snapshot, SqlError> {
        (self.pin_current(|state| pinned(state, &read.rows().view))).await
    }
}
