//! The views that one statement makes: its own, and its inner views.

use std::sync::Arc;

use crate::{Catalog, Input, View};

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
        self.tied_to(id, view, View::outlasts_retention)
    }

    /// The same for all that read a stream which it does. Today's retentions do not tell which of them keep
    /// old records, since a retention may have been shorter, and a record may be dated ahead.
    pub fn reading_with(&self, id: u64, view: &View) -> Vec<&Arc<View>> {
        self.tied_to(id, view, |_, input| input.stream.has_had_retention())
    }

    fn tied_to(&self, id: u64, view: &View, ties: fn(&View, Input<'_>) -> bool) -> Vec<&Arc<View>> {
        let outlasted = |view: &View| {
            let inputs = view.inputs().filter(|it| ties(view, *it));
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
