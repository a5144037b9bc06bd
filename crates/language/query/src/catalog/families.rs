//! The views that one statement makes: its own, and its inner views.

use std::sync::Arc;

use crate::{Catalog, View};

impl Catalog {
    /// All the views of the statement that made the view with this id.
    pub fn family_of(&self, id: u64) -> Vec<&Arc<View>> {
        let family = |view| self.inner_views(Arc::as_ref(view)).chain([view]);
        let owners = (self.views()).filter(|view| family(view).any(|it| it.id == id));
        let mut views = Vec::from_iter(owners.flat_map(family));
        views.sort_unstable_by_key(|view| view.id);
        views.dedup_by_key(|view| view.id);
        views
    }

    /// Those of that family which must start again if `view`, in the place of the one with this id, starts
    /// from the retained records. They keep old records of a stream of which it does too. If they kept more
    /// than it, they would together answer for no input at all: no row might equal the maximum of all rows.
    pub fn starting_with(&self, id: u64, view: &View) -> Vec<&Arc<View>> {
        let outlasted = |view: &View| {
            let inputs = view.inputs().filter(|it| view.outlasts_retention(*it));
            Vec::from_iter(inputs.map(|input| input.stream.id))
        };
        let (mut streams, mut tied) = (outlasted(view), Vec::new());
        let mut others = match streams.is_empty() {
            true => Vec::new(),
            false => self.family_of(id),
        };
        others.retain(|other| other.id != id);
        while let Some(stream) = streams.pop() {
            for other in others.extract_if(.., |it| outlasted(it).contains(&stream)) {
                streams.extend(outlasted(other));
                tied.push(other);
            }
        }
        tied
    }
}
