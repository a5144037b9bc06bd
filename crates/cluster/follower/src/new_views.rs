//! Remembers which views have been built at some time since their creation.
//!
//! The control state does not say whether a suspended view was ever live, and a task that waits for a
//! state may miss any number of them. The follower misses none, unless it starts again from a snapshot.

use std::collections::BTreeSet;
use std::sync::Arc;

use skewproof_control::{ControlState, ViewId};
use skewproof_query::Catalog;

/// A view that is in neither set was created before the snapshot from which the follower started.
#[derive(Default)]
pub struct NewViews {
    never_built: BTreeSet<ViewId>,
    built: BTreeSet<ViewId>,
}

impl NewViews {
    /// Notes the state after one entry. `before` is the catalog as it was before that entry.
    pub fn note(&mut self, before: &Arc<Catalog>, state: &ControlState) {
        if !Arc::ptr_eq(before, &state.catalog) {
            let ids = |catalog: &Catalog| BTreeSet::from_iter(catalog.views().map(|it| it.id));
            let (old, new) = (ids(before), ids(&state.catalog));
            self.never_built.extend(new.difference(&old));
            self.never_built.retain(|view| new.contains(view));
            self.built.retain(|view| new.contains(view));
        }
        (self.built).extend(self.never_built.extract_if(.., |it| state.is_built(*it)));
    }

    /// Notes that the follower starts a new pass, and may skip entries.
    pub fn start_again(&mut self) {
        self.never_built.clear();
    }

    /// Whether `view` has ever been built, if that is known.
    pub fn has_been_built(&self, view: ViewId) -> Option<bool> {
        let is_built = self.built.contains(&view);
        (is_built || self.never_built.contains(&view)).then_some(is_built)
    }
}
